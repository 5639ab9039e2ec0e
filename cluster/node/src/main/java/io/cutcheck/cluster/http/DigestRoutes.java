package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.reports.BatchHistory;
import io.cutcheck.cluster.reports.BatchHistory.CheckedBatch;
import io.cutcheck.cluster.reports.DigestBuilder;
import io.cutcheck.cluster.reports.DigestCache;
import io.cutcheck.cluster.reports.NamedSuite;
import io.cutcheck.view.digest.Baseline;
import io.cutcheck.view.digest.BatchDigest;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;

/** A batch's failures in groups, compared with the batch before; and its counts, for trends. */
public record DigestRoutes(
    ResourceLookup lookup,
    DigestBuilder digests,
    DigestCache recent,
    BatchHistory history,
    URI self) {
  private static final int USUAL_NAMES = 10;
  private static final int MOST_NAMES = 500;
  private static final Duration LONGEST_GROUPING = Duration.ofSeconds(15);
  private static final Duration POLLED_GROUPING = Duration.ofSeconds(1);

  public void addTo(Routes routes) {
    routes.get("/v1/batches/{batch}/checks/{suite}/digest", call -> call.reply(200, digest(call)));
    routes.get("/v1/batches/{batch}/checks/{suite}/digest.md", this::markdown);
    routes.get("/v1/batches/{batch}/checks/{suite}/results", this::results);
  }

  private void results(HttpCall call) throws IOException, InterruptedException {
    Batch batch = lookup.batch(call);
    call.reply(200, history.results(batch, lookup.suiteOfBatch(batch.name(), call.name("suite"))));
  }

  private void markdown(HttpCall call) throws IOException, InterruptedException {
    String text = digest(call).markdown(self.toString().replaceFirst("/$", ""));
    call.reply(200, "text/markdown; charset=utf-8", text.getBytes(UTF_8));
  }

  private BatchDigest digest(HttpCall call) throws IOException, InterruptedException {
    int names = Math.min(MOST_NAMES, call.limit(USUAL_NAMES));
    boolean hurried =
        call.parameter("wait").isPresent() && call.waitTime().compareTo(LONGEST_GROUPING) < 0;
    Duration patience =
        call.flag("recent") ? POLLED_GROUPING : hurried ? call.waitTime() : LONGEST_GROUPING;
    Batch batch = lookup.batch(call);
    NamedSuite suite = lookup.suiteOfBatch(batch.name(), call.name("suite"));
    Optional<String> since = call.nameParameter("since");
    DigestCache.Source source =
        () ->
            digests.of(
                batch.name(), suite, names, patience, baseline(batch, suite, since, patience));
    return call.flag("recent")
        ? recent.of(new DigestCache.Key(batch.name(), suite.displayName(), names, since), source)
        : source.make();
  }

  private Optional<Baseline> baseline(
      Batch batch, NamedSuite suite, Optional<String> since, Duration patience)
      throws IOException, InterruptedException {
    Optional<CheckedBatch> earlier =
        since.isPresent() ? Optional.of(named(since.get(), suite)) : history.previous(batch, suite);
    if (earlier.isEmpty()) {
      return Optional.empty();
    }
    NamedSuite its = lookup.storedSuite(earlier.get().storedSuite());
    return Optional.of(history.baseline(earlier.get().batch(), its, patience));
  }

  private CheckedBatch named(String name, NamedSuite suite) throws IOException {
    Batch batch =
        lookup
            .catalog()
            .batches()
            .read(name)
            .orElseThrow(() -> HttpProblem.notFound("batch " + name));
    return history
        .checked(batch, suite)
        .orElseThrow(
            () -> HttpProblem.notFound("check of " + name + " against " + suite.displayName()));
  }
}
