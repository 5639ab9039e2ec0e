package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Generation;
import io.cutcheck.cluster.archive.BucketKeys.Slot;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the longest chain in a bucket. Gets find it. A listing only raises doubts, about objects
 * that lie beyond its end. If a get denies such an object, nothing tells which of the two is right.
 */
final class BucketSurvey {
  /** Four of a living cluster's ticks. */
  static final Duration SILENCE = Duration.ofSeconds(20);

  private final BucketLog log;
  private final BucketSnapshots snapshots;

  BucketSurvey(BucketLog log, BucketSnapshots snapshots) {
    this.log = log;
    this.snapshots = snapshots;
  }

  LongestChain run(OptionalLong cluster) throws IOException, InterruptedException {
    long generation = lastBegun();
    LongestChain chain = walk(generation);
    Optional<Slot> stray = beyond(generation, chain.highest());
    if (generation > 0) {
      log.tasks().clock().sleep(SILENCE);
      requireUnchanged(chain);
      if (lastBegun() != generation || !beyond(generation, chain.highest()).equals(stray)) {
        throw stillWritten();
      }
    }
    var doubts = new ArrayList<>(chain.doubts());
    stray.ifPresent(
        slot ->
            doubts.add(
                "the bucket lists %s, but denies it, or has lost or damaged an object before it"
                    .formatted(BucketKeys.block(slot.generation(), slot.position()))));
    if (cluster.isPresent()
        && chain.last().filter(last -> last.id().cluster() != cluster.getAsLong()).isPresent()) {
      doubts.add(log.bucket().location() + " holds the catalog of another cluster");
    }
    long highest = Math.max(chain.highest(), stray.map(Slot::position).orElse(0L));
    return new LongestChain(
        chain.snapshot(), chain.last(), highest, List.copyOf(doubts), Map.of(), Set.of());
  }

  /** The pointers are read last, since a block may be missing only because it was trimmed. */
  void requireUnchanged(LongestChain chain) throws IOException {
    if (chain.last().isPresent()) {
      LogBlock last = chain.last().get();
      Generation generation = BucketWriter.generationOf(last);
      Optional<LogBlock> next = log.block(generation.number(), last.position() + 1);
      String pointer = BucketKeys.pointer(generation.number(), generation.pointers() + 1);
      if (next.filter(block -> block.previous().equals(last.id())).isPresent()
          || chain.doubts().isEmpty() && (next.isPresent() || log.exists(pointer))
          || lastBegun() != generation.number()) {
        throw stillWritten();
      }
    }
  }

  private Diverged stillWritten() {
    return new Diverged(
        Diverged.Kind.STILL_WRITTEN, "a cluster is still writing to " + log.bucket().location());
  }

  /** A rebuild that was cut short leaves a generation with no pointer, which confirmed nothing. */
  private long lastBegun() throws IOException {
    long generation = log.lastGeneration();
    while (generation > 0 && log.lastPointer(generation) == 0) {
      generation--;
    }
    return generation;
  }

  private LongestChain walk(long generation) throws IOException, InterruptedException {
    long pointers = generation == 0 ? 0 : log.lastPointer(generation);
    Optional<Snapshot> left = Optional.empty();
    for (long number = pointers; number > Math.max(0, pointers - 2); number--) {
      Optional<SnapshotPointer> pointer =
          log.bytes(BucketKeys.pointer(generation, number)).flatMap(SnapshotPointer::decode);
      if (pointer.isEmpty()) {
        continue;
      }
      Optional<Snapshot> start = firstSound(pointer.get().snapshots());
      left = left.isPresent() ? left : start;
      BlockId after = start.map(Snapshot::at).orElse(BlockId.origin(pointer.get().cluster()));
      Optional<LogBlock> last = log.walk(generation, after, Long.MAX_VALUE, _ -> {});
      if (last.isPresent() && (start.isPresent() || startsEmpty(generation))) {
        long end = last.get().position();
        boolean broken =
            BucketWriter.generationOf(last.get()).pointers() < pointers
                || isBreak(generation, last.get());
        List<String> doubts = broken ? List.of("the log breaks after " + last.get()) : List.of();
        return new LongestChain(start, last, end, doubts, Map.of(), Set.of());
      }
    }
    String doubt = log.bucket().location() + " has no unbroken chain";
    return new LongestChain(left, Optional.empty(), 0, List.of(doubt), Map.of(), Set.of());
  }

  /** Whether the next slot is damaged, or it is empty and the one after it is not. */
  private boolean isBreak(long generation, LogBlock last) throws IOException {
    return log.exists(BucketKeys.block(generation, last.position() + 1))
        || log.exists(BucketKeys.block(generation, last.position() + 2));
  }

  /** After a migration, block 1 follows rows. */
  private boolean startsEmpty(long generation) throws IOException {
    return log.block(generation, 1).filter(first -> first.snapshots().isEmpty()).isPresent();
  }

  private Optional<Snapshot> firstSound(List<Snapshot> candidates) throws IOException {
    for (Snapshot snapshot : candidates) {
      if (snapshots.copyIfSound(snapshot, OutputStream::nullOutputStream)) {
        return Optional.of(snapshot);
      }
    }
    return Optional.empty();
  }

  /** The last block past the end. A later generation's first block alone was never confirmed. */
  private Optional<Slot> beyond(long generation, long end) throws IOException {
    var firsts = new TreeMap<Long, Long>();
    var lasts = new TreeMap<Long, Long>();
    log.bucket()
        .list(
            BucketKeys.LOG,
            object ->
                BucketKeys.slotOf(object.key())
                    .ifPresent(
                        slot -> {
                          firsts.merge(slot.generation(), slot.position(), Math::min);
                          lasts.merge(slot.generation(), slot.position(), Math::max);
                        }));
    for (var last : lasts.tailMap(generation, true).reversed().entrySet()) {
      long harmless = last.getKey() == generation ? end : firsts.get(last.getKey());
      if (last.getValue() > harmless) {
        return Optional.of(new Slot(last.getKey(), last.getValue()));
      }
    }
    return Optional.empty();
  }
}
