package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.Checkpoints.Checkpoint;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the room that checkpoints take. Those of jobs that have ended are a cache, and the oldest
 * make way. Those of open jobs stay, since a search that lost them again and again would never end.
 * One that finds no room goes on without.
 *
 * <p>Ad-hoc queries and suites have a space each, so that a reader can't take that of the night.
 *
 * @param spaceBytes for the checkpoints of all ad-hoc queries, and as much for those of suites
 * @param freeBytes on the writer's disk
 */
public record CheckpointSpace(long spaceBytes, long freeBytes) {
  /** In each space. Every save goes through them all. */
  private static final int MOST_CHECKPOINTS = 1024;

  /** Holds one of the largest, however little the ad-hoc queries are given. */
  private static final long LEAST_BYTES_FOR_SUITES = 40 << 20;

  /** Each space is at most one part in so many of what the disk would have free without it. */
  private static final int DISK_DIVISOR = 8;

  /**
   * Those that must go for the job to save so many bytes under the key.
   *
   * @throws Refusal if that would not make room
   */
  public List<Checkpoint> toDrop(Rows rows, CheckId job, String key, long bytes) {
    List<Checkpoint> all = Checkpoints.oldestFirst(rows, job.isAdHoc()).toList();
    List<Checkpoint> others =
        all.stream()
            .filter(it -> it.job().runId() != job.runId() || !it.key().equals(key))
            .toList();
    long limit =
        Math.min(
            Math.max(spaceBytes, job.isAdHoc() ? 0 : LEAST_BYTES_FOR_SUITES),
            freeBytes / DISK_DIVISOR + bytesOf(all) / DISK_DIVISOR);
    long used = bytesOf(others);
    int count = others.size();
    var dropped = new ArrayList<Checkpoint>();
    for (Checkpoint other : others) {
      if ((used + bytes > limit || count >= MOST_CHECKPOINTS) && hasEnded(rows, other.job())) {
        dropped.add(other);
        used -= other.file().blob().bytes();
        count--;
      }
    }
    if (used + bytes > limit || count >= MOST_CHECKPOINTS) {
      throw Refusal.busy(
          "%d checkpoints have %d of the %d bytes that --query-space and this disk allow, and it needs %d"
              .formatted(count, used, limit, bytes));
    }
    return dropped;
  }

  private static boolean hasEnded(Rows rows, CheckId job) {
    return CheckTable.get(rows, job).filter(CheckRow::hasJob).isEmpty();
  }

  private static long bytesOf(List<Checkpoint> some) {
    return some.stream().mapToLong(it -> it.file().blob().bytes()).sum();
  }
}
