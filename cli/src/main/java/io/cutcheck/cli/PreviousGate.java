package io.cutcheck.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.previous.catalog.ExpiredRuns;
import java.io.IOException;
import java.io.PrintWriter;

/** The gate of 2.1's cluster, which knows no lines. It goes with that cluster. */
final class PreviousGate {
  private PreviousGate() {}

  static boolean isInUse() {
    return PreviousNodeCommand.isChosen();
  }

  /** Prints one suite's digest, and returns the exit code. */
  static ExitCode digest(
      ClusterClient cluster,
      String batch,
      String suite,
      GateOptions options,
      PrintWriter out,
      PrintWriter err)
      throws IOException, InterruptedException {
    var exit = new ExitTally();
    exit.add(ExitCode.OK);
    if (options.failOnNew()) {
      judge(cluster, batch, suite, options.since(), false, exit, err);
    }
    out.println(cluster.digest(batch, suite, options.since()));
    return exit.code();
  }

  /** A batch lists only the runs that it still has. Its digest knows of those that have expired. */
  static void doubtExpiredRuns(
      ClusterClient cluster, String batch, String suite, ExitTally exit, PrintWriter err)
      throws IOException, InterruptedException {
    for (JsonNode notice : cluster.groupedDigest(batch, suite, null).path("notices")) {
      if (ExpiredRuns.NAME.equals(notice.path("runs").path(0).asText())) {
        err.println("cutcheck: " + notice.path("key").asText());
        exit.add(ExitCode.INCOMPLETE);
      }
    }
  }

  /**
   * Judges the whole batch. The failures that the tally has so far give way to the alarming issues,
   * which are named. It gains 2 or 3 if it can't be said that there is no other. With no earlier
   * batch, every failure is new. If {@code strict}, a warning in any of its runs gives 2.
   */
  static void judge(
      ClusterClient cluster,
      String batch,
      String suite,
      String since,
      boolean strict,
      ExitTally exit,
      PrintWriter err)
      throws IOException, InterruptedException {
    JsonNode digest = cluster.groupedDigest(batch, suite, since);
    exit.excuseFailures(_ -> true);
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
