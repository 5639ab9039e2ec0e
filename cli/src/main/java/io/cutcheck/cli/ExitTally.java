package io.cutcheck.cli;

import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.view.digest.RunFingerprints;
import io.cutcheck.view.issues.Fingerprint;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Every exit code that applies to a command's runs. All are kept, and not only the gravest, so that
 * excusing the known failures can't excuse anything else.
 */
final class ExitTally {
  private final Set<ExitCode> codes = EnumSet.noneOf(ExitCode.class);
  private final Set<Fingerprint> failures = new HashSet<>();

  /** A run that passes adds {@link ExitCode#OK}. */
  void add(ExitCode code) {
    codes.add(code);
  }

  /** Adds each code that applies to the run, and notes how it has failed. */
  void add(RunResult result, boolean strict) {
    ExitCode.allOf(result, strict).forEach(codes::add);
    if (result instanceof Report report) {
      failures.addAll(RunFingerprints.of(report).values());
    }
  }

  /**
   * Forgets that verdicts differed from their expect, if all those are excused, and nothing else.
   */
  void excuseFailures(Predicate<Fingerprint> isExcused) {
    if (failures.stream().allMatch(isExcused) && codes.remove(ExitCode.UNEXPECTED)) {
      codes.add(ExitCode.OK);
    }
  }

  /** To have checked nothing is no pass. */
  ExitCode code() {
    return codes.isEmpty() ? ExitCode.INVALID : ExitCode.gravest(codes.stream());
  }
}
