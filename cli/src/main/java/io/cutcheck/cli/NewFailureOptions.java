package io.cutcheck.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/** The options that make a build fail only on failures that the batch before did not have. */
final class NewFailureOptions {
  @Option(
      names = "--fail-on-new",
      description =
          "Exit 1 only if a query fails for a cause that it did not have in the batch before.")
  private boolean failOnNew;

  @Option(
      names = "--since",
      paramLabel = "BATCH",
      description =
          "The batch to compare with (default: the latest earlier one with the same suite).")
  private String since;

  boolean failOnNew() {
    return failOnNew;
  }

  /** Null for the default. */
  String since() {
    return since;
  }

  /**
   * Names each new failure, and returns the exit code: 1 if there is one, and 2 or 3 if it can't be
   * said that there is none. With no earlier batch, every failure is new.
   */
  ExitCode judge(ClusterClient cluster, String batch, String suite, PrintWriter err)
      throws IOException, InterruptedException {
    JsonNode digest = cluster.groupedDigest(batch, suite, since);
    boolean compared = digest.hasNonNull("since");
    ExitCode exit = digest.path("running").asInt() > 0 ? ExitCode.INCOMPLETE : ExitCode.OK;
    for (JsonNode notice : digest.path("notices")) {
      exit = exit.and(codeOf(notice));
    }
    int found = 0;
    for (JsonNode row : digest.path("queries")) {
      if (row.path("unreached").asBoolean()) {
        found++;
        err.println(
            TextFormat.printable("cutcheck: " + row.path("name").asText() + " held in no run"));
      }
      for (JsonNode group : row.path("groups")) {
        boolean failed = group.path("kind").asText().equals("failed");
        if (failed && (!compared || group.path("change").asText().equals("new"))) {
          found++;
          err.println(
              TextFormat.printable(
                  "cutcheck: new failure of %s, as in %s: %s"
                      .formatted(
                          row.path("name").asText(),
                          group.path("runs").path(0).asText(),
                          group.path("key").asText())));
        }
        exit = exit.and(codeOf(group));
      }
    }
    if (found > 0) {
      return exit.and(ExitCode.UNEXPECTED);
    }
    err.println(
        "cutcheck: no new failure"
            + (compared ? " since " + digest.get("since").asText() : "")
            + (exit == ExitCode.OK ? "" : ", but not every run is decided"));
    return exit;
  }

  /** A run without a verdict may hide a new failure, so it never passes. */
  private static ExitCode codeOf(JsonNode group) {
    return switch (group.path("kind").asText()) {
      case "failed" -> group.hasNonNull("change") ? ExitCode.OK : ExitCode.INCOMPLETE;
      case "error" -> ExitCode.FAILED;
      case "rejected", "invalid" -> ExitCode.INVALID;
      case "warned" -> ExitCode.OK;
      default -> ExitCode.INCOMPLETE;
    };
  }
}
