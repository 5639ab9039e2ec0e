package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockHome;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogBlock;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Shows that a node has the cluster's bucket, or like the cluster none, by finding the newest block
 * there. Until then none of its commands is carried out, since they may name files that it stored.
 */
final class ArchiveCheck {
  private final LogArchive archive;
  private final KeeperChoice keepers;
  private final HeardPosition heard;
  private final Lock checking = new ReentrantLock();
  private volatile long checked;
  private volatile NotServing mismatch;

  ArchiveCheck(LogArchive archive, KeeperChoice keepers, HeardPosition heard) {
    this.archive = archive;
    this.keepers = keepers;
    this.heard = heard;
  }

  /** Zero if the node has heard of no cluster. */
  long checkedCluster() throws IOException, InterruptedException {
    if (checked != heard.cluster()) {
      checking.lockInterruptibly();
      try {
        if (checked != heard.cluster()) {
          check();
        }
      } finally {
        checking.unlock();
      }
    }
    return checked;
  }

  private void check() throws IOException, InterruptedException {
    for (byte[] encoded : keepers.call(LogCall.NEWEST, heard.caller()).encoded()) {
      LogBlock newest = LogBlock.decode(encoded);
      mismatch = mismatch(newest).map(NotServing::refused).orElse(null);
      if (mismatch != null) {
        throw mismatch;
      }
      checked = newest.id().cluster();
    }
  }

  /** Why a node with this archive can't be of that block's cluster, whatever the archive holds. */
  static Optional<String> otherMedium(LogArchive archive, LogBlock block) {
    boolean onDisks = block.home() instanceof BlockHome.Holders;
    return onDisks == archive instanceof BucketArchive
        ? Optional.of(
            "this cluster keeps its runs %s. Give every node the same --store"
                .formatted(onDisks ? "on its nodes' disks, without a --store" : "in a bucket"))
        : Optional.empty();
  }

  private Optional<String> mismatch(LogBlock newest) throws IOException {
    Optional<String> medium = otherMedium(archive, newest);
    if (medium.isPresent() || !(archive instanceof BucketArchive bucket)) {
      return medium;
    }
    return bucket.has(newest)
        ? Optional.empty()
        : Optional.of(
            "this node's bucket lacks the cluster's "
                + newest
                + ". Give it the same --store as the others");
  }

  boolean hasFailed() {
    return mismatch != null;
  }

  /** Empty also while the cluster is blank, and for the moment after it is founded. */
  Optional<String> whyNotReady(boolean wasReady) {
    if (mismatch != null) {
      return Optional.of(mismatch.getMessage());
    }
    return wasReady || checked == heard.cluster()
        ? Optional.empty()
        : Optional.of("this node has not yet found the catalog's newest block in its store");
  }
}
