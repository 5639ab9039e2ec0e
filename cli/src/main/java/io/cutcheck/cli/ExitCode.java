package io.cutcheck.cli;

import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Verdict;

/** The contract's exit codes. Where several apply, the one declared last wins. */
enum ExitCode {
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

  int number() {
    return number;
  }

  ExitCode and(ExitCode other) {
    return compareTo(other) >= 0 ? this : other;
  }

  /** If {@code strict}, a warning counts as an invalid query. */
  static ExitCode of(RunResult result, boolean strict) {
    return switch (result) {
      case Rejection _ -> INVALID;
      case Report report ->
          report.verdicts().stream()
              .map(verdict -> of(verdict, strict))
              .reduce(strict && !report.warnings().isEmpty() ? INVALID : OK, ExitCode::and);
    };
  }

  /** As {@link #of}, but a verdict that differs from its expect counts as one that does not. */
  static ExitCode apartFromFailures(RunResult result, boolean strict) {
    if (!(result instanceof Report report)) {
      return of(result, strict);
    }
    boolean warned = report.verdicts().stream().anyMatch(verdict -> !verdict.warnings().isEmpty());
    ExitCode rest =
        of(
            report.withVerdicts(
                report.verdicts().stream().filter(it -> !it.isUnexpected()).toList()),
            strict);
    return strict && warned ? rest.and(INVALID) : rest;
  }

  static ExitCode of(Verdict verdict, boolean strict) {
    ExitCode code =
        switch (verdict.status()) {
          case HELD, NEVER_HELD, AVOIDABLE, MEASURED -> verdict.isUnexpected() ? UNEXPECTED : OK;
          case INVALID -> INVALID;
          case INCOMPLETE, RUNNING, CANCELLED -> INCOMPLETE;
          case FAILED -> FAILED;
        };
    return strict && !verdict.warnings().isEmpty() ? code.and(INVALID) : code;
  }
}
