package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.BatchTable;
import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.jobs.JobCanceller;
import io.cutcheck.cluster.jobs.JobSubmitter;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.reports.BatchSummary;
import io.cutcheck.query.Suite;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** {@code /v1/batches}. */
public record BatchRoutes(ResourceLookup lookup, JobSubmitter submitter, JobCanceller canceller) {
  public void addTo(Routes routes) {
    routes.get("/v1/batches", this::list);
    routes.listing("/v1/batches/{batch}", this::describe);
    routes.put("/v1/batches/{batch}/checks/{suite}", this::check);
    routes.delete("/v1/batches/{batch}/checks/{suite}", this::cancel);
    routes.listing("/v1/batches/{batch}/checks/{suite}", this::summary);
  }

  private void list(HttpCall call) throws IOException {
    lookup.catalog().catchUp();
    call.reply(200, Map.of("batches", batches().list()));
  }

  private void describe(HttpCall call) throws IOException {
    Batch batch = lookup.batch(call);
    List<String> runs = batches().runs(batch.name());
    call.reply(
        200,
        HttpJson.MAPPER
            .createObjectNode()
            .put("batch", batch.name())
            .put("created", batch.created())
            .putPOJO("suites", lookup.catalog().checks().suitesOfSome(runs))
            .putPOJO("runs", runs)
            .putPOJO("rejected", batches().rejected(batch.name(), runs)));
  }

  private void check(HttpCall call) throws IOException {
    String suite = call.name("suite");
    String batch = lookup.batch(call).name();
    lookup.suiteToCheck(suite);
    int runs = submitter.check(batches().runs(batch), suite);
    call.header("Location", "/v1/batches/" + batch + "/checks/" + suite)
        .reply(202, Map.of("batch", batch, "suite", suite, "runs", runs));
  }

  private void cancel(HttpCall call) throws IOException {
    String suite = call.name("suite");
    String batch = lookup.batch(call).name();
    lookup.suite(suite);
    canceller.cancel(batches().runs(batch).stream().map(run -> new CheckId(run, suite)).toList());
    call.replyEmpty();
  }

  private void summary(HttpCall call) throws IOException {
    String name = call.name("suite");
    int limit = call.limit(Integer.MAX_VALUE);
    String batch = lookup.batch(call).name();
    Suite suite = lookup.suite(name);
    call.reply(200, BatchSummary.of(lookup.catalog(), batch, name, suite, limit));
  }

  private BatchTable batches() {
    return lookup.catalog().batches();
  }
}
