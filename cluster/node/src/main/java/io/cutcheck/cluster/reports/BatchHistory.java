package io.cutcheck.cluster.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.SuiteVersion;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.issues.NightFailures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The results of earlier batches, for trends and for telling new failures from old ones. Counting a
 * batch reads a record for each of its runs, so the counts of a finished batch are reused until it
 * gains or loses a run, for a time in proportion to what they cost.
 */
public final class BatchHistory {
  private static final int MOST_KEPT = 512;
  private static final int REUSE_FACTOR = 1000;
  private static final Duration CHEAP = Duration.ofMillis(50);
  private static final Duration LONGEST_REUSE = Duration.ofHours(2);

  private record Key(Class<?> type, Batch batch, String suite) {}

  private record Counted(Object value, Duration lifetime) {}

  private interface Counting<T> {
    T count() throws Unavailable, InterruptedException;
  }

  /** A batch, and the stored name of the suite that it was checked against. */
  public record CheckedBatch(Batch batch, String storedSuite) {}

  private final Catalog catalog;
  private final DigestBuilder digests;
  private final Clock clock;
  private final Cache<Key, Counted> counted =
      Caffeine.newBuilder()
          .maximumSize(MOST_KEPT)
          .softValues()
          .expireAfter(Expiry.<Key, Counted>writing((_, found) -> found.lifetime()))
          .executor(Runnable::run)
          .build();

  public BatchHistory(Catalog catalog, DigestBuilder digests, Clock clock) {
    this.catalog = catalog;
    this.digests = digests;
    this.clock = clock;
  }

  /** The batch's check against this version of a suite, or else against another. */
  public Optional<CheckedBatch> checked(Batch batch, String storedSuite) throws Unavailable {
    List<String> asked = catalog.checks().suitesOfSome(catalog.batches().runs(batch.name()));
    String family = SuiteVersion.ofStoredName(storedSuite).suite();
    return Stream.concat(
            asked.stream().filter(storedSuite::equals),
            asked.stream().filter(name -> SuiteVersion.ofStoredName(name).suite().equals(family)))
        .findFirst()
        .map(stored -> new CheckedBatch(batch, stored));
  }

  public BatchResults results(Batch batch, NamedSuite suite)
      throws Unavailable, InterruptedException {
    return reused(
        BatchResults.class,
        batch,
        suite,
        results -> results.running() == 0,
        () ->
            digests
                .accumulate(batch.name(), suite, 0, Duration.ZERO)
                .results(batch.name(), suite.displayName()));
  }

  /** Opens reports for at most {@code patience}. */
  NightFailures failures(Batch batch, NamedSuite suite, Duration patience)
      throws Unavailable, InterruptedException {
    return reused(
        NightFailures.class,
        batch,
        suite,
        NightFailures::isSettled,
        () ->
            digests
                .accumulate(batch.name(), suite, 0, patience)
                .failures(batch.name(), suite.displayName()));
  }

  private <T> T reused(
      Class<T> type, Batch batch, NamedSuite suite, Predicate<T> isFinished, Counting<T> counting)
      throws Unavailable, InterruptedException {
    Key key = new Key(type, batch, suite.displayName());
    if (counted.getIfPresent(key) instanceof Counted found) {
      return type.cast(found.value());
    }
    long start = clock.nanoTime();
    T value = counting.count();
    Duration took = clock.since(start);
    if (isFinished.test(value) && took.compareTo(CHEAP) > 0) {
      Duration lifetime = took.multipliedBy(REUSE_FACTOR);
      counted.put(
          key,
          new Counted(value, lifetime.compareTo(LONGEST_REUSE) < 0 ? lifetime : LONGEST_REUSE));
    }
    return value;
  }
}
