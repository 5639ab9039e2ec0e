package io.cutcheck.cli.gate;

import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.GateClient.Reference;
import io.cutcheck.cluster.common.NameRule;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that make a build fail only on the issues that are news, and say which are old. */
public final class GateOptions {
  private static final String LINE_VARIABLE = "CUTCHECK_LINE";

  // Gains a night that fails only for news. Off because it lets known failures pass. Turn it on for
  // a job that lives with known issues. journal/gate.md has the misses and false alarms.
  @Option(
      names = "--fail-on-new",
      description = "Exit 1 only for an issue that is new, back after it was fixed, or escalating.")
  private boolean failOnNew;

  @Option(
      names = "--line",
      paramLabel = "NAME",
      description =
          "The series of nights, such as main, whose failures are old, and of which --fail-on-new"
              + " makes this batch the next. Default: the variable CUTCHECK_LINE.")
  private String line;

  @Option(
      names = "--base",
      paramLabel = "NAME",
      description = "As --line, but nothing is recorded. For a pull request or an experiment.")
  private String base;

  @Option(
      names = "--since",
      paramLabel = "BATCH",
      description =
          "The one batch whose failures are old, instead of a line's. CUTCHECK_LINE is then"
              + " ignored.")
  private String since;

  public boolean failOnNew() {
    return failOnNew;
  }

  /** Whether an option does. */
  public boolean namesALine() {
    return line != null || base != null;
  }

  /** An option wins over the variable, so that no pull request becomes a night by default. */
  public Reference reference() {
    String variable = System.getenv(LINE_VARIABLE);
    return namesALine() || since != null || variable == null || variable.isEmpty()
        ? new Reference(line, base, since)
        : new Reference(variable, null, since);
  }

  /** Someone who only reads a batch that has a line or a base does not mean to give it another. */
  Reference referenceToRead(boolean batchHasOne) {
    return batchHasOne ? new Reference(line, base, since) : reference();
  }

  /** The batch may be null. */
  public void check(String batch) {
    if (line != null && base != null) {
      throw new UsageError("cutcheck: give --line or --base, and not both");
    }
    if (since != null && since.equals(batch)) {
      throw new UsageError(
          "cutcheck: --since names %s itself, in which nothing would be new; name another batch"
              .formatted(batch));
    }
    if (batch != null
        && !Stream.of(reference().line(), base)
            .filter(Objects::nonNull)
            .allMatch(NameRule::isValid)) {
      throw new UsageError(
          "cutcheck: the name of a line, in --line, --base or %s, must match %s"
              .formatted(LINE_VARIABLE, NameRule.RULE));
    }
  }
}
