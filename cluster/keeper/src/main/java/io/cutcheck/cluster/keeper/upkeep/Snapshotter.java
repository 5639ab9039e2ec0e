package io.cutcheck.cluster.keeper.upkeep;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.RowCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Stores a snapshot when the log has outgrown the last, and trims what two later ones cover. */
public final class Snapshotter implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration TRIM_EVERY = Duration.ofSeconds(30);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(30);

  private final LogContext context;
  private final AtomicReference<Snapshot> unnamed = new AtomicReference<>();
  private final TermTask storing;
  private final TermTask trimming;
  private Snapshot stored;

  public Snapshotter(LogContext context) {
    this.context = context;
    storing = new TermTask(context.tasks(), "storing a snapshot", LOOK_EVERY, this::storeIfWanted);
    trimming = new TermTask(context.tasks(), "trimming the archive", TRIM_EVERY, this::trim);
  }

  private void storeIfWanted() throws IOException, InterruptedException {
    if (!(context.replica().recent().last().orElse(null) instanceof LogBlock last)
        || stored != null && !last.snapshots().contains(stored)
        || !context.archive().wantsSnapshot(last)) {
      return;
    }
    try {
      stored = context.replica().read(view -> store(view, last));
      unnamed.set(stored);
    } catch (IOException e) {
      context.clock().sleep(AFTER_FAILURE);
      throw e;
    }
  }

  private Snapshot store(CatalogView view, LogBlock last) throws IOException, InterruptedException {
    return context
        .archive()
        .store(
            view.at(),
            HistoryTable.level(view.rows()),
            Optional.of(last.home()),
            out -> RowCodec.writeAll(view.rows(), _ -> true, out),
            Terms.read(view.rows()).mostCopies());
  }

  private void trim() throws IOException, InterruptedException {
    if (context.replica().recent().last().orElse(null) instanceof LogBlock last) {
      context.archive().trim(last);
    }
  }

  /** Whether one waits for a block to name it. */
  public boolean isDue() {
    return unnamed.get() != null;
  }

  public Optional<Snapshot> take() {
    return Optional.ofNullable(unnamed.getAndSet(null));
  }

  @Override
  public void close() {
    storing.close();
    trimming.close();
  }
}
