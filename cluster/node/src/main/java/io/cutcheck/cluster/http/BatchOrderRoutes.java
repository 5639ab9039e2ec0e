package io.cutcheck.cluster.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.lookup.ListVersions;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.Orders;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.hooks.HookEvents;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The calls that check, cancel or delete a whole batch. Each is one order, and waits for its end.
 */
public record BatchOrderRoutes(Catalog catalog, ResourceLookup lookup, Clock clock, String site) {
  private static final String CHECK = "/v1/batches/{batch}/checks/{suite}";

  /** The order goes on beyond it, and the call may be repeated. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  public void addTo(Routes routes) {
    routes.delete("/v1/batches/{batch}", this::delete);
    routes.put(CHECK, this::check);
    routes.delete(CHECK, this::cancel);
  }

  private void delete(HttpCall call) throws IOException, InterruptedException {
    HookEvents.announceEnd(catalog, call.name("batch"), site);
    Optional<OrderRow.Tally> tally =
        carryOut(call, OrderRow.Kind.DELETE, null).map(OrderRow::tally);
    ObjectNode answer =
        HttpJson.MAPPER
            .createObjectNode()
            .put("deleted", tally.map(OrderRow.Tally::done).orElse(0))
            .put("in_other_batches", tally.map(OrderRow.Tally::left).orElse(0))
            .putPOJO("pinned", tally.map(OrderRow.Tally::pinned).orElse(List.of()));
    tally
        .map(OrderRow.Tally::morePinned)
        .filter(more -> more > 0)
        .ifPresent(more -> answer.put("more_pinned", more));
    GateRoutes.reply(call, answer);
  }

  private void check(HttpCall call) throws IOException, InterruptedException {
    String batch = call.name("batch");
    String name = call.name("suite");
    CheckTarget.Target target = catalog.read(new CheckTarget(null, batch, name));
    if (!target.hasBatch()) {
      throw HttpProblem.notFound("batch " + batch);
    }
    lookup.requireSuite(target, name);
    OrderRow order =
        carryOut(call, OrderRow.Kind.CHECK, ResourceLookup.choice(call, name))
            .orElseThrow(() -> HttpProblem.notFound("batch " + batch + " or suite " + name));
    String suite = target.nameOf(order.suite());
    call.header("Location", "/v1/batches/" + batch + "/checks/" + suite)
        .reply(202, Map.of("batch", batch, "suite", suite, "runs", order.tally().done()));
  }

  private void cancel(HttpCall call) throws IOException, InterruptedException {
    String name = call.name("suite");
    if (catalog.read(new ListVersions(name)).isEmpty()) {
      throw ResourceLookup.noSuite(name);
    }
    if (carryOut(call, OrderRow.Kind.CANCEL, SuiteChoice.of(name)).isEmpty()) {
      throw HttpProblem.notFound("batch " + call.name("batch"));
    }
    call.replyEmpty();
  }

  /** The finished order, unless there was nothing to work on. */
  private Optional<OrderRow> carryOut(HttpCall call, OrderRow.Kind kind, SuiteChoice suite)
      throws IOException, InterruptedException {
    String batch = call.name("batch");
    Optional<OrderRow> started = catalog.execute(new StartOrder(call.asSent(), kind, batch, suite));
    if (started.isEmpty()) {
      return started;
    }
    OrderRow order = Orders.await(catalog, started.get(), LONGEST_WAIT, clock);
    if (order.tally().overtaken() > 0) {
      throw new Unavailable(
          "this call would undo a later one on the batch %s; repeat it if you still mean it"
              .formatted(batch));
    }
    return Optional.of(order);
  }
}
