package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;

/** Brings snapshots to this node's shelf, one at a time, from whichever node has a sound copy. */
final class SnapshotFetcher {
  private record Failure(Snapshot snapshot, IOException cause) {}

  private final HolderDirectory holders;
  private final SnapshotFolder shelf;
  private final ReentrantLock fetching = new ReentrantLock();
  private final AtomicBoolean pulling = new AtomicBoolean();
  private final AtomicReference<Failure> failedPull = new AtomicReference<>();

  SnapshotFetcher(HolderDirectory holders, SnapshotFolder shelf) {
    this.holders = holders;
    this.shelf = shelf;
  }

  /** See {@link Holder#pull}. */
  boolean pull(Snapshot snapshot, String source) throws IOException {
    if (shelf.has(snapshot)) {
      return true;
    }
    if (failedPull.getAndSet(null) instanceof Failure last && last.snapshot().equals(snapshot)) {
      throw new Unavailable(last.cause().getMessage(), last.cause());
    }
    if (pulling.compareAndSet(false, true)) {
      holders.tasks().once("fetching a snapshot", () -> pullNow(snapshot, source));
    }
    return false;
  }

  private void pullNow(Snapshot snapshot, String source) throws InterruptedException {
    try {
      fetch(snapshot, List.of(source));
    } catch (IOException e) {
      failedPull.set(new Failure(snapshot, e));
    } finally {
      pulling.set(false);
    }
  }

  /** Does nothing if the shelf has it. */
  void fetch(Snapshot snapshot, Collection<String> likely)
      throws IOException, InterruptedException {
    if (shelf.has(snapshot)) {
      return;
    }
    fetching.lockInterruptibly();
    try {
      if (!shelf.has(snapshot)) {
        download(snapshot, likely);
      }
    } finally {
      fetching.unlock();
    }
  }

  private void download(Snapshot snapshot, Collection<String> likely)
      throws IOException, InterruptedException {
    IOException failure = new MissingBlocks("no node that answers has a sound copy of " + snapshot);
    Predicate<Holder.Inventory> hasIt = inventory -> inventory.snapshots().contains(snapshot);
    for (List<Member> tier : holders.tiers(likely)) {
      HolderPoll<Holder.Inventory> poll = holders.poll(tier, Holder::inventory);
      for (var source = poll.next(hasIt); source.isPresent(); source = poll.next(hasIt)) {
        var remote = new RemoteHolder(holders.peers(), source.get().node());
        try {
          shelf.add(
              file -> {
                remote.download(snapshot.file(), file);
                return snapshot;
              });
          return;
        } catch (DamagedData | TooLarge e) {
          failure.addSuppressed(e);
        } catch (IOException e) {
          failure = new Unavailable(snapshot + " can't be fetched: " + e, e);
        }
      }
    }
    throw failure;
  }
}
