package io.cutcheck.previous.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.reports.BatchHistory;
import io.cutcheck.previous.reports.DigestBuilder;
import io.cutcheck.previous.reports.DigestCache;
import io.cutcheck.previous.reports.IssueService;
import io.cutcheck.previous.reports.NamedSuite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.DigestAccumulator;
import io.cutcheck.view.digest.NightVersions.Wordings;
import io.cutcheck.view.issues.IssueTracker;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A batch's failures in groups and in issues; and its counts, for trends. */
public record DigestRoutes(
    ResourceLookup lookup,
    DigestBuilder digests,
    DigestCache recent,
    BatchHistory history,
    IssueService issues,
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
    if (since.equals(Optional.of(batch.name()))) {
      throw new HttpProblem(
          400,
          "since names "
              + batch.name()
              + " itself, in which nothing would be new; name another batch");
    }
    // What is new depends on the earlier nights too.
    if (since.isPresent()) {
      lookup.catalog().missing().requireWholeBatch(since.get());
      lookup.requireNoDeletion(call, since.get());
    } else {
      lookup.catalog().missing().requireWholeBatches();
    }
    DigestCache.Source source = () -> digest(batch, suite, since, names, patience);
    return call.flag("recent")
        ? recent.of(new DigestCache.Key(batch.name(), suite.displayName(), names, since), source)
        : source.make();
  }

  private BatchDigest digest(
      Batch batch, NamedSuite suite, Optional<String> since, int names, Duration patience)
      throws IOException, InterruptedException {
    String stored = suite.storedName();
    List<Batch> earlier = since.isPresent() ? List.of(named(since.get())) : before(batch);
    DigestAccumulator tonight = digests.accumulate(batch.name(), suite, names, patience);
    var nights =
        new ArrayList<>(issues.nights(earlier, stored, Wordings.of(suite.suite()), patience));
    if (since.isPresent() && nights.isEmpty()) {
      throw HttpProblem.notFound("check of " + since.get() + " against " + suite.displayName());
    }
    nights.add(tonight.failures(batch.name(), suite.displayName()));
    IssueTracker tracker =
        since.isPresent() ? issues.track(stored, nights) : issues.trackAndStore(stored, nights);
    return tonight.digest(batch.name(), suite.displayName(), Optional.of(tracker));
  }

  private List<Batch> before(Batch batch) throws IOException {
    return lookup.catalog().batches().list().stream()
        .dropWhile(other -> !other.name().equals(batch.name()))
        .skip(1)
        .toList();
  }

  private Batch named(String name) throws IOException {
    return lookup
        .catalog()
        .batches()
        .read(name)
        .orElseThrow(() -> HttpProblem.notFound("batch " + name));
  }
}
