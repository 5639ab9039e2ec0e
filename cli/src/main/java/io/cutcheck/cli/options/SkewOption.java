package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.query.ClockSkew;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The option {@code --skew}. */
public final class SkewOption {
  // Gains verdicts on systems that go by the clock, where otherwise every healthy run shows two
  // lease holders. Off because a bound that the clocks did not keep hides real cuts. Give it when
  // the bound is known. See journal/bounded-skew.md.
  @Option(
      names = "--skew",
      paramLabel = "BOUND",
      description =
          "Clocks differ by at most so much, in the unit of ts; or inf. It replaces a suite's"
              + " skew, but not a query's own.")
  private String text;

  /** Empty if the option is not given. */
  public Optional<ClockSkew> skew() {
    try {
      return Optional.ofNullable(text).map(ClockSkew::parse);
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: --skew " + text + ": " + e.getMessage());
    }
  }
}
