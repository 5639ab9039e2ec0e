package io.cutcheck.cli.output;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.UnknownStrings;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.digest.RunFingerprints;
import io.cutcheck.view.issues.Fingerprint;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Every exit code that applies to a command's runs. All are kept, and not only the gravest, so that
 * excusing the known failures can't excuse anything else.
 */
public final class ExitTally {
  private final Set<ExitCode> codes = EnumSet.noneOf(ExitCode.class);
  private final Set<Fingerprint> failures = new HashSet<>();
  private UnknownStrings unknownStrings = new UnknownStrings();

  /** A run that passes adds {@link ExitCode#OK}. */
  public void add(ExitCode code) {
    codes.add(code);
  }

  /** Adds each code that applies to the run, and notes how it has failed. */
  void add(RunResult result, boolean strict) {
    if (!(result instanceof Report report)) {
      ExitCode.allOf(result, strict).forEach(codes::add);
      return;
    }
    ExitCode.allOf(report.withVerdicts(List.of()), strict).forEach(codes::add);
    for (Verdict verdict : report.verdicts()) {
      ExitCode.allOf(verdict, strict && !ExitCode.onlyLacksStrings(verdict)).forEach(codes::add);
      if (strict) {
        unknownStrings.add(verdict.name(), verdict.status(), UnknownStrings.in(verdict));
      }
    }
    RunFingerprints.allOf(report).values().forEach(failures::addAll);
  }

  /** Under {@code --strict}, the questions with a string or label that none of these runs has. */
  public List<String> withUnknownStrings() {
    return unknownStrings.inEveryRun();
  }

  /** For runs of a batch, whose other runs may have those strings. */
  public void forgetUnknownStrings() {
    unknownStrings = new UnknownStrings();
  }

  /**
   * Forgets that verdicts differed from their expect, if all those are excused, and nothing else.
   */
  public void excuseFailures(Predicate<Fingerprint> isExcused) {
    if (failures.stream().allMatch(isExcused) && codes.remove(ExitCode.UNEXPECTED)) {
      codes.add(ExitCode.OK);
    }
  }

  /** To have checked nothing is no pass. */
  public ExitCode code() {
    boolean isInvalid = codes.isEmpty() || !withUnknownStrings().isEmpty();
    return ExitCode.gravest(codes.stream()).and(isInvalid ? ExitCode.INVALID : ExitCode.OK);
  }
}
