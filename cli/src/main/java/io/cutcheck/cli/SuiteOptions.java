package io.cutcheck.cli;

import io.cutcheck.query.Json;
import io.cutcheck.query.Suite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that give the questions: a suite, or one query. */
final class SuiteOptions {
  @Option(names = "--suite", paramLabel = "FILE", description = "A TOML file of queries.")
  private Path file;

  @Option(names = "--query", paramLabel = "TEXT", description = "One query, instead of a suite.")
  private String query;

  @Mixin private SkewOption skew;

  /** The same as TOML, for a node to store. Empty if neither option is given. */
  Optional<String> toml() throws IOException {
    if (file == null && query == null) {
      return Optional.empty();
    }
    Suite suite = suite();
    if (skew.skew().isPresent()) {
      return Optional.of(suite.toToml());
    }
    return Optional.of(
        file == null ? "[query]\nquery = " + Json.quote(query) : Files.readString(file));
  }

  Suite suite() throws IOException {
    if ((file == null) == (query == null)) {
      throw new UsageError("cutcheck: give either --suite FILE or --query TEXT");
    }
    return file == null
        ? InputFiles.query(query, skew.skew())
        : InputFiles.suite(file, skew.skew());
  }
}
