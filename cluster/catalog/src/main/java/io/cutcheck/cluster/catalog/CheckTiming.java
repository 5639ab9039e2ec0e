package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * When a run got a check, beside when it joined a batch. A check belongs to its run, so for a run
 * that several batches share, this is the only sign of whose it is that nodes of every version
 * leave. The times are the numbers of the catalog's transactions, so no clock matters, but after a
 * rebuild they are all the same.
 *
 * @param batches all that the run is in
 * @param rebuilt whether it joined the batch before this one at the same time
 * @param nextJoinedAt when it joined the batch after this one, or the largest value
 */
public record CheckTiming(
    String run,
    List<String> batches,
    long askedAt,
    boolean rebuilt,
    long joinedAt,
    long nextJoinedAt) {
  /** Whether the run had the check before it joined the batch, or may have had it. */
  public boolean isEarlier() {
    return askedAt < joinedAt || rebuilt && askedAt == joinedAt && !isLater();
  }

  /** Whether the run got the check only when it was in a later batch too. */
  public boolean isLater() {
    return askedAt >= nextJoinedAt;
  }

  /** Of those of these runs that are in another batch too, or have been. */
  public static List<CheckTiming> ofShared(
      Catalog catalog, String batch, String suite, List<String> runs) throws Unavailable {
    List<RunEntry> shared =
        catalog.runs().readAll(runs).stream().filter(run -> isShared(run, batch)).toList();
    var paths = new ArrayList<String>();
    for (RunEntry run : shared) {
      List<String> batches = run.record().batches();
      paths.add(CatalogPaths.check(new CheckId(run.name(), suite)));
      for (int step = -1; step <= 1; step++) {
        int place = Math.clamp(batches.indexOf(batch) + step, 0, batches.size() - 1);
        paths.add(CatalogPaths.member(batches.get(place), run.name()));
      }
    }
    List<Long> times =
        catalog.znodes().readAll(paths).stream().map(CheckTiming::createdAt).toList();
    var timings = new ArrayList<CheckTiming>();
    for (int i = 0; i < shared.size(); i++) {
      List<String> batches = shared.get(i).record().batches();
      List<Long> at = times.subList(4 * i, 4 * i + 4);
      boolean rebuilt = !batches.getFirst().equals(batch) && at.get(1).equals(at.get(2));
      long next = batches.getLast().equals(batch) ? Long.MAX_VALUE : at.get(3);
      timings.add(
          new CheckTiming(shared.get(i).name(), batches, at.get(0), rebuilt, at.get(2), next));
    }
    return timings;
  }

  private static boolean isShared(RunEntry run, String batch) {
    return run.exists()
        && run.record().batches().contains(batch)
        && run.record().batches().size() + run.record().annotations().leftBatches().size() > 1;
  }

  private static long createdAt(Optional<Znode> znode) {
    return znode.map(Znode::created).orElse(Long.MAX_VALUE);
  }
}
