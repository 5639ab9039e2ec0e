package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the archive in a bucket round and round, a little at a time. There is no other copy of a
 * lost object, but while the keepers have the rows, two new snapshots put it behind them.
 */
final class BucketScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(BucketScrubber.class);
  private static final Duration BETWEEN_STEPS = Duration.ofSeconds(50);
  private static final int BLOCKS_A_STEP = 64;

  /** Snapshots are read again once this many of their bytes a second have passed. */
  private static final long SNAPSHOT_BYTES_A_SECOND = 20_000;

  private final BucketLog log;
  private final BucketSnapshots snapshots;
  private final Clock clock;
  private volatile BlockId reached;
  private volatile long steppedAtNanos;
  private volatile long snapshotsReadAtNanos;

  /** A snapshot must be at this position or later, to need nothing that is known to be lost. */
  private volatile long hole;

  BucketScrubber(BucketLog log, BucketSnapshots snapshots) {
    this.log = log;
    this.snapshots = snapshots;
    clock = log.tasks().clock();
    steppedAtNanos = clock.nanoTime();
    snapshotsReadAtNanos = steppedAtNanos;
  }

  boolean hasFoundAHole(LogBlock confirmed) {
    return hole > confirmed.base().position();
  }

  void stepIfDue(LogBlock confirmed) throws IOException, InterruptedException {
    if (clock.hasElapsed(BETWEEN_STEPS, steppedAtNanos) && !hasFoundAHole(confirmed)) {
      steppedAtNanos = clock.nanoTime();
      readBlocks(confirmed);
      readSnapshots(confirmed);
    }
  }

  private void readBlocks(LogBlock confirmed) throws IOException, InterruptedException {
    BlockId base = confirmed.base();
    BlockId after =
        Optional.ofNullable(reached)
            .filter(id -> id.position() > base.position() && id.position() < confirmed.position())
            .orElse(base);
    long upTo = Math.min(confirmed.position(), after.position() + BLOCKS_A_STEP);
    long generation = BucketWriter.generationOf(confirmed).number();
    BlockId end = log.walk(generation, after, upTo, _ -> {}).map(LogBlock::id).orElse(after);
    reached = end.position() < upTo ? null : end;
    if (end.position() < upTo) {
      found(end.position() + 1, BucketKeys.block(generation, end.position() + 1));
    }
  }

  private void readSnapshots(LogBlock confirmed) throws IOException {
    long bytes = confirmed.snapshots().stream().mapToLong(named -> named.file().bytes()).sum();
    if (clock.hasElapsed(
        Duration.ofSeconds(bytes / SNAPSHOT_BYTES_A_SECOND), snapshotsReadAtNanos)) {
      snapshotsReadAtNanos = clock.nanoTime();
      for (Snapshot snapshot : confirmed.snapshots()) {
        if (!snapshots.copyIfSound(snapshot, OutputStream::nullOutputStream)) {
          found(snapshot.at().position() + 1, BucketKeys.rows(snapshot));
        }
      }
    }
  }

  private void found(long position, String key) {
    LOG.warn("{}/{} is lost or damaged; new snapshots replace it", log.bucket().location(), key);
    hole = Math.max(hole, position);
  }
}
