package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.query.Status;

/** Reads {@link Results#statuses}. A verdict beyond the last letter is running. */
public final class ResultLetters {
  private ResultLetters() {}

  public static Status status(String letters, int question) {
    char letter = question < letters.length() ? letters.charAt(question) : Results.RUNNING;
    return switch (Character.toLowerCase(letter)) {
      case 'h' -> Status.HELD;
      case 'n' -> Status.NEVER_HELD;
      case 'a' -> Status.AVOIDABLE;
      case 'm' -> Status.MEASURED;
      case 'i' -> Status.INCOMPLETE;
      case 'x' -> Status.INVALID;
      case Results.CANCELLED -> Status.CANCELLED;
      case Results.FAILED -> Status.FAILED;
      default -> Status.RUNNING;
    };
  }

  public static boolean warned(String letters, int question) {
    return question < letters.length() && Character.isUpperCase(letters.charAt(question));
  }
}
