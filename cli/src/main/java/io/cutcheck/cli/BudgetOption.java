package io.cutcheck.cli;

import io.cutcheck.check.CheckOptions;
import picocli.CommandLine.Option;

/** The option {@code --budget} of the commands that answer questions. */
final class BudgetOption {
  @Option(
      names = "--budget",
      paramLabel = "STEPS",
      converter = StepCountConverter.class,
      description =
          "The limit on a query's work, for queries that give none (default: ${DEFAULT-VALUE}).")
  private long steps = CheckOptions.DEFAULT_BUDGET;

  long steps() {
    return steps;
  }
}
