package io.cutcheck.cli;

import io.cutcheck.query.Suite;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** What to ask: a suite, or one query. */
final class SuiteOptions {
  @Option(names = "--suite", paramLabel = "FILE", description = "A TOML file of queries.")
  private Path file;

  @Option(names = "--query", paramLabel = "TEXT", description = "One query, instead of a suite.")
  private String query;

  Suite suite() throws IOException {
    if ((file == null) == (query == null)) {
      throw new UsageError("cutcheck: give either --suite FILE or --query TEXT");
    }
    return file == null ? Inputs.query(query) : Inputs.suite(file);
  }
}
