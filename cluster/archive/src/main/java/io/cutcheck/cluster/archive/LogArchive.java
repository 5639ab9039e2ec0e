package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A node's way to the archive. Every node has one for as long as it runs, and it is safe for many
 * threads. All waits are bounded. An {@link IOException} of a kind that a method does not name
 * means "not now", and the call may be repeated.
 */
public interface LogArchive {
  /** Takes blocks in the order of their positions. */
  interface BlockVisitor {
    void visit(LogBlock block) throws IOException, InterruptedException;
  }

  /**
   * Whether no block of any cluster is to be seen, in the bucket or else here and on these nodes.
   *
   * @throws Unavailable if a member or the bucket does not answer
   */
  boolean isBlank(List<Member> nodes) throws IOException, InterruptedException;

  /**
   * Makes block 1, and stores nothing.
   *
   * @param base the rows to start from, stored at the cluster's {@linkplain BlockId#origin origin}
   */
  LogBlock found(long cluster, Optional<Snapshot> base, int level, byte[] payload);

  /**
   * Makes the successor of a confirmed block, and stores nothing.
   *
   * @param stored the latest result of {@link #store}. It is ignored once a block has named it
   */
  LogBlock next(LogBlock previous, Optional<Snapshot> stored, int level, byte[] payload);

  /** The same, under terms that promise so many copies of each run. */
  default LogBlock next(
      LogBlock previous, Optional<Snapshot> stored, int level, byte[] payload, int copies) {
    return next(previous, stored, level, payload);
  }

  /**
   * Makes a block durable that ZooKeeper has chosen. Nobody may see it before this has returned.
   *
   * @throws Diverged if the archive has another block in its slot, or a later one
   */
  void confirm(LogBlock block) throws IOException, InterruptedException;

  /**
   * The same, by the cluster's terms. Without them it takes two disks, or the only holder's.
   *
   * @param copies the most that any node has promised of each run, or 0 if none has. With 1, one
   *     disk confirms a block if no other can take it
   * @return empty in a bucket
   */
  default Optional<Confirmation> confirm(LogBlock block, int copies)
      throws IOException, InterruptedException {
    confirm(block);
    return Optional.empty();
  }

  /** The block's holders. For one that is away, the member that has its disk now, if any. */
  default List<String> presentHolders(LogBlock block) throws InterruptedException {
    return block.home().holders();
  }

  /**
   * For a leader that can't be sure that the head has not gone back.
   *
   * @param members nodes to wait for besides the holders, for as long as the patience lasts
   * @throws Diverged if something follows the head, or takes its slot
   * @throws Unavailable if too few holders have answered
   */
  void requireNothingAfter(LogBlock head, Collection<String> members, Duration patience)
      throws IOException, InterruptedException;

  /**
   * Passes on the blocks strictly between the two. Each is known to lead to the head before it is
   * passed on, so those that came before a failure stand. The head need not be confirmed.
   *
   * @throws MissingBlocks if they are gone or out of reach, or the start is of another history
   */
  void replay(BlockId after, LogBlock head, BlockVisitor visitor)
      throws IOException, InterruptedException;

  /**
   * On the leader: whether the log has outgrown the newest snapshot, or has a hole that only newer
   * snapshots can put behind it.
   */
  boolean wantsSnapshot(LogBlock confirmed);

  /**
   * Stores rows durably, and reads them back. They count once a block names them.
   *
   * @param home that of the newest block; empty before block 1 and in a rebuild
   */
  Snapshot store(BlockId at, int level, Optional<BlockHome> home, SnapshotFile.ContentWriter rows)
      throws IOException, InterruptedException;

  /** The same, under terms that promise so many copies of each run. */
  default Snapshot store(
      BlockId at, int level, Optional<BlockHome> home, SnapshotFile.ContentWriter rows, int copies)
      throws IOException, InterruptedException {
    return store(at, level, home, rows);
  }

  /** Fetches and checks the whole snapshot, and only then calls the reader, once. */
  void read(Snapshot snapshot, SnapshotFile.ContentReader rows)
      throws IOException, InterruptedException;

  /**
   * Removes what lies before the older of the two snapshots that a confirmed block names. The
   * leader calls it every minute or so, and in a bucket it also reads a little back.
   */
  void trim(LogBlock confirmed) throws IOException, InterruptedException;

  /**
   * Looks for what a rebuild can replay, and changes nothing. A bucket is watched for 20 s.
   *
   * @param cluster if it is known, the blocks of other clusters are passed over
   * @throws Diverged if somebody is still writing to the bucket
   */
  LongestChain survey(OptionalLong cluster) throws IOException, InterruptedException;

  /** The cluster's newest block on the disk of each of those nodes that has one and answers. */
  default Map<String, LogBlock> newestOn(List<String> nodes, long cluster)
      throws InterruptedException {
    return Map.of();
  }

  /**
   * Makes the block with which a rebuild overwrites the head. In a bucket, no block of an earlier
   * generation can be confirmed afterwards.
   *
   * @param base the replayed rows, stored at the chain's end or, by force, far beyond it
   * @throws Diverged if the chain has grown since the survey
   */
  LogBlock restart(LongestChain chain, Snapshot base, int level, byte[] payload)
      throws IOException, InterruptedException;

  /** On the leader: whether a holder is away, fetching or yet to be replaced, or an object lost. */
  boolean isUnderReplicated(LogBlock confirmed);

  /** Whether this node is a holder that is still fetching. */
  boolean isCatchingUp();

  /** To be served whether or not the node is ready. */
  List<PeerEndpoint> endpoints();
}
