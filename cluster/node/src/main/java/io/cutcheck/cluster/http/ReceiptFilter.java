package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.ReceiptAlarm;
import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Receipt;
import io.cutcheck.cluster.common.Unavailable;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each write a {@link Receipt}, and refuses a call that shows one which the catalog lacks.
 * What a node has heard stops a cluster that lacks it. A client's word is only looked up.
 *
 * @param newest the receipt for the newest position that this node has heard of. A node that is its
 *     own only keeper has none before its first write
 */
public record ReceiptFilter(
    Catalog catalog, Supplier<Optional<Receipt>> newest, MeterRegistry metrics)
    implements Routes.Filter {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFilter.class);

  @Override
  public void handle(Routes.Route route, HttpCall call, Routes.Handler next)
      throws IOException, InterruptedException {
    if (newest.get().isEmpty()) {
      catalog.barrier();
    }
    newest.get().ifPresent(now -> call.header(ApiHeaders.CLUSTER, now.clusterId()));
    for (Receipt shown : shownBy(call)) {
      if (isMissing(shown)) {
        throw refusal(new ReceiptAlarm(shown, call.caller().name()));
      }
    }
    if (!route.writes()) {
      next.handle(call);
      return;
    }
    call.beforeSuccess(this::sign);
    try {
      next.handle(call);
    } catch (HttpProblem refusal) {
      if (refusal.status() < 500) {
        sign(call); // A batch may have recorded the refusal.
      }
      throw refusal;
    }
  }

  /** Another node may have carried the write out, so this one must first hear of it. */
  private void sign(HttpCall call) throws Unavailable {
    catalog.barrier();
    newest.get().ifPresent(now -> call.header(ApiHeaders.RECEIPT, now.toString()));
  }

  private static List<Receipt> shownBy(HttpCall call) {
    String header = String.join(",", call.requestHeaderLines(ApiHeaders.RECEIPT));
    List<Optional<Receipt>> all =
        Arrays.stream(header.split(","))
            .filter(text -> !text.isBlank())
            .map(text -> Receipt.parse(text.strip()))
            .toList();
    if (all.size() > Receipt.MOST_A_CALL || all.contains(Optional.empty())) {
      throw new HttpProblem(
          400,
          "%s must be what a write was answered with, or up to %d of those with commas between"
              .formatted(ApiHeaders.RECEIPT, Receipt.MOST_A_CALL));
    }
    return all.stream().flatMap(Optional::stream).toList();
  }

  private boolean isMissing(Receipt shown) throws Unavailable {
    if (!(newest.get().orElse(null) instanceof Receipt heard)
        || shown.cluster() != heard.cluster()) {
      return false;
    }
    if (shown.position() > heard.position()) {
      catalog.barrier(); // This node may only lag.
    }
    Receipt reached = newest.get().orElse(heard);
    return !reached.covers(shown)
        && catalog.readRecent(new ReceiptAlarm.IsMissing(shown, reached.position()));
  }

  private HttpProblem refusal(ReceiptAlarm alarm) {
    metrics.counter("cutcheck.alarms").increment();
    try {
      if (catalog.readRecent(new ReceiptAlarm.Read()).isEmpty()) {
        LOG.error(alarm.message());
        catalog.execute(new ReceiptAlarm.Raise(alarm));
      }
    } catch (Unavailable e) {
      LOG.warn("the alarm could not be stored: {}", e.getMessage());
    }
    return new HttpProblem(412, alarm.message());
  }
}
