package io.cutcheck.cluster.common;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets a fault test have the tool fail on one question. With {@code CUTCHECK_FAIL_QUESTION=two:3},
 * a node's first three attempts at a question called "two" throw.
 */
public final class InjectedFailure {
  private static final AtomicLong FAILURES_LEFT = new AtomicLong();
  private static volatile String failingQuestion;

  private InjectedFailure() {}

  /** Takes {@code QUESTION:TIMES}. */
  public static void arm(String setting) {
    int colon = setting.lastIndexOf(':');
    FAILURES_LEFT.set(Long.parseLong(setting.substring(colon + 1)));
    failingQuestion = setting.substring(0, Math.max(0, colon));
  }

  public static void beforeQuestion(String name) {
    if (name.equals(failingQuestion) && FAILURES_LEFT.getAndDecrement() > 0) {
      throw new IllegalStateException("a failure that CUTCHECK_FAIL_QUESTION asked for");
    }
  }
}
