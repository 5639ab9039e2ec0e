package io.cutcheck.previous.reports;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckTiming;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunTable;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Says which versions of which suites a batch was checked against, by their stored names. It looks
 * at the checks of every run, so it finds those that older nodes added, or that were asked of one
 * run. A version that only shared runs have may be another batch's. The batch's bindings decide
 * that or, where it has none, the {@link CheckTiming}.
 */
public record BatchSuites(Catalog catalog) {
  private static final int RUNS_AT_ONCE = RunTable.READS_AT_ONCE;

  /** Why the batch's runs have a version, the surest first. */
  private enum Origin {
    BOUND,
    /** Some run got it while it was in no later batch. */
    OWN,
    EARLIER_BATCH,
    LATER_BATCH
  }

  /**
   * @param sharers unless it is the batch's own, all the batches of the runs that have it
   */
  private record Found(String stored, int runs, Origin origin, Set<String> sharers) {
    boolean isOwn() {
      return origin == Origin.BOUND || origin == Origin.OWN;
    }
  }

  /** The most asked first. One that may well be this batch's is included, lest it be overlooked. */
  public List<String> all(String batch) throws Unavailable {
    return find(batch, runsBySuite(batch)).stream()
        .sorted(Comparator.comparingInt(found -> -found.runs()))
        .map(Found::stored)
        .toList();
  }

  /**
   * Those of them that a bare name may mean. If older manifests have lost the timing, one that
   * another batch has bound is the least likely.
   */
  public List<String> likeliest(String batch, String suite) throws Unavailable {
    var all = new ArrayList<String>();
    var unclaimed = new ArrayList<String>();
    for (Found found : find(batch, runsBySuite(batch))) {
      if (SuiteVersion.ofStoredName(found.stored()).suite().equals(suite)) {
        all.add(found.stored());
        if (!isBoundElsewhere(found)) {
          unclaimed.add(found.stored());
        }
      }
    }
    return unclaimed.isEmpty() ? all : unclaimed;
  }

  /**
   * The versions of one suite by which the batch counts as a night, the surest first. One that may
   * well be a later batch's is left out, lest that batch's new failures seem old.
   */
  List<String> ofNight(String batch, List<String> preferredFirst) throws Unavailable {
    Map<String, List<String>> runs = runsBySuite(batch);
    if (preferredFirst.stream().noneMatch(runs::containsKey)) {
      return List.of();
    }
    return find(batch, runs).stream()
        .filter(it -> it.origin() != Origin.LATER_BATCH && preferredFirst.contains(it.stored()))
        .sorted(
            Comparator.comparing(Found::origin)
                .thenComparingInt(it -> preferredFirst.indexOf(it.stored())))
        .map(Found::stored)
        .toList();
  }

  /**
   * Those of these versions that were asked of the batch by name, each with the transaction that
   * did it.
   */
  Map<String, Long> bound(String batch, Collection<String> stored) throws Unavailable {
    List<String> names =
        stored.stream()
            .map(SuiteVersion::ofStoredName)
            .flatMap(version -> Stream.of(version.suite(), version.exactName()))
            .distinct()
            .toList();
    Map<String, Long> bound = catalog.bindings().boundSince(batch, names);
    bound.keySet().retainAll(Set.copyOf(stored));
    return bound;
  }

  /**
   * Comes before these runs are asked a version for the batch, or for their last if that is null.
   * The earlier batches of those that lack it note that, since this batch may be deleted. A rebuild
   * loses whether a binding came before a run's next batch. So one that has bound the version also
   * notes that not all of its runs' checks are its own.
   */
  public void beforeAsking(List<String> runs, String stored, String batch) throws Unavailable {
    var earlier = new TreeSet<String>();
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      var lacking = new HashMap<CheckId, RunEntry>();
      for (RunEntry run : catalog.runs().readAll(some)) {
        if (run.exists() && !run.record().batches().stream().allMatch(it -> it.equals(batch))) {
          lacking.put(new CheckId(run.name(), stored), run);
        }
      }
      catalog.checks().readAll(List.copyOf(lacking.keySet())).stream()
          .flatMap(Optional::stream)
          .forEach(check -> lacking.remove(check.id()));
      earlier.addAll(earlierThan(batch, lacking.values()));
    }
    for (String other : earlier) {
      noteAskedByLater(other, stored);
    }
  }

  /** Follows a call that has asked these runs a version for the whole batch. */
  public void afterAsking(List<String> runs, String stored, String batch) throws Unavailable {
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      for (int failures = 0; !noteAsked(some, stored, batch); failures++) {
        if (failures == Catalog.ATTEMPTS) {
          throw Catalog.contended(batch);
        }
      }
    }
  }

  private boolean noteAsked(List<String> runs, String stored, String batch) throws Unavailable {
    var changes = new ArrayList<RunTransaction>();
    for (RunEntry run : catalog.runs().readAll(runs)) {
      if (run.exists() && CheckTiming.isShared(run.record())) {
        changes.add(catalog.change(run).askedBy(batch, stored));
      }
    }
    return RunTransaction.commitTogether(changes);
  }

  private void noteAskedByLater(String batch, String stored) throws Unavailable {
    catalog.bindings().noteAskedByLater(batch, stored);
    if (!bound(batch, List.of(stored)).isEmpty()) {
      catalog.bindings().noteAskedInPart(batch, stored);
    }
  }

  /** Those that the runs joined before it, or joined afterwards coming from a later batch. */
  private Set<String> earlierThan(String batch, Collection<RunEntry> runs) throws Unavailable {
    var earlier = new HashSet<String>();
    var afterwards = new TreeMap<String, List<RunEntry>>();
    for (RunEntry run : runs) {
      List<String> batches = run.record().batches();
      int place = batch == null ? batches.size() - 1 : batches.indexOf(batch);
      for (int i = 0; i < batches.size(); i++) {
        if (place < 0 || i < place) {
          earlier.add(batches.get(i));
        } else if (!batches.get(i).equals(batch)) {
          afterwards.computeIfAbsent(batches.get(i), _ -> new ArrayList<>()).add(run);
        }
      }
    }
    for (var other : afterwards.entrySet()) {
      if (!CheckTiming.fromLaterBatches(catalog, other.getKey(), other.getValue()).isEmpty()) {
        earlier.add(other.getKey());
      }
    }
    return earlier;
  }

  /**
   * Comes before a stored run joins the batch, which is to ask it that version, or none if that is
   * null. The other checks that it brings from a later batch are not this one's.
   */
  public void beforeJoining(String name, String batch, String stored) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    if (run.exists()
        && !run.record().batches().contains(batch)
        && !CheckTiming.fromLaterBatches(catalog, batch, List.of(run)).isEmpty()) {
      for (String other : new TreeSet<>(catalog.checks().suitesOf(name))) {
        if (!other.equals(stored)) {
          noteAskedByLater(batch, other);
        }
      }
    }
  }

  private Map<String, List<String>> runsBySuite(String batch) throws Unavailable {
    return catalog.checks().runsBySuite(catalog.batches().runs(batch));
  }

  private List<Found> find(String batch, Map<String, List<String>> runsBySuite) throws Unavailable {
    Set<String> bound = bound(batch, runsBySuite.keySet()).keySet();
    var all = new ArrayList<Found>();
    for (var suite : runsBySuite.entrySet()) {
      all.add(
          bound.contains(suite.getKey())
              ? new Found(suite.getKey(), suite.getValue().size(), Origin.BOUND, Set.of())
              : byTiming(batch, suite.getKey(), suite.getValue()));
    }
    var kept = new ArrayList<Found>();
    for (Found found : all) {
      if (found.isOwn()
          || !hasOwnVersion(all, found) && (bound.isEmpty() || !isBoundElsewhere(found))) {
        kept.add(found);
      }
    }
    return kept;
  }

  private Found byTiming(String batch, String stored, List<String> runs) throws Unavailable {
    Origin origin = Origin.LATER_BATCH;
    var sharers = new HashSet<String>();
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      List<CheckTiming> shared = CheckTiming.ofShared(catalog, batch, stored, some);
      if (shared.stream().filter(it -> it.isEarlier() || it.isLater()).count() < some.size()) {
        return new Found(stored, runs.size(), Origin.OWN, Set.of());
      }
      origin = shared.stream().anyMatch(CheckTiming::isEarlier) ? Origin.EARLIER_BATCH : origin;
      shared.forEach(timing -> sharers.addAll(timing.batches()));
    }
    return new Found(stored, runs.size(), origin, sharers);
  }

  private static boolean hasOwnVersion(List<Found> all, Found other) {
    String suite = SuiteVersion.ofStoredName(other.stored()).suite();
    return all.stream()
        .anyMatch(it -> it.isOwn() && SuiteVersion.ofStoredName(it.stored()).suite().equals(suite));
  }

  private boolean isBoundElsewhere(Found found) throws Unavailable {
    for (String other : found.sharers()) {
      if (!bound(other, List.of(found.stored())).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
