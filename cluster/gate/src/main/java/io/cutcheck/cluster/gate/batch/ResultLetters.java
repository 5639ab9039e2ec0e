package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;

/** Writes and reads {@link Results#statuses}. A verdict beyond the last letter is running. */
public final class ResultLetters {
  private ResultLetters() {}

  /** The report's letters. A verdict that it leaves open stays cancelled, or final, if it was. */
  public static String of(Report report, String before) {
    var letters = new StringBuilder();
    for (Verdict verdict : report.verdicts()) {
      Status was = status(before, letters.length());
      boolean stays = !verdict.status().isFinal() && (was == Status.CANCELLED || was.isFinal());
      char letter = letter(stays ? was : verdict.status());
      letters.append(verdict.warnings().isEmpty() ? letter : Character.toUpperCase(letter));
    }
    return letters.toString();
  }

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

  private static char letter(Status status) {
    return status == Status.INVALID ? 'x' : status.word().charAt(0);
  }
}
