package io.cutcheck.cli;

import java.util.EnumSet;
import java.util.Set;

/**
 * Every exit code that applies to a command's runs. All are kept, and not only the gravest, so that
 * excusing the known failures can't excuse anything else.
 */
final class ExitTally {
  private final Set<ExitCode> codes = EnumSet.noneOf(ExitCode.class);

  /** A run that passes adds {@link ExitCode#OK}. */
  void add(ExitCode code) {
    codes.add(code);
  }

  /** Forgets that some verdict differed from its expect, and nothing else. */
  void excuseFailures() {
    if (codes.remove(ExitCode.UNEXPECTED)) {
      codes.add(ExitCode.OK);
    }
  }

  /** To have checked nothing is no pass. */
  ExitCode code() {
    return codes.isEmpty() ? ExitCode.INVALID : ExitCode.gravest(codes.stream());
  }
}
