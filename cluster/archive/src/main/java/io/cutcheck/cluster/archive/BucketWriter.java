package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Generation;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Confirms blocks in a bucket. A put counts only if, afterwards, its generation is still the last
 * and has no later pointer. Safety does not need {@code If-None-Match}: within a generation
 * ZooKeeper has chosen every block and pointer, and a late put can't reach another generation. The
 * model is {@code journal/trials/archive/generations.pml}.
 */
final class BucketWriter {
  /** Some services refuse more writes to one key. */
  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  private static final Duration BETWEEN_READINGS = Duration.ofMillis(500);
  private static final int MARK_BYTES = 2 * Long.BYTES;

  private final BucketLog log;
  private final Bucket bucket;
  private final Clock clock;

  /** The block that this node has just confirmed; none once an attempt has failed. */
  private volatile LogBlock confirmed;

  /** The head may have gone back to this block, with a put for the next slot still on its way. */
  private volatile BlockId doubted;

  private volatile Long failedAtNanos;

  BucketWriter(BucketLog log) {
    this.log = log;
    this.bucket = log.bucket();
    this.clock = log.tasks().clock();
  }

  static Generation generationOf(LogBlock block) throws Unavailable {
    if (block.home() instanceof Generation generation) {
      return generation;
    }
    throw new Unavailable("the cluster keeps its catalog on disks, but this node has a --store");
  }

  /** Ends all earlier generations. */
  void mark(long cluster, Generation generation) throws IOException {
    bucket.putIfAbsent(BucketKeys.generation(generation.number()), markOf(cluster, generation));
  }

  void confirm(LogBlock block) throws IOException, InterruptedException {
    Generation generation = generationOf(block);
    LogBlock before = confirmed;
    confirmed = null;
    Long failed = failedAtNanos;
    if (failed != null && !clock.hasElapsed(BETWEEN_WRITES, failed)) {
      clock.sleep(BETWEEN_WRITES.minus(clock.since(failed)));
    }
    try {
      if (before != null
          && before.id().equals(block.previous())
          && before.home().equals(generation)) {
        putNext(block, generation);
      } else {
        lookAndPut(block, generation);
      }
      requireCurrent(block, generation);
    } catch (IOException | InterruptedException e) {
      failedAtNanos = clock.nanoTime();
      throw e;
    }
    confirmed = block;
  }

  private void putNext(LogBlock block, Generation generation) throws IOException {
    if (block.previous().equals(doubted)) {
      putSpare(block);
    }
    if (!bucket.putIfAbsent(keyOf(block, generation), block.encoded())) {
      putUnlessThere(block, generation);
    }
  }

  /** The pointer comes last, so that a generation with a pointer has the block that names it. */
  private void lookAndPut(LogBlock block, Generation generation)
      throws IOException, InterruptedException {
    if (block.position() == 1 && !log.exists(BucketKeys.generation(generation.number()))) {
      mark(block.id().cluster(), generation);
    }
    requirePredecessor(block, generation);
    putUnlessThere(block, generation);
    String key = BucketKeys.pointer(generation.number(), generation.pointers());
    byte[] pointer = SnapshotPointer.of(block).encode();
    if (!Arrays.equals(pointer, log.bytes(key).orElse(null))) {
      bucket.put(key, pointer);
    }
  }

  private void putUnlessThere(LogBlock block, Generation generation) throws IOException {
    String key = keyOf(block, generation);
    Optional<byte[]> there = log.bytes(key);
    if (there.isEmpty()) {
      putSpare(block);
      if (!bucket.putIfAbsent(key, block.encoded()) && !isSame(block, log.bytes(key))) {
        throw new Unavailable(where(key) + " was refused, but does not hold " + block);
      }
    } else if (!isSame(block, there)) {
      bucket.put(key, block.encoded());
    }
  }

  /** Where the condition is ignored, such a put takes the slot. */
  private void putSpare(LogBlock block) throws IOException {
    if (!block.isFirst()) {
      bucket.putIfAbsent(BucketKeys.spare(block.id()), block.encoded());
    }
  }

  /** False for a slot that is empty or damaged. */
  private boolean isSame(LogBlock block, Optional<byte[]> there) throws Diverged {
    Optional<LogBlock> found = there.flatMap(LogBlock::ifSound);
    if (found.isPresent() && !found.get().equals(block)) {
      throw new Diverged(bucket.location() + " has " + found.get() + " instead of " + block);
    }
    return found.isPresent();
  }

  /** The pointers are read last, since a block may be missing only because it was trimmed. */
  void requireNothingAfter(LogBlock head) throws IOException, InterruptedException {
    Generation generation = generationOf(head);
    doubted = head.id();
    Optional<byte[]> slot = log.bytes(keyOf(head, generation));
    String next = BucketKeys.block(generation.number(), head.position() + 1);
    Optional<byte[]> following = log.bytes(next);
    if (head.position() > 1 || log.exists(BucketKeys.generation(generation.number()))) {
      requirePredecessor(head, generation);
    }
    isSame(head, slot);
    if (isEvidence(next, following, bytes -> LogBlock.ifSound(bytes).isPresent())) {
      throw new Diverged(where(next) + " follows " + head);
    }
  }

  /** Refuses another cluster's bucket, and an old copy of the right one. */
  private void requirePredecessor(LogBlock block, Generation generation)
      throws IOException, InterruptedException {
    String key = BucketKeys.block(generation.number(), block.position() - 1);
    boolean lacking = !block.isFirst() && !log.exists(key);
    requireCurrent(block, generation);
    if (lacking) {
      throw new Unavailable(where(key) + " is missing; is this an old copy of the bucket?");
    }
  }

  private void requireCurrent(LogBlock block, Generation generation)
      throws IOException, InterruptedException {
    String own = BucketKeys.generation(generation.number());
    String later = BucketKeys.generation(generation.number() + 1);
    String pointer = BucketKeys.pointer(generation.number(), generation.pointers() + 1);
    try (var gets = new Prefetcher<Optional<byte[]>>(log.tasks())) {
      gets.start(() -> log.bytes(own));
      gets.start(() -> log.bytes(later));
      gets.start(() -> log.bytes(pointer));
      byte[] mark = undoLateClaim(gets.take().orElse(new byte[0]), block, generation);
      long cluster = block.id().cluster();
      if (mark.length < Long.BYTES || ByteBuffer.wrap(mark).getLong() != cluster) {
        throw new Unavailable(where(own) + " is missing or another cluster's; check --store");
      }
      Optional<byte[]> laterMark = gets.take();
      if (!Arrays.equals(mark, markOf(cluster, generation)) && isMarked(own, Optional.of(mark))
          || isMarked(later, laterMark)) {
        throw new Diverged(
            Diverged.Kind.LATER_GENERATION, "a rebuild has ended the generation " + where(own));
      }
      if (isEvidence(pointer, gets.take(), bytes -> SnapshotPointer.decode(bytes).isPresent())) {
        throw new Diverged(where(pointer) + " names a snapshot that " + block + " does not");
      }
    }
  }

  /**
   * Two clusters that are founded at once both mark the first generation, and where the condition
   * is ignored, the loser's put may come last. The bucket is the one's whose blocks it has.
   *
   * @return the mark that is there now
   */
  private byte[] undoLateClaim(byte[] mark, LogBlock block, Generation generation)
      throws IOException {
    long cluster = block.id().cluster();
    byte[] own = markOf(cluster, generation);
    if (generation.number() > 1
        || block.isFirst()
        || mark.length != own.length
        || ByteBuffer.wrap(mark).getLong() == cluster
        || log.block(1, block.position() - 1)
            .filter(before -> before.id().equals(block.previous()))
            .isEmpty()) {
      return mark;
    }
    bucket.put(BucketKeys.generation(1), own);
    return own;
  }

  /**
   * Whether an object is there that should not be. That stops the cluster until a rebuild, so other
   * bytes, such as a gateway's page, only hold it up for as long as they come.
   */
  private boolean isEvidence(String key, Optional<byte[]> answer, Predicate<byte[]> isSound)
      throws Unavailable {
    if (answer.isPresent() && !isSound.test(answer.get())) {
      throw new Unavailable(
          where(key)
              + " is damaged, or the answer was not the bucket's. If that lasts, run \"cutcheck"
              + " cluster rebuild\"");
    }
    return answer.isPresent();
  }

  /** A mark has no checksum, so it is sound only if a later reading gives the same bytes. */
  private boolean isMarked(String key, Optional<byte[]> answer)
      throws IOException, InterruptedException {
    if (answer.isEmpty()) {
      return false;
    }
    clock.sleep(BETWEEN_READINGS);
    byte[] again = log.bytes(key).orElse(null);
    return isEvidence(
        key, answer, bytes -> bytes.length == MARK_BYTES && Arrays.equals(bytes, again));
  }

  private static byte[] markOf(long cluster, Generation generation) {
    return ByteBuffer.allocate(MARK_BYTES).putLong(cluster).putLong(generation.name()).array();
  }

  private static String keyOf(LogBlock block, Generation generation) {
    return BucketKeys.block(generation.number(), block.position());
  }

  private String where(String key) {
    return bucket.location() + "/" + key;
  }
}
