package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** What this node remembers of a job between its attempts. For one thread at a time. */
final class QueuedJob {
  /** An acknowledged upload's check goes ahead of all uploads that are still to be validated. */
  private static final long HEAD_START_NANOS = Duration.ofHours(1).toNanos();

  private final CheckId id;
  private final WorkClass usualClass;
  private final ServiceHistory history;

  /** The questions that have proved long, with the number of turns that each has had. */
  private final Map<Integer, Integer> turnsOfLongQuestions = new HashMap<>();

  private boolean backedOff;

  QueuedJob(CheckId id, JobOrigin origin, long nowNanos) {
    this.id = id;
    this.usualClass =
        switch (origin) {
          case AD_HOC -> WorkClass.AD_HOC;
          case UPLOAD -> WorkClass.UPLOAD;
          case BACKGROUND -> WorkClass.RECHECK;
        };
    this.history =
        new ServiceHistory(origin == JobOrigin.UPLOAD ? nowNanos - HEAD_START_NANOS : nowNanos);
  }

  CheckId id() {
    return id;
  }

  ServiceHistory history() {
    return history;
  }

  WorkClass usualClass() {
    return usualClass;
  }

  WorkClass classOf(int question) {
    return turnsOfLongQuestions.containsKey(question) ? WorkClass.LONG : usualClass;
  }

  /** -1 for a question that has not proved long. */
  int turnsOf(int question) {
    return turnsOfLongQuestions.getOrDefault(question, -1);
  }

  void markLong(int question, boolean hadItsTurn) {
    turnsOfLongQuestions.merge(question, hadItsTurn ? 1 : 0, Integer::sum);
  }

  /** Whether it has sat out the {@link RetryPolicy}'s pause since its last attempt. */
  boolean hasBackedOff() {
    return backedOff;
  }

  void setBackedOff(boolean value) {
    backedOff = value;
  }
}
