package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Suite;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that change a suite: {@code --param}, {@code --only} and {@code --skew}. */
public final class SuiteOverrideOptions {
  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "Override one of the suite's [params]. May be repeated.")
  private List<String> parameters = List.of();

  @Option(
      names = "--only",
      paramLabel = "GLOB",
      description = "Ask only the questions whose names match, with * and ?. May be repeated.")
  private List<String> only = List.of();

  @Mixin private SkewOption skew;

  public Suite.Overrides overrides() {
    Map<String, String> values = new LinkedHashMap<>();
    for (String parameter : parameters) {
      String[] parts = parameter.split("=", 2);
      if (parts.length < 2) {
        throw new UsageError("cutcheck: --param " + parameter + ": write NAME=VALUE, as in cap=5");
      }
      values.put(parts[0].strip(), parts[1]);
    }
    return new Suite.Overrides(skew.skew(), values, only.stream().map(Glob::new).toList());
  }

  public boolean anyGiven() {
    return !overrides().equals(Suite.Overrides.NONE);
  }
}
