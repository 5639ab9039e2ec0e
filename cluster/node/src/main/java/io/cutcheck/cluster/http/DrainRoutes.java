package io.cutcheck.cluster.http;

import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.store.repair.DrainStatus;
import io.cutcheck.cluster.store.repair.Drains;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** {@code /v1/cluster/drain}: moving all runs off some nodes, so that those can go together. */
public record DrainRoutes(Drains drains, CatalogService log, IntSupplier copies) {
  private static final int MOST_BYTES = 1 << 20;
  private static final String PATH = "/v1/cluster/drain";

  private record NodeList(List<String> nodes) {}

  public void addTo(Routes routes) {
    routes.listing(PATH, call -> call.reply(200, status()));
    routes.add("PUT", PATH, Role.ADMIN, this::start);
    routes.add("DELETE", PATH, Role.ADMIN, this::cancel);
  }

  private void start(HttpCall call) throws IOException {
    List<String> nodes = call.json(NodeList.class, MOST_BYTES).nodes();
    if (nodes == null || nodes.isEmpty() || nodes.contains(null)) {
      throw new HttpProblem(400, "the body must be like {\"nodes\": [\"n4:7700\"]}");
    }
    try {
      drains.start(call.asSent(), nodes, copies.getAsInt());
    } catch (Drains.Refused e) {
      throw e.isOfUnknownNode()
          ? HttpProblem.notFound(e.getMessage())
          : new HttpProblem(409, e.getMessage());
    }
    call.reply(202, status());
  }

  /** They may hold the catalog's archive too. */
  private DrainStatus status() throws IOException {
    DrainStatus files = drains.status();
    boolean holdsArchive = files.mayGo() && !log.canSpare(files.nodes().keySet());
    return files.heldBy(files.keepers(), files.unconfirmed(), holdsArchive);
  }

  /** Without the parameter, for all nodes. */
  private void cancel(HttpCall call) throws IOException {
    Optional<List<String>> nodes = call.parameter("nodes").map(list -> List.of(list.split(",")));
    drains.cancel(call.asSent(), nodes);
    call.replyEmpty();
  }
}
