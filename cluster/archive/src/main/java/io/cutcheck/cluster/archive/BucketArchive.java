package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Generation;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** The archive in a bucket. {@link BucketKeys} has its layout. */
public final class BucketArchive implements LogArchive {
  private final Bucket bucket;
  private final BackgroundTasks tasks;
  private final BucketLog log;
  private final BucketWriter writer;
  private final BucketSnapshots snapshots;
  private final BucketSurvey survey;
  private final BucketScrubber scrubber;
  private volatile BlockId trimmedTo;

  /** The folder holds snapshots on their way. Nothing is asked of the bucket yet. */
  public BucketArchive(Bucket bucket, Path scratch, BackgroundTasks tasks) throws IOException {
    this.bucket = bucket;
    this.tasks = tasks;
    log = new BucketLog(bucket, tasks);
    writer = new BucketWriter(log);
    snapshots = new BucketSnapshots(bucket, scratch);
    survey = new BucketSurvey(log, snapshots);
    scrubber = new BucketScrubber(log, snapshots);
    snapshots.clearScratch();
  }

  public String location() {
    return bucket.location();
  }

  /** Puts one, for the nodes of this block's cluster. */
  public BucketChallenge challenge(LogBlock block) throws IOException {
    return new BucketChallenge(log, block);
  }

  /** Whether this very block is in the bucket. */
  public boolean has(BlockHome home, BlockId id) throws IOException {
    return home instanceof Generation generation
        && log.block(generation.number(), id.position())
            .filter(block -> block.id().equals(id))
            .isPresent();
  }

  public boolean has(LogBlock block) throws IOException {
    return has(block.home(), block.id());
  }

  public LogBlock predecessorOf(LogBlock block) throws IOException {
    return log.block(BucketWriter.generationOf(block).number(), block.position() - 1)
        .filter(found -> found.id().equals(block.previous()))
        .orElseThrow(() -> new MissingBlocks(location() + " lacks " + block.previous()));
  }

  /** Whether the store has an object for a file of this name. */
  public boolean hasFile(String name) throws IOException {
    return !bucket.list(name).isEmpty();
  }

  /** Whether any cluster has left files of runs here. It lists them all. */
  public boolean hasRuns() throws IOException {
    var found = new AtomicBoolean();
    bucket.list(
        BucketKeys.RUNS,
        object -> found.compareAndSet(false, BucketKeys.isFileOfRun(object.key())));
    return found.get();
  }

  @Override
  public boolean isBlank(List<Member> nodes) throws IOException {
    return log.lastGeneration() == 0;
  }

  @Override
  public LogBlock found(long cluster, Optional<Snapshot> base, int level, byte[] payload) {
    var home = new Generation(1, tasks.random().nextLong(), 1);
    return LogBlock.first(BlockId.origin(cluster), base, home, level, payload);
  }

  @Override
  public LogBlock next(LogBlock previous, Optional<Snapshot> stored, int level, byte[] payload) {
    BlockHome home = previous.home();
    if (home instanceof Generation(long number, long name, long pointers)
        && stored.filter(previous::lacks).isPresent()) {
      home = new Generation(number, name, pointers + 1);
    }
    return previous.next(stored, home, level, payload);
  }

  @Override
  public void confirm(LogBlock block) throws IOException, InterruptedException {
    writer.confirm(block);
  }

  @Override
  public void requireNothingAfter(LogBlock head, Collection<String> members, Duration patience)
      throws IOException, InterruptedException {
    writer.requireNothingAfter(head);
  }

  @Override
  public void replay(BlockId after, LogBlock head, BlockVisitor visitor)
      throws IOException, InterruptedException {
    BlockId target = head.previous();
    if (after.equals(target) || after.equals(head.id())) {
      return;
    }
    long generation = BucketWriter.generationOf(head).number();
    Optional<LogBlock> last =
        has(head.home(), target)
            ? log.walk(generation, after, target.position(), visitor)
            : Optional.empty();
    if (last.isEmpty() || !last.get().id().equals(target)) {
      throw new MissingBlocks(bucket.location() + " has no way from " + after + " to " + head);
    }
    visitor.visit(last.get());
  }

  @Override
  public boolean wantsSnapshot(LogBlock confirmed) {
    return confirmed.wantsSnapshot() || scrubber.hasFoundAHole(confirmed);
  }

  @Override
  public Snapshot store(
      BlockId at, int level, Optional<BlockHome> home, SnapshotFile.ContentWriter rows)
      throws IOException, InterruptedException {
    return snapshots.store(at, level, rows);
  }

  @Override
  public void read(Snapshot snapshot, SnapshotFile.ContentReader rows)
      throws IOException, InterruptedException {
    snapshots.read(snapshot, rows);
  }

  /** Each key is judged by itself, so a wrong listing only leaves objects for the next time. */
  @Override
  public void trim(LogBlock confirmed) throws IOException, InterruptedException {
    scrubber.stepIfDue(confirmed);
    BlockId base = confirmed.base();
    if (confirmed.snapshots().size() < 2 || base.equals(trimmedTo)) {
      return;
    }
    long generation = BucketWriter.generationOf(confirmed).number();
    deleteAll(
        BucketKeys.LOG,
        key ->
            BucketKeys.slotOf(key)
                .filter(slot -> slot.generation() <= generation)
                .filter(slot -> slot.position() <= base.position())
                .isPresent());
    for (String prefix : List.of(BucketKeys.rows(base.cluster()), BucketKeys.SPARES)) {
      deleteAll(prefix, key -> BucketKeys.isBefore(prefix, key, base));
    }
    trimmedTo = base;
  }

  private void deleteAll(String prefix, Predicate<String> obsolete)
      throws IOException, InterruptedException {
    try (var deletes = new Prefetcher<Void>(tasks)) {
      bucket.list(
          prefix,
          object -> {
            if (obsolete.test(object.key())) {
              makeRoom(deletes);
              deletes.start(
                  () -> {
                    bucket.delete(object.key());
                    return null;
                  });
            }
          });
      while (!deletes.isEmpty()) {
        deletes.take();
      }
    }
  }

  private static void makeRoom(Prefetcher<Void> deletes) throws IOException {
    try {
      if (!deletes.hasRoom()) {
        deletes.take();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("trimming was interrupted", e);
    }
  }

  @Override
  public LongestChain survey(OptionalLong cluster) throws IOException, InterruptedException {
    return survey.run(cluster);
  }

  /** The look after the mark is the one that counts. The one before it spares a living cluster. */
  @Override
  public LogBlock restart(LongestChain chain, Snapshot base, int level, byte[] payload)
      throws IOException {
    var home = new Generation(log.lastGeneration() + 1, tasks.random().nextLong(), 1);
    survey.requireUnchanged(chain);
    writer.mark(base.at().cluster(), home);
    survey.requireUnchanged(chain);
    return LogBlock.first(base.at(), Optional.of(base), home, level, payload);
  }

  @Override
  public boolean isUnderReplicated(LogBlock confirmed) {
    return scrubber.hasFoundAHole(confirmed);
  }

  @Override
  public boolean isCatchingUp() {
    return false;
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    return List.of();
  }
}
