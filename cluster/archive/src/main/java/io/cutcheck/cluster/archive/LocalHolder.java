package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive on this node's disk. It never votes. While a leader's blocks list it, it fetches all
 * that they need before them, backwards from the newest, so that each chunk is proved by a hash.
 */
final class LocalHolder implements Holder {
  /** A listed node is sent every block, and a living cluster makes one every 5 s. */
  private static final Duration UNLISTED_AFTER = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(LocalHolder.class);
  private static final Duration BETWEEN_LOOKS_AT_NAMES = Duration.ofSeconds(1);
  private static final Duration STUCK_AFTER = Duration.ofSeconds(30);
  private static final Duration BETWEEN_SCRUBBED_FILES = Duration.ofMillis(100);

  /** Snapshots that no block came to name, because their leader failed, must not fill the disk. */
  private static final int MOST_UNNAMED = 2;

  private record Newest(LogBlock block, long atNanos) {}

  private final HolderLog log;
  private final HolderNames names;
  private final ChainWalker ancestry;
  private final SnapshotFolder shelf;
  private final SnapshotFetcher snapshots;
  private final HolderDirectory holders;
  private final Clock clock;
  private final BlockingQueue<Boolean> incomplete = new ArrayBlockingQueue<>(1);
  private volatile Newest newest;
  private volatile Long missingSinceNanos;

  LocalHolder(
      HolderLog log,
      HolderNames names,
      SnapshotFolder shelf,
      SnapshotFetcher snapshots,
      HolderDirectory holders) {
    this.log = log;
    this.names = names;
    this.ancestry = new ChainWalker(log);
    this.shelf = shelf;
    this.snapshots = snapshots;
    this.holders = holders;
    this.clock = holders.tasks().clock();
  }

  @Override
  public Receipt put(List<LogBlock> blocks) throws IOException {
    LogBlock last = blocks.getLast();
    noteName();
    BlockId held = log.append(blocks);
    if (!held.equals(last.id())) {
      return new Receipt(held, State.FETCHING, names.all());
    }
    newest = new Newest(last, clock.nanoTime());
    if (isComplete(last)) {
      missingSinceNanos = null;
      return new Receipt(held, State.COMPLETE, names.all());
    }
    incomplete.offer(true);
    Long since = missingSinceNanos;
    boolean stuck = since != null && clock.hasElapsed(STUCK_AFTER, since);
    return new Receipt(held, stuck ? State.STUCK : State.FETCHING, names.all());
  }

  @Override
  public Inventory inventory() throws IOException {
    return new Inventory(ancestry.ranges(), shelf.list(), names.all(), log.damageAtEnds());
  }

  @Override
  public Optional<BlockId> reach(BlockId id) throws IOException {
    return ancestry.reach(id);
  }

  @Override
  public List<LogBlock> read(long from, BlockId upTo, boolean backwards) throws IOException {
    return ancestry.read(from, upTo, backwards);
  }

  @Override
  public boolean pull(Snapshot snapshot, String source) throws IOException {
    Optional<LogBlock> listing = listing();
    if (listing.isPresent()) {
      List<Snapshot> unnamed = shelf.list().stream().filter(listing.get()::lacks).toList();
      List<Snapshot> surplus = unnamed.subList(0, Math.max(0, unnamed.size() - MOST_UNNAMED));
      shelf.removeIf(old -> surplus.contains(old) && !old.equals(snapshot));
    }
    return snapshots.pull(snapshot, source);
  }

  @Override
  public void trim(List<Snapshot> named) throws IOException {
    BlockId newer = named.getFirst().at();
    log.trim(named.getLast().at());
    if (named.stream().allMatch(shelf::has)) {
      shelf.forgetDamaged();
    }
    shelf.removeIf(
        old ->
            old.at().cluster() == newer.cluster()
                && old.at().position() < newer.position()
                && !named.contains(old));
  }

  void noteName() throws IOException {
    names.use(holders.peers().self().id());
  }

  /**
   * Gives up each former name that another disk is seen to hold blocks under, as when this one is a
   * clone of it. This disk lacks what that one takes from then on. Returns when none is left.
   */
  void giveUpTakenNames() throws InterruptedException {
    while (!formerNames().isEmpty()) {
      for (Member node : holders.peers().live(formerNames())) {
        try {
          if (!holders.of(node).inventory().ranges().isEmpty()) {
            names.forget(node.id());
          }
        } catch (IOException e) {
          LOG.debug("{} may be this node's last session", node.id(), e);
        }
      }
      clock.sleep(BETWEEN_LOOKS_AT_NAMES);
    }
  }

  private List<String> formerNames() {
    return names.all().stream().filter(id -> !holders.peers().isSelf(id)).toList();
  }

  boolean isCatchingUp() {
    return listing().filter(block -> !isComplete(block)).isPresent();
  }

  /** One round, which starts when a put has found something lacking. */
  void catchUp() throws IOException, InterruptedException {
    incomplete.take();
    try {
      try {
        fetchBlocks();
      } finally {
        fetchSnapshots();
      }
      missingSinceNanos = null;
    } catch (MissingBlocks e) {
      if (missingSinceNanos == null) {
        missingSinceNanos = clock.nanoTime();
      }
      throw e;
    }
  }

  private void fetchBlocks() throws IOException, InterruptedException {
    for (var block = listing(); block.isPresent(); block = listing()) {
      Optional<BlockId> gap = gapBefore(block.get());
      if (gap.isEmpty()) {
        return;
      }
      long from = Math.max(block.get().base().position(), heldBelow(gap.get())) + 1;
      var fetcher = new BlockFetcher(holders, block.get().home().holders());
      log.insert(fetcher.endingWith(gap.get(), from));
    }
  }

  private void fetchSnapshots() throws IOException, InterruptedException {
    if (listing().orElse(null) instanceof LogBlock block) {
      for (Snapshot snapshot : block.snapshots()) {
        snapshots.fetch(snapshot, block.home().holders());
      }
    }
  }

  /** Reads everything, so that damage is found while other copies are sound. */
  void scrub() throws IOException, InterruptedException {
    for (Snapshot snapshot : shelf.list()) {
      shelf.verify(snapshot);
    }
    for (Path file : log.files()) {
      clock.sleep(BETWEEN_SCRUBBED_FILES);
      log.rescan(file);
    }
  }

  /** The newest block, if it is recent and lists this node. */
  private Optional<LogBlock> listing() {
    return Optional.ofNullable(newest)
        .filter(last -> !clock.hasElapsed(UNLISTED_AFTER, last.atNanos()))
        .map(Newest::block)
        .filter(block -> block.home().holders().contains(holders.peers().self().id()));
  }

  private boolean isComplete(LogBlock block) {
    try {
      return gapBefore(block).isEmpty() && block.snapshots().stream().allMatch(shelf::has);
    } catch (IOException damaged) {
      return false;
    }
  }

  /** The newest block that is needed and is not here. */
  private Optional<BlockId> gapBefore(LogBlock block) throws IOException {
    BlockId missing = ancestry.reach(block.id()).orElse(block.id());
    return Optional.of(missing).filter(id -> id.position() > block.base().position());
  }

  /** The highest position here that is lower than the block's. */
  private long heldBelow(BlockId id) {
    return log.stretches().stream()
        .filter(stretch -> stretch.last().cluster() == id.cluster())
        .filter(stretch -> stretch.after().position() + 1 < id.position())
        .mapToLong(stretch -> Math.min(stretch.last().position(), id.position() - 1))
        .max()
        .orElse(0);
  }
}
