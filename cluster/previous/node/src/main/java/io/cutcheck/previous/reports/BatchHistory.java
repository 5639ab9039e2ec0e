package io.cutcheck.previous.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.BatchTable.Contents;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckTiming;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteLoans;
import io.cutcheck.previous.reports.IssueService.SuiteSource;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.digest.NightVersions;
import io.cutcheck.view.digest.NightVersions.Wordings;
import io.cutcheck.view.issues.NightFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The results of earlier batches, for trends and for telling new failures from old ones. Counting a
 * batch reads a record for each of its runs. So counts are reused, but only while counting again
 * would read the same: the batch has the same runs, and no check that was not final has changed.
 * The caller has caught up with the catalog.
 */
public final class BatchHistory {
  private static final int MOST_KEPT = 512;
  private static final Duration LONGEST_REUSE = Duration.ofHours(2);

  /**
   * A version of the suite, by which some of a night's runs count.
   *
   * @param askedAt the transaction in which it was asked of the batch by name; zero if it was not,
   *     or of only a part
   * @param ofAllAt that in which it was asked of all runs, after a later batch had asked some
   */
  record NightVersion(String storedName, String displayName, long askedAt, long ofAllAt) {}

  private record Key(Class<?> type, String batch, List<String> versions) {}

  /** Which runs the batch had. A catalog that is restored has another session. */
  private record Members(long session, long version) {}

  private record Counted(Object value, Members members, OpenChecks open) {}

  private interface Counting<T> {
    T count(OpenChecks open) throws Unavailable;
  }

  /** The checks that were missing or not final when they were counted. */
  private static final class OpenChecks {
    private final List<CheckId> ids = new ArrayList<>();
    private final List<Integer> versions = new ArrayList<>();
    private boolean mayChange;

    BatchChecks note(BatchChecks read) {
      for (int i = 0; i < read.runs().size(); i++) {
        Optional<CheckEntry> check = read.checks().get(i);
        if (check.filter(it -> it.record().isFinal()).isEmpty()) {
          ids.add(new CheckId(read.runs().get(i), read.suite().storedName()));
          versions.add(versionOf(check));
          mayChange |= check.filter(it -> !it.record().finished()).isPresent();
        }
      }
      return read;
    }

    boolean areUnchanged(Catalog catalog) throws Unavailable {
      return versions.equals(
          catalog.checks().readAll(ids).stream().map(OpenChecks::versionOf).toList());
    }

    private static int versionOf(Optional<CheckEntry> check) {
      return check.map(CheckEntry::version).orElse(-1);
    }
  }

  private final Catalog catalog;
  private final DigestBuilder digests;
  private final Clock clock;
  private final Cache<Key, Counted> counted =
      Caffeine.newBuilder()
          .maximumSize(MOST_KEPT)
          .softValues()
          .expireAfterWrite(LONGEST_REUSE)
          .executor(Runnable::run)
          .build();

  public BatchHistory(Catalog catalog, DigestBuilder digests, Clock clock) {
    this.catalog = catalog;
    this.digests = digests;
    this.clock = clock;
  }

  public BatchResults results(Batch batch, NamedSuite suite)
      throws Unavailable, InterruptedException {
    return reused(
        BatchResults.class,
        batch,
        List.of(suite.displayName()),
        _ -> true,
        open ->
            digests
                .accumulate(
                    open.note(BatchChecks.read(catalog, batch.name(), suite)), 0, Duration.ZERO)
                .results(batch.name(), suite.displayName()));
  }

  /** Under these versions, the preferred first. Opens reports for at most {@code patience}. */
  NightFailures failures(
      Batch batch,
      List<NightVersion> versions,
      SuiteSource suites,
      Wordings wordings,
      Duration patience)
      throws Unavailable, InterruptedException {
    String counting = " " + wordings.hash();
    return reused(
        NightFailures.class,
        batch,
        versions.stream().map(it -> it + counting).toList(),
        night -> night.unread() == 0,
        open -> count(batch.name(), versions, suites, wordings, patience, open));
  }

  private NightFailures count(
      String batch,
      List<NightVersion> versions,
      SuiteSource suites,
      Wordings wordings,
      Duration patience,
      OpenChecks open)
      throws Unavailable {
    long start = clock.nanoTime();
    Contents contents = catalog.batches().contents(batch);
    List<String> runs = contents.runs();
    var joined = new NightVersions();
    for (NightVersion version : versions) {
      SuiteLoans.briefly(
          () -> {
            NamedSuite suite = suites.storedSuite(version.storedName());
            BatchChecks read = open.note(BatchChecks.read(catalog, suite, runs));
            List<CheckEntry> checks = read.checks().stream().flatMap(Optional::stream).toList();
            List<String> asked = checks.stream().map(check -> check.id().run()).toList();
            List<CheckTiming> shared =
                CheckTiming.ofShared(catalog, batch, suite.storedName(), asked);
            // A list changes when the later batch is deleted, which nothing in this one shows.
            open.mayChange |=
                wordings.areAll()
                    && shared.stream().anyMatch(it -> it.isInDoubt() && it.isInLaterBatch());
            BatchChecks own = BatchChecks.of(read.suite(), ownChecks(version, checks, shared));
            if (!own.runs().isEmpty()) {
              joined.add(
                  own.suite().displayName(),
                  digests.accumulate(own, 0, patience.minus(clock.since(start))),
                  inDoubt(shared, wordings));
            }
          });
    }

    NightFailures night = joined.join(batch, wordings);
    if (night.runs() < runs.size() || !contents.rejected().isEmpty()) {
      night.leaveAllOpen();
    }
    return night;
  }

  /** Without those that a later batch asked of a run that it shares: they were not known then. */
  private static List<CheckEntry> ownChecks(
      NightVersion version, List<CheckEntry> checks, List<CheckTiming> shared) {
    var later = new HashSet<String>();
    for (CheckTiming timing : shared) {
      // After a rebuild a run has joined all its batches at once, and the binding decides.
      if (timing.isLater()
          && !timing.isOwn()
          && (version.askedAt() == 0
              || timing.nextJoinedAt() > Math.max(timing.joinedAt(), version.askedAt()))) {
        later.add(timing.run());
      }
    }
    return checks.stream().filter(check -> !later.contains(check.id().run())).toList();
  }

  /**
   * The runs whose passes count, lest a return be missed, but not their failures, lest a new one
   * seem old. A list keeps those that no later night can show.
   */
  private static Set<String> inDoubt(List<CheckTiming> shared, Wordings wordings) {
    return shared.stream()
        .filter(it -> it.isInDoubt() && (it.isInLaterBatch() || !wordings.areAll()))
        .map(CheckTiming::run)
        .collect(Collectors.toSet());
  }

  private <T> T reused(
      Class<T> type, Batch batch, List<String> versions, Predicate<T> isWhole, Counting<T> counting)
      throws Unavailable, InterruptedException {
    Key key = new Key(type, batch.name(), versions);
    var members = new Members(catalog.session(), catalog.batches().membersVersion(batch.name()));
    if (counted.getIfPresent(key) instanceof Counted found
        && found.members().equals(members)
        && found.open().areUnchanged(catalog)) {
      return type.cast(found.value());
    }
    var open = new OpenChecks();
    T value = digests.inTurn(() -> counting.count(open));
    if (isWhole.test(value) && !open.mayChange) {
      counted.put(key, new Counted(value, members, open));
    }
    return value;
  }
}
