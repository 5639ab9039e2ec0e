package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * When a run got a check, beside when it joined a batch. A check belongs to its run, so for a run
 * that several batches share, this is the only sign of whose it is that nodes of every version
 * leave. The times are the numbers of the catalog's transactions, so no clock matters, but after a
 * rebuild they are all the same. So a manifest lists the suites that the run had when it joined
 * each batch, and a rebuild puts that list into the run's entry in the batch.
 *
 * <p>Once the run has left a batch, the times no longer tell who has asked. Then a check is in
 * doubt unless this batch surely {@linkplain Joining#owns owns} it.
 *
 * @param batches all that the run is in
 * @param isEarlier whether the run had the check before it joined the batch, or may have had it
 * @param isLater whether it got the check only when it was in a later batch too, or may have. A
 *     batch is also later if it began later, though the run joined it first
 * @param nextJoinedAt when it joined the batch after this one, or the largest value
 * @param isOwn whether it is surely not just a later batch's, whoever has asked first
 * @param isInDoubt whether a later batch, perhaps a deleted one, may have asked it and this one
 *     not, whatever this one has bound
 * @param isInLaterBatch whether one of its other batches began no earlier than this one
 */
public record CheckTiming(
    String run,
    List<String> batches,
    boolean isEarlier,
    boolean isLater,
    long joinedAt,
    long nextJoinedAt,
    boolean isOwn,
    boolean isInDoubt,
    boolean isInLaterBatch) {
  /** When some runs' batches began, beside one of them. One that does not exist yet is the last. */
  private record Starts(String batch, Map<String, Instant> all) {
    static Starts read(Catalog catalog, String batch, List<RunEntry> runs) throws Unavailable {
      var names = new TreeSet<>(Set.of(batch));
      runs.forEach(run -> names.addAll(run.record().batches()));
      return new Starts(
          batch, names.size() > 1 ? catalog.batches().order(List.copyOf(names)) : Map.of());
    }

    /** The first batch that the run joined before this one, though it began later. */
    Optional<String> cameFrom(RunEntry run) {
      return run.record().batches().stream()
          .takeWhile(it -> !it.equals(batch))
          .filter(it -> compare(it) > 0)
          .findFirst();
    }

    boolean isInLaterBatch(RunEntry run) {
      return run.record().batches().stream().anyMatch(it -> !it.equals(batch) && compare(it) >= 0);
    }

    private int compare(String other) {
      return all.getOrDefault(other, Instant.MIN).compareTo(all.getOrDefault(batch, Instant.MAX));
    }
  }

  /** Of those of these runs that are in another batch too, or have been. */
  public static List<CheckTiming> ofShared(
      Catalog catalog, String batch, String suite, List<String> runs) throws Unavailable {
    List<RunEntry> shared =
        catalog.runs().readAll(runs).stream()
            .filter(run -> run.exists() && run.record().batches().contains(batch))
            .filter(run -> isShared(run.record()))
            .toList();
    if (shared.isEmpty()) {
      return List.of();
    }
    Starts starts = Starts.read(catalog, batch, shared);
    var paths = new ArrayList<String>();
    for (RunEntry run : shared) {
      List<String> batches = run.record().batches();
      paths.add(CatalogPaths.check(new CheckId(run.name(), suite)));
      for (int step = -1; step <= 1; step++) {
        int place = Math.clamp(batches.indexOf(batch) + step, 0, batches.size() - 1);
        paths.add(CatalogPaths.member(batches.get(place), run.name()));
      }
      paths.add(CatalogPaths.member(starts.cameFrom(run).orElse(batch), run.name()));
    }
    var found = catalog.znodes().readAll(paths).iterator();
    SuiteBindingTable bindings = catalog.bindings();
    long byLater = bindings.askedByLaterSince(batch, suite);
    boolean isBound = bindings.isBound(batch, suite);
    long ofAllAt = bindings.askedOfAllAt(batch, suite);
    Optional<Znode> begun = catalog.znodes().read(CatalogPaths.batch(batch));
    var timings = new ArrayList<CheckTiming>();
    for (RunEntry run : shared) {
      List<String> batches = run.record().batches();
      long askedAt = createdAt(found.next());
      Joining previous = Joining.of(found.next());
      Joining own = Joining.of(found.next());
      Joining following = Joining.of(found.next());
      Joining source = Joining.of(found.next());
      Joining next = batches.getLast().equals(batch) ? Joining.NONE : following;
      if (hasLeftABatch(run) && byLater < askedAt && !own.follows(suite, askedAt)) {
        // A deleted batch may have come between.
        next = new Joining(Math.min(next.at(), byLater), List.of());
      }
      boolean isLater = !next.follows(suite, askedAt);
      boolean unordered = !batches.getFirst().equals(batch) && own.isUnorderedBeside(previous);
      boolean isEarlier =
          own.follows(suite, askedAt) || unordered && askedAt == own.at() && !isLater;
      Optional<String> cameFrom = starts.cameFrom(run);
      boolean isInLaterBatch = starts.isInLaterBatch(run);
      // Unless it had the check from an older batch already.
      boolean isBrought =
          cameFrom
              .filter(it -> it.equals(batches.getFirst()) || !source.follows(suite, askedAt))
              .isPresent();
      boolean isOwn = own.owns(suite, askedAt, begun);
      // A binding shows nothing, since the upload of any other run may have made it.
      boolean mayBeOthers = isBrought || isLater && isInLaterBatch || hasLeftABatch(run);
      boolean isInDoubt =
          (mayBeOthers && !isOwn || hasLeftABatch(run) && !isBound) && ofAllAt < own.at();
      boolean isBorrowed = cameFrom.isPresent() && !isLater;
      timings.add(
          new CheckTiming(
              run.name(),
              batches,
              isEarlier && !isBorrowed,
              isLater || isBorrowed,
              own.at(),
              isBorrowed ? own.at() : next.at(),
              isOwn,
              isInDoubt,
              isInLaterBatch));
    }
    return timings;
  }

  /**
   * Those of these runs that have come, or are about to, from a batch that began after this one.
   */
  public static Set<String> fromLaterBatches(Catalog catalog, String batch, List<RunEntry> runs)
      throws Unavailable {
    Starts starts = Starts.read(catalog, batch, runs);
    return runs.stream()
        .filter(run -> starts.cameFrom(run).isPresent())
        .map(RunEntry::name)
        .collect(Collectors.toSet());
  }

  /** What {@link RunManifest#askedBefore} is to say of the run. */
  static SortedMap<String, List<String>> askedBefore(Catalog catalog, RunEntry run)
      throws Unavailable {
    if (!isShared(run.record())) {
      return null;
    }
    List<String> batches = run.record().batches();
    List<String> entries = batches.stream().map(it -> CatalogPaths.member(it, run.name())).toList();
    List<Joining> joinings = catalog.znodes().readAll(entries).stream().map(Joining::of).toList();
    // These are listed last, so that none is missing which came before one of those.
    var askedAt = new TreeMap<String, Long>();
    List<String> suites = catalog.checks().suitesOf(run.name());
    List<String> checks =
        suites.stream().map(it -> CatalogPaths.check(new CheckId(run.name(), it))).toList();
    var found = catalog.znodes().readAll(checks).iterator();
    suites.forEach(suite -> askedAt.put(suite, createdAt(found.next())));
    List<Optional<Znode>> begun =
        catalog.znodes().readAll(batches.stream().map(CatalogPaths::batch).toList());
    var lists = new TreeMap<String, List<String>>();
    for (int i = 0; i < batches.size(); i++) {
      Joining joining = joinings.get(i);
      List<String> before =
          askedAt.keySet().stream().filter(it -> joining.follows(it, askedAt.get(it))).toList();
      if (joining.at() != Long.MAX_VALUE
          && joinings.stream().filter(joining::isUnorderedBeside).count() <= 1
          && CatalogJson.toBytes(before).length <= Joining.MOST_BYTES) {
        Optional<Znode> batch = begun.get(i);
        List<String> own =
            askedAt.keySet().stream()
                .filter(it -> joining.owns(it, askedAt.get(it), batch))
                .toList();
        lists.put(batches.get(i), Joining.owning(before, own));
      }
    }
    return lists;
  }

  private static boolean hasLeftABatch(RunEntry run) {
    return !run.record().annotations().leftBatches().isEmpty();
  }

  /** Whether the run is in several batches, or has been. */
  public static boolean isShared(RunRecord record) {
    return record.batches().size() + record.annotations().leftBatches().size() > 1;
  }

  private static long createdAt(Optional<Znode> znode) {
    return znode.map(Znode::created).orElse(Long.MAX_VALUE);
  }
}
