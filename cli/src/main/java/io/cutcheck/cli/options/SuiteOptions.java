package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.query.Suite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that give the questions: a suite, or one query. */
public final class SuiteOptions {
  @Option(names = "--suite", paramLabel = "FILE", description = "A TOML file of queries.")
  private Path file;

  @Option(
      names = "--query",
      paramLabel = "TEXT",
      description = "One query. With --suite it is asked alone, and may use that suite's names.")
  private String query;

  @Mixin private SuiteOverrideOptions options;

  /** The same as TOML, for a node to store. Empty if neither option is given. */
  public Optional<String> toml() throws IOException {
    if (file == null && query == null) {
      if (options.anyGiven()) {
        throw new UsageError(
            "cutcheck: --skew, --param and --only apply to --suite FILE or --query TEXT; give one");
      }
      return Optional.empty();
    }
    return Optional.of(
        query == null ? SuiteFile.read(file, options.overrides()).toml() : suite().toToml());
  }

  public Suite suite() throws IOException {
    if (file == null && query == null) {
      throw new UsageError("cutcheck: give either --suite FILE or --query TEXT");
    }
    return query == null
        ? SuiteFile.read(file, options.overrides()).suite()
        : SuiteFile.asking(query, file, options.overrides());
  }
}
