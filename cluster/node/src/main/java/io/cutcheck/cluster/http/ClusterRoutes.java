package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.query.Report;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The state of the cluster and of this node: for people, probes and Prometheus. */
public record ClusterRoutes(
    Catalog catalog,
    Peers peers,
    Coordination coordination,
    IntSupplier workers,
    IntSupplier copies,
    Supplier<Optional<String>> obstacle,
    Supplier<NodeStatus> status,
    UploadBacklog uploads,
    PrometheusMeterRegistry metrics) {
  private static final int MOST_BYTES = 1 << 20;

  public void addTo(Routes routes) {
    routes.open("/healthz", call -> call.reply(200, Map.of("status", "ok")));
    routes.open("/readyz", this::ready);
    byte[] openApi = readOpenApi();
    routes.open("/openapi.json", call -> call.reply(200, "application/json", openApi));
    routes.get(
        "/metrics",
        call ->
            call.reply(
                200, "text/plain; version=0.0.4; charset=utf-8", metrics.scrape().getBytes(UTF_8)));
    routes.get("/v1/cluster", this::cluster);
    routes.get("/v1/cluster/position", this::position);
    routes.peer("GET", "/peer/status", call -> call.reply(200, status.get()));
    routes.peer("POST", "/peer/knock", HttpCall::replyEmpty);
    routes.peer("POST", "/peer/survey", this::survey);
  }

  private void position(HttpCall call) throws IOException {
    uploads.requireRoom(call);
    call.header("Cache-Control", "no-store")
        .reply(
            200,
            Map.of(
                "position",
                Long.toString(catalog.barrier()),
                "may_write",
                !call.caller().isReadOnly()));
  }

  private void ready(HttpCall call) throws IOException {
    if (obstacle.get().orElse(null) instanceof String reason) {
      throw new HttpProblem(503, reason);
    }
    if (call.flag("warm") && !status.get().warm()) {
      throw new HttpProblem(503, "this node is still warming up");
    }
    if (call.flag("warm") && status.get().archiveLacking()) {
      throw new HttpProblem(503, "the catalog's archive still lacks a copy");
    }
    call.reply(200, Map.of("status", "ready"));
  }

  private static byte[] readOpenApi() {
    try (InputStream in = ClusterRoutes.class.getResourceAsStream("openapi.json")) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The only call that touches every node, and only when a person asks. */
  private void cluster(HttpCall call) throws IOException, InterruptedException {
    // First, so that each run counted is on the disks already.
    ClusterOverview.Figures figures = catalog.read(new ClusterOverview());
    long runs = figures.runs();
    List<Member> members = peers.all();
    Map<String, NodeStatus> heard =
        new NodeStatusCollector(peers, status).ofAll(members).statuses();
    int unheard = (int) members.stream().filter(node -> !heard.containsKey(node.id())).count();
    ObjectNode answer =
        HttpJson.MAPPER
            .createObjectNode()
            .put("engine", Report.ENGINE)
            .put("format_level", figures.formatLevel())
            .put("self", peers.self().id())
            .putPOJO("nodes", members.stream().map(m -> describe(m, heard.get(m.id()))).toList())
            .putPOJO("departed", peers.departed())
            .putPOJO(
                "zookeeper", EnsembleHealth.of(coordination.configuredServers(), members, heard))
            .putPOJO("draining", new TreeSet<>(peers.draining()))
            .put("runs", runs)
            .put(
                "set_aside", heard.values().stream().mapToInt(NodeStatus::setAside).max().orElse(0))
            .put("jobs", figures.jobs())
            .put("workers", workers.getAsInt())
            .putPOJO("alarms", figures.alarms())
            .putPOJO(
                "replicas",
                ReplicaHealth.of(
                    copies.getAsInt(), runs, figures.files(), heard.values(), unheard));
    call.reply(200, answer);
  }

  private static ObjectNode describe(Member member, NodeStatus status) {
    ObjectNode node =
        HttpJson.MAPPER
            .createObjectNode()
            .put("id", member.id())
            .put("url", member.url().toString())
            .put("zone", member.zone())
            .put("keeper", member.runsZooKeeper())
            .put("format_level", member.formatLevel())
            .put("ready", false)
            .put("answers", status != null);
    if (status != null) {
      node.setAll(
          HttpJson.MAPPER.<ObjectNode>valueToTree(status).<ObjectNode>without("lacking_runs"));
    }
    return node;
  }

  private void survey(HttpCall call) throws IOException, InterruptedException {
    List<String> nodes = List.of(call.json(String[].class, MOST_BYTES));
    call.reply(200, new NodeStatusCollector(peers, status).ofGroup(nodes));
  }
}
