package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.Holder.Receipt;
import io.cutcheck.cluster.archive.HolderPoll.Answer;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Sends a leader's blocks to one node, in order, with one call under way. Those that pile up behind
 * it go together and share a sync. Beyond a limit the oldest are dropped, and the node fetches
 * them.
 */
final class HolderLink {
  private record Waiting(LogBlock block, Consumer<Answer<Receipt>> listener) {}

  private final Member node;
  private final HolderDirectory holders;
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private int queuedBytes;
  private boolean sending;
  private volatile Receipt taken;

  HolderLink(Member node, HolderDirectory holders) {
    this.node = node;
    this.holders = holders;
  }

  Member node() {
    return node;
  }

  /** Empty unless the node took the last block that it was sent. */
  Optional<Receipt> lastReceipt() {
    return Optional.ofNullable(taken);
  }

  /** Returns at once. The listener hears exactly once, and must not block. */
  void send(LogBlock block, Consumer<Answer<Receipt>> listener) {
    lock.lock();
    try {
      queue.add(new Waiting(block, listener));
      queuedBytes += block.encoded().length;
      while (queuedBytes > ChainWalker.CHUNK_BYTES) {
        Waiting dropped = queue.remove();
        queuedBytes -= dropped.block().encoded().length;
        var behind = new Unavailable(node.id() + " has fallen behind");
        dropped.listener().accept(new Answer<>(node, null, behind));
      }
      if (!sending) {
        sending = true;
        holders.tasks().once("sending blocks", this::drain);
      }
    } finally {
      lock.unlock();
    }
  }

  private void drain() {
    for (List<Waiting> batch = takeAll(); !batch.isEmpty(); batch = takeAll()) {
      Answer<Receipt> answer = put(batch.stream().map(Waiting::block).toList());
      batch.forEach(waiting -> waiting.listener().accept(answer));
    }
  }

  private Answer<Receipt> put(List<LogBlock> blocks) {
    try {
      Receipt receipt = holders.of(node).put(blocks);
      taken = receipt.newest().equals(blocks.getLast().id()) ? receipt : null;
      return new Answer<>(node, receipt, null);
    } catch (IOException | RuntimeException e) {
      taken = null;
      return new Answer<>(node, null, new Unavailable(node.id() + " took no block: " + e, e));
    }
  }

  private List<Waiting> takeAll() {
    lock.lock();
    try {
      List<Waiting> batch = List.copyOf(queue);
      queue.clear();
      queuedBytes = 0;
      sending = !batch.isEmpty();
      return batch;
    } finally {
      lock.unlock();
    }
  }
}
