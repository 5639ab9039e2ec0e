package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.previous.store.DrainStatus;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.KnownMachines;
import io.cutcheck.previous.upload.LargerNodes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** {@code /v1/cluster/drain}: moving all runs off some nodes, so that those can go together. */
public record DrainRoutes(Catalog catalog, Peers peers, LargerNodes larger, IntSupplier copies) {
  private static final int MOST_BYTES = 1 << 20;
  private static final String PATH = "/v1/cluster/drain";

  private record NodeList(List<String> nodes) {}

  public void addTo(Routes routes) {
    routes.listing(PATH, call -> call.reply(200, status(false)));
    routes.add("PUT", PATH, Role.ADMIN, this::start);
    routes.add("DELETE", PATH, Role.ADMIN, this::cancel);
  }

  private void start(HttpCall call) throws IOException {
    List<String> nodes = call.json(NodeList.class, MOST_BYTES).nodes();
    if (nodes == null || nodes.isEmpty() || nodes.contains(null)) {
      throw new HttpProblem(400, "the body must be like {\"nodes\": [\"n4:7700\"]}");
    }

    var awaited = new TreeSet<>(awaited());
    awaited.addAll(larger.awaited());
    update(
        call,
        before -> {
          nodes.stream()
              .filter(node -> !before.contains(node) && !awaited.contains(node))
              .forEach(this::requireDrainable);
          var after = new TreeSet<>(before);
          after.addAll(nodes);
          long staying =
              peers.all().stream().filter(member -> !after.contains(member.id())).count();
          if (staying < copies.getAsInt()) {
            throw new HttpProblem(
                409,
                "only " + staying + " nodes would stay, and " + copies.getAsInt() + " are needed");
          }
          return after;
        });
    call.reply(202, status(true));
  }

  /** The absent nodes whose machines uploads wait for, and which may never return. */
  private List<String> awaited() throws IOException {
    return KnownMachines.awaited(catalog.terms().read(), peers.workers()).stream()
        .filter(node -> peers.find(node).isEmpty())
        .toList();
  }

  private void update(HttpCall call, UnaryOperator<Set<String>> change) throws IOException {
    call.change(
        CallIntent.drain(),
        () -> {
          // Or a drained machine would be waited for again once its name is off the list.
          catalog.terms().forgetMachinesOf(catalog.draining().nodes());
          catalog.limits().forget(absent(catalog.draining().nodes()));
          catalog.draining().update(change);
          return null;
        });
  }

  private Set<String> absent(Set<String> nodes) {
    return nodes.stream().filter(node -> peers.find(node).isEmpty()).collect(Collectors.toSet());
  }

  private DrainStatus status(boolean atStart) throws IOException {
    try {
      return atStart ? DrainStatus.atStart(catalog, peers) : DrainStatus.read(catalog, peers);
    } catch (ForeignCatalog e) {
      throw new HttpProblem(409, e.getMessage());
    }
  }

  private void requireDrainable(String node) {
    Member member =
        peers
            .find(node)
            .orElseThrow(
                () -> HttpProblem.notFound("member " + node + "; /v1/cluster lists their ids"));
    if (member.runsZooKeeper()) {
      throw new HttpProblem(
          409,
          node
              + " runs a ZooKeeper server; hand that over first, with --replace-keeper on another"
              + " node");
    }
  }

  /** Without the parameter, for all nodes. */
  private void cancel(HttpCall call) throws IOException {
    Optional<List<String>> nodes = call.parameter("nodes").map(list -> List.of(list.split(",")));
    update(
        call,
        before ->
            before.stream()
                .filter(node -> nodes.isPresent() && !nodes.get().contains(node))
                .collect(Collectors.toSet()));
    call.replyEmpty();
  }
}
