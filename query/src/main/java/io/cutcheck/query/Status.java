package io.cutcheck.query;

import java.util.Locale;

/**
 * What a verdict says. All but {@link #RUNNING}, {@link #CANCELLED} and {@link #FAILED} are final.
 */
public enum Status {
  HELD,
  NEVER_HELD,
  AVOIDABLE,
  /** The answer to {@code highest} or {@code lowest}. */
  MEASURED,
  INCOMPLETE,
  INVALID,
  RUNNING,
  /** Stopped on request, in a cluster. Asking again resumes it. */
  CANCELLED,
  /** The tool itself failed on this question. Asking again retries it. */
  FAILED;

  /** The spelling in suites and reports. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * The status of that spelling.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static Status of(String word) {
    for (Status status : values()) {
      if (status.word().equals(word)) {
        return status;
      }
    }
    throw new IllegalArgumentException("no status " + Json.quote(word));
  }

  /** Whether a verdict with this status will never change. */
  public boolean isFinal() {
    return this != RUNNING && this != CANCELLED && this != FAILED;
  }

  /** Whether the question has its answer. */
  public boolean isDecided() {
    return this == HELD || this == NEVER_HELD || this == AVOIDABLE || this == MEASURED;
  }
}
