package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckpointIndex.Listed;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Bounds the room that checkpoints take on the disks. Those of jobs that have ended are a cache,
 * and the oldest make way. Those of open jobs stay, since a search that lost them again and again
 * would never end. One that finds no room goes on without.
 *
 * <p>Ad-hoc queries and suites have a space each, so that a reader can't take that of the night.
 */
final class CheckpointSpace {
  /** In each space. Every save lists them all. */
  private static final int MOST_CHECKPOINTS = 1024;

  /** Holds one of the largest, however little the ad-hoc queries are given. */
  private static final long LEAST_BYTES_FOR_SUITES = 40 << 20;

  /** Each space is at most one part in so many of what this disk would have free without it. */
  private static final int DISK_DIVISOR = 8;

  /** Where a new checkpoint goes in the index, and the entries that it replaces there. */
  record Place(Listed entry, List<Listed> replaced) {}

  private record Usage(int count, long bytes, long limit) {}

  private final Catalog catalog;
  private final RunStore store;
  private final LongSupplier spaceBytes;

  CheckpointSpace(Catalog catalog, RunStore store, LongSupplier spaceBytes) {
    this.catalog = catalog;
    this.store = store;
    this.spaceBytes = spaceBytes;
  }

  /**
   * Drops others until there is room for this checkpoint.
   *
   * @throws Unavailable if there is no room for it
   */
  Place makeRoom(CheckId checkpoint, CheckId job, long bytes) throws Unavailable {
    List<Listed> all = catalog.checkpoints().oldestFirst();
    List<Listed> replaced =
        all.stream().filter(entry -> entry.checkpoint().equals(checkpoint)).toList();
    Usage usage = shrink(all, job.isAdHoc(), replaced, bytes);
    if (usage.bytes() + bytes > usage.limit() || usage.count() >= MOST_CHECKPOINTS) {
      throw new Unavailable(
          "%d checkpoints have %d of the %d bytes that --query-space and this disk allow, and it needs %d"
              .formatted(usage.count(), usage.bytes(), usage.limit(), bytes));
    }
    long serial = all.isEmpty() ? 0 : all.getLast().serial() + 1;
    return new Place(new Listed(checkpoint, job, bytes, serial), replaced);
  }

  /**
   * Lists those of a run's checkpoints that are not, as the oldest, and drops what is then too
   * much. They don't say whose they are, so this waits until all the run's jobs have ended.
   *
   * @return false if some are left for another time
   */
  boolean countUnlisted(String name) throws Unavailable {
    if (unlisted(name).isEmpty()) {
      return true;
    }
    List<CheckEntry> records = catalog.checks().of(name);
    if (records.stream().anyMatch(check -> !check.record().finished())) {
      return false;
    }
    // Ad-hoc queries sort first. If there is one, theirs is the space, so the night's stays free.
    CheckId job =
        records.stream()
            .map(CheckEntry::id)
            .filter(id -> id.isAdHoc() || id.isSuite())
            .findFirst()
            .orElse(CheckId.adHoc(name, "unknown"));
    List<CheckId> unlisted = unlisted(name);
    boolean all = true;
    for (CheckEntry found : records) {
      if (unlisted.contains(found.id())) {
        RunEntry run = catalog.runs().read(name);
        var entry = new Listed(found.id(), job, found.record().file().bytes(), -1);
        // The update fails if the checkpoint was saved or listed since it was read.
        all &=
            run.exists() && catalog.change(run).update(found, found.record()).list(entry).commit();
        shrink(catalog.checkpoints().oldestFirst(), job.isAdHoc(), List.of(), 0);
      }
    }
    return all;
  }

  private List<CheckId> unlisted(String run) throws Unavailable {
    var ids = new ArrayList<>(catalog.checks().checkpointsOf(run));
    if (!ids.isEmpty()) {
      catalog.checkpoints().oldestFirst().forEach(entry -> ids.remove(entry.checkpoint()));
    }
    return ids;
  }

  /** Drops what may go from one space, until so many more bytes fit in. */
  private Usage shrink(List<Listed> all, boolean adHoc, List<Listed> replaced, long bytes)
      throws Unavailable {
    List<Listed> others =
        all.stream()
            .filter(entry -> entry.job().isAdHoc() == adHoc && !replaced.contains(entry))
            .toList();
    long used = bytesOf(others);
    long limit =
        Math.min(
            Math.max(spaceBytes.getAsLong(), adHoc ? 0 : LEAST_BYTES_FOR_SUITES),
            (store.scratch().freeBytes() + used + bytesOf(replaced)) / DISK_DIVISOR);
    // What could never fit drives out only what is beyond the limit.
    long room = bytes <= limit ? limit - bytes : limit;
    int count = others.size();
    for (Listed entry : others) {
      if ((used > room || count >= MOST_CHECKPOINTS) && dropIfEnded(entry)) {
        used -= entry.bytes();
        count--;
      }
    }
    return new Usage(count, used, limit);
  }

  private boolean dropIfEnded(Listed entry) throws Unavailable {
    if (read(entry.job()).filter(job -> !job.record().finished()).isPresent()) {
      return false;
    }
    RunEntry run = catalog.runs().read(entry.job().run());
    Optional<CheckEntry> record = read(entry.checkpoint());
    RunTransaction change = catalog.change(run).unlist(entry);
    record.ifPresent(checkpoint -> change.forgetFile(checkpoint, null));
    boolean dropped = change.commit();
    if (dropped && run.exists()) {
      store.collectGarbage(run);
    }
    // Another node may have dropped it first.
    return dropped || !catalog.checkpoints().oldestFirst().contains(entry);
  }

  private Optional<CheckEntry> read(CheckId id) throws Unavailable {
    return catalog.checks().read(id);
  }

  private static long bytesOf(List<Listed> entries) {
    return entries.stream().mapToLong(Listed::bytes).sum();
  }
}
