package io.cutcheck.cluster.jobs;

import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;

/** A report's statuses as the catalog keeps them: a letter each, a capital if it has warnings. */
final class StatusLetters {
  private StatusLetters() {}

  static String of(Report report) {
    var letters = new StringBuilder();
    for (Verdict verdict : report.verdicts()) {
      char letter = letter(verdict.status());
      letters.append(verdict.warnings().isEmpty() ? letter : Character.toUpperCase(letter));
    }
    return letters.toString();
  }

  static Status status(String letters, int question) {
    char letter = question < letters.length() ? letters.charAt(question) : 'r';
    return switch (Character.toLowerCase(letter)) {
      case 'h' -> Status.HELD;
      case 'n' -> Status.NEVER_HELD;
      case 'a' -> Status.AVOIDABLE;
      case 'i' -> Status.INCOMPLETE;
      case 'x' -> Status.INVALID;
      default -> Status.RUNNING;
    };
  }

  static boolean warned(String letters, int question) {
    return question < letters.length() && Character.isUpperCase(letters.charAt(question));
  }

  private static char letter(Status status) {
    return status == Status.INVALID ? 'x' : status.word().charAt(0);
  }
}
