package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.util.stream.IntStream;

/** A report's statuses as the catalog keeps them: a letter each, a capital if it has warnings. */
public final class StatusLetters {
  private static final char RUNNING = 'r';

  private StatusLetters() {}

  /** The report's letters. A verdict that it leaves open stays cancelled, or final, if it was. */
  static String of(Report report, String before) {
    var letters = new StringBuilder();
    for (Verdict verdict : report.verdicts()) {
      Status was = status(before, letters.length());
      boolean stays = !verdict.status().isFinal() && (was == Status.CANCELLED || was.isFinal());
      char letter = letter(stays ? was : verdict.status());
      letters.append(verdict.warnings().isEmpty() ? letter : Character.toUpperCase(letter));
    }
    return letters.toString();
  }

  static String withOpenOnesCancelled(String letters, int questions) {
    return (letters + String.valueOf(RUNNING).repeat(questions - letters.length()))
        .replace(RUNNING, CheckRecord.CANCELLED);
  }

  static String reopened(String letters) {
    return letters.replace(CheckRecord.CANCELLED, RUNNING).replace(CheckRecord.FAILED, RUNNING);
  }

  static boolean anyRunning(String letters) {
    return letters.indexOf(RUNNING) >= 0;
  }

  static boolean anyFailed(String letters) {
    return letters.indexOf(CheckRecord.FAILED) >= 0;
  }

  public static boolean anyFinal(String letters) {
    return IntStream.range(0, letters.length()).anyMatch(at -> status(letters, at).isFinal());
  }

  public static Status status(String letters, int question) {
    char letter = question < letters.length() ? letters.charAt(question) : RUNNING;
    return switch (Character.toLowerCase(letter)) {
      case 'h' -> Status.HELD;
      case 'n' -> Status.NEVER_HELD;
      case 'a' -> Status.AVOIDABLE;
      case 'm' -> Status.MEASURED;
      case 'i' -> Status.INCOMPLETE;
      case 'x' -> Status.INVALID;
      case CheckRecord.CANCELLED -> Status.CANCELLED;
      case CheckRecord.FAILED -> Status.FAILED;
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
