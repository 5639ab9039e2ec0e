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

  /** The last of the keys that count from 1 under the prefix, or 0. Takes about 2 log N gets. */
  long last(String prefix) throws IOException {
    long present = 0;
    long absent = 1;
    while (exists(BucketKeys.numbered(prefix, absent))) {
      present = absent;
      absent *= 2;
    }
    while (absent - present > 1) {
      long middle = (present + absent) / 2;
      if (exists(BucketKeys.numbered(prefix, middle))) {
        present = middle;
      } else {
        absent = middle;
      }
    }
    return present;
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
        if (next.isEmpty() || !next.get().previous().equals(reached)) {
          break;
        }
        if (last != null) {
          visitor.visit(last);
        }
        last = next.get();
      }
    }
    return Optional.ofNullable(last);
  }
}
