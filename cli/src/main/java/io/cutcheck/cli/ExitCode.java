package io.cutcheck.cli;

import io.cutcheck.check.Certification;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.UnknownStrings;
import io.cutcheck.query.Verdict;
import java.util.stream.Stream;

/** The contract's exit codes. Where several apply, the one declared last wins. */
public enum ExitCode {
  OK(0),
  INCOMPLETE(3),
  /** Bad usage, rejected logs or an invalid query. */
  INVALID(2),
  UNEXPECTED(1),
  /** The tool or the cluster failed. */
  FAILED(4);

  private final int number;

  ExitCode(int number) {
    this.number = number;
  }

  public int number() {
    return number;
  }

  /** A number that is none of these means that something has failed. */
  public static ExitCode numbered(int number) {
    return Stream.of(values()).filter(code -> code.number == number).findFirst().orElse(FAILED);
  }

  public ExitCode and(ExitCode other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public static ExitCode gravest(Stream<ExitCode> codes) {
    return codes.reduce(OK, ExitCode::and);
  }

  /** Each code that applies. If {@code strict}, a doubt counts as an invalid query. */
  public static Stream<ExitCode> allOf(RunResult result, boolean strict) {
    return switch (result) {
      case Rejection _ -> Stream.of(INVALID);
      case Report report ->
          Stream.concat(
              Stream.of(strict && !report.warnings().isEmpty() ? INVALID : OK),
              report.verdicts().stream().flatMap(verdict -> allOf(verdict, strict)));
    };
  }

  public static ExitCode of(Verdict verdict, boolean strict) {
    return gravest(allOf(verdict, strict));
  }

  public static Stream<ExitCode> allOf(Verdict verdict, boolean strict) {
    ExitCode code =
        switch (verdict.status()) {
          case HELD, NEVER_HELD, AVOIDABLE, MEASURED -> verdict.isUnexpected() ? UNEXPECTED : OK;
          case INVALID -> INVALID;
          case INCOMPLETE, RUNNING, CANCELLED -> INCOMPLETE;
          case FAILED -> FAILED;
        };
    return Stream.of(code, strict && isDoubted(verdict) ? INVALID : OK);
  }

  /** Whether its only doubt is one that counts among several runs only if all have it. */
  public static boolean onlyLacksStrings(Verdict verdict) {
    return !UnknownStrings.in(verdict).isEmpty() && !Certification.isPartial(verdict);
  }

  /** Whether it has a warning, or is decided and the checker has confirmed it only in part. */
  public static boolean isDoubted(Verdict verdict) {
    return !verdict.warnings().isEmpty()
        || verdict.status().isDecided() && Certification.isPartial(verdict);
  }
}
