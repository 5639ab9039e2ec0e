package io.cutcheck.cli.check;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bundle",
    description = "Print a suite as one file that includes no other, as submit sends it.",
    sortOptions = false,
    footer = "%nExample:%n  cutcheck bundle suite.toml | curl -T - http://a:7700/v1/suites/nightly")
public final class BundleCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "SUITE", description = "A TOML file of queries.")
  private Path suite;

  @Mixin private SuiteOverrideOptions options;

  @Override
  public Integer call() throws IOException {
    spec.commandLine().getOut().print(SuiteFile.read(suite, options.overrides()).toml());
    return ExitCode.OK.number();
  }
}
