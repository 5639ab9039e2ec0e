package io.cutcheck.cluster.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;

/**
 * The calls that declare a batch, judge it, and record its night.
 *
 * @param owner null, or whose issues a report's Markdown lists
 */
public record GateClient(ClusterClient cluster, String batch, String owner) {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int MOST_IDLE_PAUSES = 30;
  private static final int NOT_FOUND = 404;

  /** What may make a batch's failures old. Each is null if it is not given. */
  public record Reference(String line, String base, String since) {
    public static final Reference NONE = new Reference(null, null, null);

    public boolean namesALine() {
      return line != null || base != null;
    }

    private QueryString asQuery() {
      return new QueryString().add("line", line).add("base", base).add("since", since);
    }
  }

  private interface ReportCall {
    JsonNode send() throws IOException, InterruptedException;
  }

  public GateClient(ClusterClient cluster, String batch) {
    this(cluster, batch, null);
  }

  /** The batch with at most one run and one rejection: its suites, and what it has declared. */
  public JsonNode describe() throws IOException, InterruptedException {
    return cluster.get(path() + "?limit=1");
  }

  /** Makes the batch if need be. The size may be null. */
  public void declare(Reference reference, Integer runs) throws IOException, InterruptedException {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.put("line", reference.line).put("base", reference.base).put("runs", runs);
    cluster.put(path(), body);
  }

  /** What a reader is shown. Without a {@code since}, that is the batch's standing. */
  public JsonNode read(String suite, Reference reference) throws IOException, InterruptedException {
    return onceGrouped(() -> cluster.get(path(suite) + "/gate" + query(reference)));
  }

  /** What a gate says. That may become the batch's standing. */
  public JsonNode judge(String suite, Reference reference, boolean strict)
      throws IOException, InterruptedException {
    String gate = path(suite) + "/gate" + query(reference).add("strict", strict ? true : null);
    return onceGrouped(() -> cluster.put(gate, JsonNodeFactory.instance.objectNode()));
  }

  /**
   * After an upgrade, failures get their fingerprints in the background. This waits while they do.
   */
  private static JsonNode onceGrouped(ReportCall call) throws IOException, InterruptedException {
    int before = Integer.MAX_VALUE;
    for (int idle = 0; ; Thread.sleep(PAUSE)) {
      JsonNode report = call.send();
      int ungrouped = report.at("/digest/ungrouped").asInt();
      idle = ungrouped < before ? 0 : idle + 1;
      if (ungrouped == 0 || idle == MOST_IDLE_PAUSES) {
        return report;
      }
      before = ungrouped;
    }
  }

  /** Records the {@code night} of what {@link #judge} has returned. */
  public void record(String suite, JsonNode night) throws IOException, InterruptedException {
    cluster.put(path(suite) + "/night", night);
  }

  /** How many of the batch's runs have failed; none if it has yet to be made. */
  public int failed(String suite) throws IOException, InterruptedException {
    try {
      return cluster.get(path(suite) + "/failed").path("failed").asInt();
    } catch (ClusterException e) {
      if (e.status() != NOT_FOUND) {
        throw e;
      }
      return 0;
    }
  }

  /** One page of the batch's runs, with their tags and statuses. Any argument may be null. */
  public JsonNode verdicts(String suite, String after, Integer limit)
      throws IOException, InterruptedException {
    var query = new QueryString().add("suite", suite).add("after", after).add("limit", limit);
    return cluster.get(path() + "/verdicts" + query);
  }

  /** Waits until nothing is running, but for the jobs that are set aside. */
  public void awaitVerdicts(String suite) throws IOException, InterruptedException {
    for (int pauses = 1; ; pauses++) {
      int running = cluster.get(path(suite) + "/results").path("running").asInt();
      if (running == 0
          || pauses % MOST_IDLE_PAUSES == 0
              && running <= cluster.get(path(suite) + "?limit=1").path("set_aside").size()) {
        return;
      }
      Thread.sleep(PAUSE);
    }
  }

  /** Says that the rest of its runs will not come. It is then short for good. */
  public void stop() throws IOException, InterruptedException {
    cluster.put(path() + "/stop", JsonNodeFactory.instance.objectNode());
  }

  private QueryString query(Reference reference) {
    return reference.asQuery().add("owner", owner);
  }

  private String path() {
    return "/v1/batches/" + ClusterClient.escape(batch);
  }

  private String path(String suite) {
    return path() + "/checks/" + ClusterClient.escape(suite);
  }
}
