package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.coordination.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Wire;
import io.cutcheck.query.Report;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** The state of the cluster and of this node: for people, probes and Prometheus. */
public record ClusterRoutes(
    Catalog catalog,
    Peers peers,
    int copies,
    BooleanSupplier ready,
    Supplier<NodeStatus> status,
    PrometheusMeterRegistry metrics) {
  private static final int ASKED_AT_ONCE = 64;
  private static final Duration ASK_TIMEOUT = Duration.ofMillis(1500);

  public void addTo(Routes routes) {
    routes.open("/healthz", call -> call.reply(200, Map.of("status", "ok")));
    routes.open("/readyz", this::ready);
    routes.open("/openapi.json", ClusterRoutes::describe);
    routes.get(
        "/metrics",
        call ->
            call.reply(
                200, "text/plain; version=0.0.4; charset=utf-8", metrics.scrape().getBytes(UTF_8)));
    routes.get("/v1/cluster", this::cluster);
    routes.peer("GET", "/peer/status", call -> call.reply(200, status.get()));
  }

  private void ready(Call call) throws IOException {
    if (!ready.getAsBoolean()) {
      throw new Problem(503, "this node is catching up, or can't reach a majority of keepers");
    }
    call.reply(200, Map.of("status", "ready"));
  }

  private static void describe(Call call) throws IOException {
    try (InputStream in = ClusterRoutes.class.getResourceAsStream("openapi.json")) {
      call.reply(200, "application/json", in.readAllBytes());
    }
  }

  /** The only call that touches every node, and only when a person asks. */
  private void cluster(Call call) throws IOException {
    List<Member> members = peers.all();
    List<Optional<NodeStatus>> statuses =
        members.stream().gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, this::ask)).toList();
    var nodes = new ArrayList<ObjectNode>();
    var lacking = new TreeSet<String>();
    int mostLacking = 0;
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      ObjectNode node =
          Wire.JSON
              .createObjectNode()
              .put("id", member.id())
              .put("url", member.url().toString())
              .put("zone", member.zone())
              .put("keeper", member.keeper())
              .put("ready", false)
              .put("answers", statuses.get(i).isPresent());
      if (statuses.get(i).isPresent()) {
        NodeStatus known = statuses.get(i).get();
        node.setAll(Wire.JSON.<ObjectNode>valueToTree(known).<ObjectNode>without("lacking_runs"));
        lacking.addAll(known.lackingRuns());
        mostLacking = Math.max(mostLacking, known.lacking());
      }
      nodes.add(node);
    }
    ObjectNode answer =
        Wire.JSON
            .createObjectNode()
            .put("engine", Report.ENGINE)
            .put("self", peers.self().id())
            .putPOJO("nodes", nodes)
            .putPOJO("departed", peers.departed())
            .put("runs", catalog.runs().count())
            .put(
                "jobs",
                statuses.stream().flatMap(Optional::stream).mapToInt(NodeStatus::jobs).sum())
            .putPOJO("alarms", catalog.checks().alarms());
    answer
        .putObject("replicas")
        .put("wanted", copies)
        .put("under_replicated", Math.max(mostLacking, lacking.size()))
        .putPOJO("examples", lacking.stream().limit(NodeStatus.MOST_NAMED).toList());
    call.reply(200, answer);
  }

  private Optional<NodeStatus> ask(Member member) {
    try {
      return Optional.of(
          peers.isSelf(member.id())
              ? status.get()
              : peers.get(member, "/peer/status", NodeStatus.class, ASK_TIMEOUT));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
