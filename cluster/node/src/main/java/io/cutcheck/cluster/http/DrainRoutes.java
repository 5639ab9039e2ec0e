package io.cutcheck.cluster.http;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** {@code /v1/cluster/drain}: moving all runs off some nodes, so that those can go together. */
public record DrainRoutes(Drains drains) {
  private static final int MOST_BYTES = 1 << 20;
  private static final String PATH = "/v1/cluster/drain";

  private record NodeList(List<String> nodes) {}

  public void addTo(Routes routes) {
    routes.listing(PATH, call -> call.reply(200, drains.status()));
    routes.add("PUT", PATH, Role.ADMIN, this::start);
    routes.add("DELETE", PATH, Role.ADMIN, this::cancel);
  }

  private void start(HttpCall call) throws IOException {
    List<String> nodes = call.json(NodeList.class, MOST_BYTES).nodes();
    if (nodes == null || nodes.isEmpty() || nodes.contains(null)) {
      throw new HttpProblem(400, "the body must be like {\"nodes\": [\"n4:7700\"]}");
    }
    call.reply(202, drains.start(nodes, call.asSent()));
  }

  /** Without the parameter, for all nodes. */
  private void cancel(HttpCall call) throws IOException {
    Optional<List<String>> nodes = call.parameter("nodes").map(list -> List.of(list.split(",")));
    drains.cancel(nodes, call.asSent());
    call.replyEmpty();
  }
}
