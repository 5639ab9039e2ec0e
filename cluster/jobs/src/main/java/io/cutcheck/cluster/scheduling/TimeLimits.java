package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * How much core time one question may use before the scheduler treats it differently.
 *
 * @param shortPhase after this much, it becomes {@link WorkClass#LONG}
 * @param turn after this much, it lets its job's other questions go, and at a checkpoint other jobs
 */
public record TimeLimits(Duration shortPhase, Duration turn) {
  private static final Duration FOREVER = Duration.ofDays(365);
  private static final Duration FIRST_TURN = Duration.ofSeconds(30);
  private static final int PATIENCE_IN_SHORT_PHASES = 3;
  private static final int MOST_DOUBLINGS = 20;

  /** For work that its input bounds, such as parsing. */
  public static final TimeLimits NONE = new TimeLimits(FOREVER, FOREVER);

  /**
   * The limits for a question about a run of so many events. Each turn is twice as long as the one
   * before, so that work which has no checkpoints also finishes in the end.
   */
  public static TimeLimits forQuestion(WorkClass workClass, long events, int turnsTaken) {
    Duration shortPhase =
        workClass == WorkClass.UPLOAD
            ? Duration.ofSeconds(2).plusNanos(8000 * events)
            : Duration.ofSeconds(1).plusNanos(1000 * events);
    return new TimeLimits(
        shortPhase, FIRST_TURN.multipliedBy(1L << Math.min(turnsTaken, MOST_DOUBLINGS)));
  }

  /** How long others wait for the question, in the hope that it is short after all. */
  public Duration patience() {
    return shortPhase.multipliedBy(PATIENCE_IN_SHORT_PHASES);
  }
}
