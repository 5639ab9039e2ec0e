package io.cutcheck.cluster.archive;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What can be asked of the archive on a node's disk. Every node has one, listed or not. */
interface Holder {
  /**
   * The answer to a put. A block has been synced if it is the newest, and else it was refused.
   *
   * @param state whether the holder has all that the block needs before it
   * @param names see {@link HolderNames}
   */
  record Receipt(BlockId newest, State state, List<String> names) {}

  enum State {
    COMPLETE,
    FETCHING,
    /** It has long lacked something that no node can give it. Only new snapshots help. */
    STUCK
  }

  /** An unbroken chain, from the successor of one block to another. */
  record Range(BlockId after, BlockId last) {}

  /** Bytes that are no sound block. They may have been any of these positions, both included. */
  record Damage(long cluster, long first, long last) {}

  /**
   * All that a disk has, of any cluster.
   *
   * @param damage that which lies beyond the disk's newest block of its cluster
   */
  record Inventory(
      List<Range> ranges, List<Snapshot> snapshots, List<String> names, List<Damage> damage) {
    public Inventory {
      damage = Objects.requireNonNullElse(damage, List.of());
    }

    /** Whether the disk can't tell that it never had a later block. */
    boolean mayHaveLostBeyond(BlockId id) {
      return damage.stream().anyMatch(it -> it.cluster == id.cluster() && it.last > id.position());
    }

    Optional<BlockId> newestOf(long cluster) {
      return ranges.stream()
          .map(Range::last)
          .filter(last -> last.cluster() == cluster)
          .max(Comparator.comparingLong(BlockId::position));
    }
  }

  Receipt put(List<LogBlock> blocks) throws IOException;

  Inventory inventory() throws IOException;

  /** See {@link ChainWalker#reach}. */
  Optional<BlockId> reach(BlockId id) throws IOException;

  /** See {@link ChainWalker#read}. */
  List<LogBlock> read(long from, BlockId upTo, boolean backwards) throws IOException;

  /**
   * Whether it has the snapshot. If not, it starts to fetch it, from that node if it can.
   *
   * @throws IOException once, after an attempt has failed
   */
  boolean pull(Snapshot snapshot, String source) throws IOException;

  /** Takes the two snapshots that a confirmed block names, the newer first. */
  void trim(List<Snapshot> named) throws IOException;
}
