package io.cutcheck.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/** The options that make a build fail only on the issues that are news. */
final class NewFailureOptions {
  // Gains a night that fails only for news. Off because it lets known failures pass, and needs
  // earlier batches. Turn it on for a nightly job that lives with known issues. journal/issues.md
  // has the false alarms that were counted.
  @Option(
      names = "--fail-on-new",
      description = "Exit 1 only for an issue that is new, back after it was fixed, or escalating.")
  private boolean failOnNew;

  @Option(
      names = "--since",
      paramLabel = "BATCH",
      description =
          "The one batch to compare with (default: all earlier ones with the same suite).")
  private String since;

  boolean failOnNew() {
    return failOnNew;
  }

  /** Null for the default. */
  String since() {
    return since;
  }

  /** A node refuses that too, unless it is an older one. */
  void requireOtherThan(String batch) {
    if (since != null && since.equals(batch)) {
      throw new UsageError(
          "cutcheck: --since names %s itself, in which nothing would be new; name another batch"
              .formatted(batch));
    }
  }

  /**
   * Judges the whole batch. The failures that the tally has so far give way to the alarming issues,
   * which are named. It gains 2 or 3 if it can't be said that there is no other. With no earlier
   * batch, every failure is new. If {@code strict}, a warning in any of its runs gives 2.
   */
  void judge(
      ClusterClient cluster,
      String batch,
      String suite,
      boolean strict,
      ExitTally exit,
      PrintWriter err)
      throws IOException, InterruptedException {
    JsonNode digest = cluster.groupedDigest(batch, suite, since);
    exit.excuseFailures();
    exit.add(digest.path("runs").asInt() > 0 ? ExitCode.OK : ExitCode.INVALID);
    exit.add(digest.path("running").asInt() > 0 ? ExitCode.INCOMPLETE : ExitCode.OK);
    exit.add(strict && cluster.hasWarnings(batch, suite) ? ExitCode.INVALID : ExitCode.OK);
    for (JsonNode notice : digest.path("notices")) {
      exit.add(codeOf(notice));
    }
    int found = 0;
    for (JsonNode row : digest.path("queries")) {
      if (row.path("unreached").asBoolean()) {
        found++;
        err.println(
            TextFormat.printable("cutcheck: " + row.path("name").asText() + " held in no run"));
      }
      for (JsonNode group : row.path("groups")) {
        exit.add(codeOf(group));
      }
    }
    for (JsonNode issue : digest.path("issues")) {
      if (issue.path("alarming").asBoolean()) {
        found++;
        err.println("cutcheck: issue " + IssuesCommand.line(issue));
      }
    }
    if (found > 0) {
      exit.add(ExitCode.UNEXPECTED);
      return;
    }
    String doubt = ", but not every run is decided" + (strict ? " without a warning" : "");
    err.println("cutcheck: no new failure" + (exit.code() == ExitCode.OK ? "" : doubt));
  }

  /** A run without a verdict may hide a new failure, so it never passes. */
  private static ExitCode codeOf(JsonNode group) {
    return switch (group.path("kind").asText()) {
      case "failed" -> group.path("key").asText().isEmpty() ? ExitCode.INCOMPLETE : ExitCode.OK;
      case "error" -> ExitCode.FAILED;
      case "rejected", "invalid" -> ExitCode.INVALID;
      case "warned" -> ExitCode.OK;
      default -> ExitCode.INCOMPLETE;
    };
  }
}
