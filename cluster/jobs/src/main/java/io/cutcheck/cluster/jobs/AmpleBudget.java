package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.query.Question;

/** The budget for finding the evidence of an earlier engine's verdict, which counted less work. */
public final class AmpleBudget {
  /** A peak's climb, which 2.0 hardly counted, asks about so many questions. */
  private static final int FACTOR = 64;

  private AmpleBudget() {}

  public static Question appliedTo(Question question) {
    long budget = Math.max(CheckOptions.DEFAULT_BUDGET, question.budget().orElse(0));
    return question.withBudget(FACTOR * Math.min(budget, Long.MAX_VALUE / FACTOR));
  }
}
