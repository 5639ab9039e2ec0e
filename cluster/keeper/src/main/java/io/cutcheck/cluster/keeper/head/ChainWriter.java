package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.archive.Confirmation;
import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rows.BlockPayloads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Extends the history, one block at a time: ZooKeeper chooses it, the archive confirms it, and only
 * then is it applied. It belongs to one thread of the keeper that owns {@code /leader}.
 */
public final class ChainWriter {
  /** Decides whether to try again when the archive fails, by returning or throwing. */
  public interface Patience {
    void afterFailure(LogBlock block, IOException why) throws IOException, InterruptedException;
  }

  private record Unconfirmed(LogBlock block, long sinceNanos) {}

  private final LogContext context;
  private final Arbiter.Session session;
  private Arbiter.Versioned stored;
  private HeadValue head;
  private volatile Unconfirmed unconfirmed;
  private Optional<Confirmation> confirmation = Optional.empty();

  public ChainWriter(LogContext context, Arbiter.Session session)
      throws IOException, InterruptedException {
    this.context = context;
    this.session = session;
    stored = session.head();
    head = HeadValue.decode(stored.value());
  }

  public HeadValue head() {
    return head;
  }

  /** Of the block that was last appended. Empty in a bucket. */
  public Optional<Confirmation> confirmation() {
    return confirmation;
  }

  /** The chosen block, if the archive has not confirmed it for so long. Any thread may ask. */
  public Optional<LogBlock> unconfirmedFor(Duration time) {
    return Optional.ofNullable(unconfirmed)
        .filter(it -> context.clock().hasElapsed(time, it.sinceNanos))
        .map(Unconfirmed::block);
  }

  /** A failure ends the session. */
  public void choose(LogBlock block) throws IOException, InterruptedException {
    replace(new HeadValue(block, null));
  }

  /** It fails if another has led since, which then explains the evidence. */
  public void stop(NotServing why) throws IOException, InterruptedException {
    replace(new HeadValue(head.block(), why));
  }

  private void replace(HeadValue next) throws IOException, InterruptedException {
    stored = session.replaceHead(stored, next.encode());
    head = next;
  }

  /** The rows must be at the head. After a failure they may be behind it. */
  public void append(List<Row> changes, int level, Optional<Snapshot> snapshot, Patience patience)
      throws IOException, InterruptedException {
    int copies = copies();
    for (byte[] payload : BlockPayloads.of(changes)) {
      LogBlock block = context.archive().next(head.block(), snapshot, level, payload, copies);
      choose(block);
      unconfirmed = new Unconfirmed(block, context.clock().nanoTime());
      confirm(block, copies, patience);
      unconfirmed = null;
      context.replica().apply(block);
    }
  }

  /** What the terms in this keeper's rows promise. No node's own flag has a say. */
  public int copies() throws IOException, InterruptedException {
    return context.replica().read(view -> Terms.read(view.rows()).mostCopies());
  }

  private void confirm(LogBlock block, int copies, Patience patience)
      throws IOException, InterruptedException {
    while (true) {
      try {
        confirmation = context.archive().confirm(block, copies);
        return;
      } catch (Diverged e) {
        throw e;
      } catch (IOException e) {
        patience.afterFailure(block, e);
      }
    }
  }
}
