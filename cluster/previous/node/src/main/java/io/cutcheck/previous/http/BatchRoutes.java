package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.BatchTable.Contents;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.jobs.JobCanceller;
import io.cutcheck.previous.jobs.JobSubmitter;
import io.cutcheck.previous.jobs.PinAndDeleteService;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.previous.reports.BatchSuites;
import io.cutcheck.previous.reports.BatchSummary;
import io.cutcheck.previous.reports.NamedSuite;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** {@code /v1/batches}. */
public record BatchRoutes(
    ResourceLookup lookup,
    JobSubmitter submitter,
    JobCanceller canceller,
    PinAndDeleteService housekeeping) {
  public void addTo(Routes routes) {
    routes.get("/v1/batches", this::list);
    routes.listing("/v1/batches/{batch}", this::describe);
    routes.delete("/v1/batches/{batch}", this::delete);
    routes.put("/v1/batches/{batch}/checks/{suite}", this::check);
    routes.delete("/v1/batches/{batch}/checks/{suite}", this::cancel);
    routes.listing("/v1/batches/{batch}/checks/{suite}", this::summary);
  }

  private void list(HttpCall call) throws IOException {
    String prefix = call.parameter("prefix").orElse("");
    Instant since = time(call, "since").orElse(Instant.MIN);
    Instant before = time(call, "before").orElse(Instant.MAX);
    int limit = call.limit(Integer.MAX_VALUE);
    lookup.catalog().catchUp();
    lookup.catalog().missing().requireWholeBatches();
    // Those that are being deleted would be shown with a part of their runs.
    var going = new HashSet<>(lookup.catalog().batchDeletions().batches());
    List<Batch> all = batches().list();
    going.addAll(lookup.catalog().batchDeletions().batches());
    List<Batch> found =
        all.stream()
            .filter(batch -> !going.contains(batch.name()))
            .filter(batch -> batch.name().startsWith(prefix))
            .filter(batch -> !Instant.parse(batch.created()).isBefore(since))
            .filter(batch -> Instant.parse(batch.created()).isBefore(before))
            .limit(limit)
            .toList();
    call.reply(200, Map.of("batches", found));
  }

  private static Optional<Instant> time(HttpCall call, String key) {
    try {
      return call.parameter(key)
          .map(text -> Instant.parse(text.contains("T") ? text : text + "T00:00:00Z"));
    } catch (DateTimeException e) {
      throw new HttpProblem(400, key + " must be like 2027-01-04 or 2027-01-04T18:00:00Z");
    }
  }

  private void describe(HttpCall call) throws IOException {
    Batch batch = lookup.batch(call);
    Contents contents = batches().contents(batch.name());
    int limit = call.limit(Integer.MAX_VALUE);
    List<String> named = contents.runs().stream().limit(limit).toList();
    var warnings = new TreeMap<>(contents.warnings());
    warnings.keySet().retainAll(Set.copyOf(named));
    var suites = new ArrayList<String>();
    for (String stored : new BatchSuites(lookup.catalog()).all(batch.name())) {
      suites.add(lookup.versions().displayName(stored));
    }
    call.reply(
        200,
        HttpJson.MAPPER
            .createObjectNode()
            .put("batch", batch.name())
            .put("created", batch.created())
            .putPOJO("suites", suites)
            .putPOJO("runs", named)
            .putPOJO("warnings", warnings)
            .putPOJO("rejected", contents.rejected().stream().limit(limit).toList()));
  }

  private void delete(HttpCall call) throws IOException {
    String batch = call.name("batch");
    call.reply(
        200,
        call.change(
            CallIntent.deleteBatch(batch), () -> housekeeping.deleteBatch(batch, call.arrival())));
  }

  private void check(HttpCall call) throws IOException {
    String batch = wholeOnArrival(call);
    String name = call.name("suite");
    var intent = CallIntent.askBatch(batch, SuiteVersion.bareName(name));
    String stored = call.change(intent, () -> lookup.suiteToCheck(name, batch).storedName());
    List<String> asked = batches().runs(batch, call.arrival());
    var suites = new BatchSuites(lookup.catalog());
    suites.beforeAsking(asked, stored, batch);
    int runs =
        call.store(
            intent,
            () -> {
              int found = submitter.check(asked, stored);
              suites.afterAsking(asked, stored, batch);
              return found;
            });
    String suite = lookup.versions().displayName(stored);
    call.header("Location", "/v1/batches/" + batch + "/checks/" + suite)
        .reply(202, Map.of("batch", batch, "suite", suite, "runs", runs));
  }

  private void cancel(HttpCall call) throws IOException {
    String batch = wholeOnArrival(call);
    String name = call.name("suite");
    lookup.suiteOfBatch(batch, name);
    call.change(
        CallIntent.cancelBatch(batch, SuiteVersion.bareName(name)),
        () -> {
          var meant = Set.copyOf(batches().runs(batch, call.arrival()));
          return canceller.cancel(
              lookup.checksOfBatch(batch, name).stream()
                  .filter(id -> meant.contains(id.run()))
                  .toList());
        });
    call.replyEmpty();
  }

  private void summary(HttpCall call) throws IOException {
    int limit = call.limit(Integer.MAX_VALUE);
    String batch = lookup.batch(call).name();
    NamedSuite suite = lookup.suiteOfBatch(batch, call.name("suite"));
    call.reply(200, BatchSummary.of(lookup.catalog(), batch, suite, limit));
  }

  private String wholeOnArrival(HttpCall call) throws IOException {
    String batch = lookup.batch(call).name();
    batches().requireNoneBackSince(batch, call.arrival());
    return batch;
  }

  private BatchTable batches() {
    return lookup.catalog().batches();
  }
}
