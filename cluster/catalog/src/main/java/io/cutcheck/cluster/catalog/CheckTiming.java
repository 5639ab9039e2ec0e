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
 * @param nextJoinedAt when it joined the batch after this one, or the largest value
 */
public record CheckTiming(
    String run, List<String> batches, long askedAt, long joinedAt, long nextJoinedAt) {
  /** Whether the run had the check before it joined the batch. */
  public boolean isEarlier() {
    return askedAt < joinedAt;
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
      paths.add(CatalogPaths.member(batch, run.name()));
      String next = batches.get(Math.min(batches.indexOf(batch) + 1, batches.size() - 1));
      paths.add(CatalogPaths.member(next, run.name()));
    }
    List<Long> times =
        catalog.znodes().readAll(paths).stream().map(CheckTiming::createdAt).toList();
    var timings = new ArrayList<CheckTiming>();
    for (int i = 0; i < shared.size(); i++) {
      List<String> batches = shared.get(i).record().batches();
      long next = batches.getLast().equals(batch) ? Long.MAX_VALUE : times.get(3 * i + 2);
      timings.add(
          new CheckTiming(
              shared.get(i).name(), batches, times.get(3 * i), times.get(3 * i + 1), next));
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
