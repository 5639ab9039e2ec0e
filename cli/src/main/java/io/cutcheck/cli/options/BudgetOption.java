package io.cutcheck.cli.options;

import io.cutcheck.check.CheckOptions;
import java.util.OptionalLong;
import picocli.CommandLine.Option;

/** The option {@code --budget} of the commands that answer questions. */
public final class BudgetOption {
  @Option(
      names = "--budget",
      paramLabel = "STEPS",
      converter = StepCountConverter.class,
      description =
          "The limit on a query's work, for queries that give none (default: "
              + CheckOptions.DEFAULT_BUDGET
              + ", and more for windows).")
  private Long steps;

  public OptionalLong steps() {
    return steps == null ? OptionalLong.empty() : OptionalLong.of(steps);
  }
}
