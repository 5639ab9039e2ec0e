package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import java.io.IOException;
import java.util.Optional;

/** Reads the archive's small objects from a bucket, by gets alone. */
record BucketLog(Bucket bucket, BackgroundTasks tasks) {
  Optional<byte[]> bytes(String key) throws IOException {
    return bucket.get(key, in -> in.readNBytes(LogBlock.MOST_BYTES + 1));
  }

  boolean exists(String key) throws IOException {
    return bytes(key).isPresent();
  }

  /** Empty if it is missing or damaged. */
  Optional<LogBlock> block(long generation, long position) throws IOException {
    return bytes(BucketKeys.block(generation, position)).flatMap(LogBlock::ifSound);
  }

  /** The number of the last generation, or 0. One lost object does not mislead it. */
  long lastGeneration() throws IOException {
    return last(n -> exists(BucketKeys.generation(n)) || exists(BucketKeys.pointer(n, 1)));
  }

  /** The number of the generation's last pointer, or 0. One lost object does not mislead it. */
  long lastPointer(long generation) throws IOException {
    return last(
        n ->
            exists(BucketKeys.pointer(generation, n))
                || exists(BucketKeys.pointer(generation, n + 1)));
  }

  private interface Probe {
    boolean isTaken(long number) throws IOException;
  }

  /** Doubles and then halves, in about 2 log N probes. */
  private static long last(Probe probe) throws IOException {
    long taken = 0;
    long free = 1;
    while (probe.isTaken(free)) {
      taken = free;
      free *= 2;
    }
    while (free - taken > 1) {
      long middle = (taken + free) / 2;
      if (probe.isTaken(middle)) {
        taken = middle;
      } else {
        free = middle;
      }
    }
    return taken;
  }

  /**
   * Follows the hashes from a block, up to a position or a break.
   *
   * @return the last block reached. The visitor is given all before it, each once its successor has
   *     shown that it was confirmed
   */
  Optional<LogBlock> walk(
      long generation, BlockId after, long upTo, LogArchive.BlockVisitor visitor)
      throws IOException, InterruptedException {
    LogBlock last = null;
    try (var ahead = new Prefetcher<Optional<LogBlock>>(tasks)) {
      long asked = after.position();
      for (BlockId reached = after; reached.position() < upTo; reached = last.id()) {
        while (ahead.hasRoom() && asked < upTo) {
          long position = ++asked;
          ahead.start(() -> block(generation, position));
        }
        Optional<LogBlock> next = ahead.take();
        if (next.isEmpty()) {
          break;
        }
        if (!next.get().previous().equals(reached)) {
          Optional<LogBlock> displaced = displacedBy(last, next.get().previous());
          if (displaced.isEmpty()) {
            break;
          }
          last = displaced.get();
        }
        if (last != null) {
          visitor.visit(last);
        }
        last = next.get();
      }
    }
    return Optional.ofNullable(last);
  }

  /** The spare copy of the block whose slot a late put has given to another, which may be null. */
  private Optional<LogBlock> displacedBy(LogBlock other, BlockId wanted) throws IOException {
    return other == null
        ? Optional.empty()
        : bytes(BucketKeys.spare(wanted))
            .flatMap(LogBlock::ifSound)
            .filter(
                block -> block.id().equals(wanted) && block.previous().equals(other.previous()));
  }
}
