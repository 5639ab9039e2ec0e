package io.cutcheck.cluster.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.store.repair.DrainStatus;
import io.cutcheck.cluster.store.repair.Drains;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** {@code /v1/cluster/drain}: moving all runs off some nodes, so that those can go together. */
public record DrainRoutes(Drains drains, CatalogService log, IntSupplier copies) {
  private static final int MOST_BYTES = 1 << 20;
  private static final String PATH = "/v1/cluster/drain";

  private record NodeList(List<String> nodes) {}

  private record Standing(@JsonUnwrapped DrainStatus files, List<String> foreign) {}

  public void addTo(Routes routes) {
    routes.listing(PATH, call -> call.reply(200, status()));
    routes.add("PUT", PATH, Role.ADMIN, this::start);
    routes.add("DELETE", PATH, Role.ADMIN, this::cancel);
  }

  private void start(HttpCall call) throws IOException, InterruptedException {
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

  /** They may hold the catalog's archive too, or another catalog's runs. */
  private Standing status() throws IOException, InterruptedException {
    DrainStatus files = drains.status();
    boolean holdsArchive = files.mayGo() && !log.canSpare(files.nodes().keySet());
    List<String> awaited =
        Stream.concat(files.unconfirmed().stream(), files.restoring().stream()).toList();
    return new Standing(
        files.heldBy(files.keepers(), files.unconfirmed(), holdsArchive),
        awaited.isEmpty() ? List.of() : log.foreignAmong(awaited));
  }

  /** Without the parameter, for all nodes. */
  private void cancel(HttpCall call) throws IOException {
    Optional<List<String>> nodes = call.parameter("nodes").map(list -> List.of(list.split(",")));
    drains.cancel(call.asSent(), nodes);
    call.replyEmpty();
  }
}
