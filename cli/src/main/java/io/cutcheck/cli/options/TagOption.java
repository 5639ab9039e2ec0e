package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.trace.RunTags;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The option {@code --tag}. */
public final class TagOption {
  @Option(
      names = "--tag",
      paramLabel = "KEY=VALUE",
      description = "A tag of the runs, such as commit=4f2a9c1. May be repeated.")
  private List<String> texts = List.of();

  public Map<String, String> tags() {
    try {
      return RunTags.parse(texts);
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }
}
