package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.archive.BlockHome;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.HeardPosition;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Shows that a node has the cluster's bucket, or like the cluster none, by finding the newest block
 * there, and then by {@link SharedBucket}. Until then none of its commands is carried out, since
 * they may name files that it stored.
 */
public final class ArchiveCheck {
  private final LogArchive archive;
  private final KeeperSelector keepers;
  private final HeardPosition heard;
  private final WatchPoller poller;
  private final SharedBucket shared;
  private final Lock checking = new ReentrantLock();
  private volatile long checked;
  private volatile long missesChecked;
  private volatile NotServing mismatch;

  public ArchiveCheck(
      LogArchive archive,
      KeeperSelector keepers,
      HeardPosition heard,
      WatchPoller poller,
      SharedBucket shared) {
    this.archive = archive;
    this.keepers = keepers;
    this.heard = heard;
    this.poller = poller;
    this.shared = shared;
  }

  /** Zero if the node has heard of no cluster. */
  public long checkedCluster() throws IOException, InterruptedException {
    if (isDue()) {
      checking.lockInterruptibly();
      try {
        if (isDue()) {
          check();
        }
      } finally {
        checking.unlock();
      }
    }
    return checked;
  }

  private boolean isDue() {
    return checked != heard.cluster() || missesChecked != shared.misses();
  }

  private void check() throws IOException, InterruptedException {
    long misses = shared.misses();
    for (byte[] encoded : keepers.call(LogCall.NEWEST, heard.caller()).encoded()) {
      LogBlock newest = LogBlock.decode(encoded);
      mismatch = mismatch(newest).map(NotServing::refused).orElse(null);
      if (mismatch != null) {
        throw mismatch;
      }
      checked = newest.id().cluster();
      missesChecked = misses;
    }
  }

  /** Why a node with this archive can't be of that block's cluster, whatever the archive holds. */
  public static Optional<String> otherMedium(LogArchive archive, LogBlock block) {
    boolean onDisks = block.home() instanceof BlockHome.Holders;
    return onDisks == archive instanceof BucketArchive
        ? Optional.of(
            "this cluster keeps its runs %s. Give every node the same --store"
                .formatted(onDisks ? "on its nodes' disks, without a --store" : "in a bucket"))
        : Optional.empty();
  }

  private Optional<String> mismatch(LogBlock newest) throws IOException, InterruptedException {
    Optional<String> medium = otherMedium(archive, newest);
    if (medium.isPresent() || !(archive instanceof BucketArchive bucket)) {
      return medium;
    }
    return bucket.has(newest)
        ? shared.whyNotJoin(newest, leader())
        : Optional.of(
            "this node's bucket lacks the cluster's "
                + newest
                + ". Give it the same --store as the others");
  }

  private String leader() throws NotServing {
    if (poller.leadership() instanceof LogCall.Leadership known) {
      return known.leader();
    }
    throw NotServing.forNow("this node has not yet heard who leads the catalog");
  }

  public boolean hasFailed() {
    return mismatch != null;
  }

  /** Empty also while the cluster is blank, and for the moment after it is founded. */
  public Optional<String> whyNotReady(boolean wasReady) {
    if (mismatch != null) {
      return Optional.of(mismatch.getMessage());
    }
    return wasReady || checked == heard.cluster()
        ? Optional.empty()
        : Optional.of("this node has not yet found the catalog's newest block in its store");
  }
}
