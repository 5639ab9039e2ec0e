package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.output.RowPrinter;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.query.SelectRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Has a cluster evaluate {@code select} on some of its runs, several at a time, and prints their
 * rows in order.
 */
public record RemoteSelection(ClusterClient cluster, SelectRequest request, RowPrinter printer) {
  private static final int MOST_AT_ONCE = 64;
  private static final int AT_ONCE_FOR_A_TEAM = 6;

  /** Says which runs the batch should have, and does not. */
  public List<String> runsOf(String batch) throws IOException, InterruptedException {
    try {
      BatchVerdicts found =
          BatchVerdicts.find(
              cluster, batch, cluster.suitesOf(batch).stream().findFirst().orElse(null));
      found.lack().ifPresent(why -> printer.fault(batch, why, ExitCode.INCOMPLETE));
      List<String> runs = new ArrayList<>();
      found
          .readPages(
              page -> {
                for (VerdictPage.RunVerdicts run : page.runs()) {
                  if (run.expired()) {
                    printer.fault(
                        run.run(), "its logs have expired, so it has no rows", ExitCode.INCOMPLETE);
                  } else {
                    runs.add(run.run());
                  }
                }
              })
          .forEach((run, why) -> printer.fault(run, why, ExitCode.INVALID));
      return runs;
    } catch (ClusterException e) {
      throw UsageError.unlessRefused(e);
    }
  }

  public void of(List<String> runs) throws IOException, InterruptedException {
    int atOnce =
        cluster
            .nodes()
            .map(nodes -> Math.clamp(2L * nodes.size(), 2, MOST_AT_ONCE))
            .orElse(AT_ONCE_FOR_A_TEAM);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Deque<Future<ObjectNode>> waiting = new ArrayDeque<>();
      for (int printed = 0; printed < runs.size(); printed++) {
        while (waiting.size() < atOnce && printed + waiting.size() < runs.size()) {
          String next = runs.get(printed + waiting.size());
          waiting.add(
              threads.submit(() -> cluster.select(next, request.select(), request.suite())));
        }
        print(runs.get(printed), waiting.remove());
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void print(String run, Future<ObjectNode> coming)
      throws IOException, InterruptedException {
    ObjectNode answer;
    try {
      answer = coming.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ClusterException refused && refused.isRefusal()) {
        printer.fault(run, refused.getMessage(), ExitCode.INVALID);
        return;
      }
      throw new IOException(run + ": " + e.getCause().getMessage(), e);
    }
    for (JsonNode row : answer.path("rows")) {
      printer.row(run, row.valueStream().map(RemoteSelection::valueOf).toList());
    }
    answer.path("warnings").forEach(warning -> printer.warn(run, warning.asText()));
    if (answer.hasNonNull("incomplete")) {
      printer.fault(run, answer.get("incomplete").asText(), ExitCode.INCOMPLETE);
    }
  }

  private static Object valueOf(JsonNode cell) {
    return cell.isTextual()
        ? cell.textValue()
        : cell.isBoolean() ? (Object) cell.booleanValue() : (Object) cell.longValue();
  }
}
