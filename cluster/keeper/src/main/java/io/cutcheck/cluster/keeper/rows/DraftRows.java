package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.FormatUpgrade;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.InitialRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Rows that are being put together beside a keeper's own. Closing drops them unless installed. */
public final class DraftRows implements AutoCloseable, InitialRows.Target {
  private interface Step<T> {
    T take(ReplayedRows rows) throws IOException, InterruptedException;
  }

  private final CatalogReplica replica;
  private BlockId start;
  private ReplayedRows rows;
  private Runnable beforeFirstUse = () -> {};

  /** Makes no database until one is needed. */
  public DraftRows(CatalogReplica replica, BlockId start) {
    this.replica = replica;
    this.start = start;
  }

  /** Fills empty rows from a snapshot's file, and moves them to its position. */
  public BlockId loadFile(InputStream file, Predicate<Key> wanted) throws IOException {
    try {
      moveTo(SnapshotFile.read(file, (level, in) -> load(level, in, wanted)).at());
      return at();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    }
  }

  public void beforeFirstUse(Runnable step) {
    beforeFirstUse = step;
  }

  public void load(int level, InputStream in) throws IOException, InterruptedException {
    load(level, in, _ -> true);
  }

  void load(int level, InputStream in, Predicate<Key> wanted)
      throws IOException, InterruptedException {
    take(
        draft -> {
          draft.load(level, in, wanted);
          return null;
        });
  }

  public void apply(LogBlock block) throws IOException, InterruptedException {
    take(draft -> draft.apply(block));
  }

  public void moveTo(BlockId at) {
    start = at;
    if (rows != null) {
      rows.moveTo(at);
    }
  }

  public BlockId at() {
    return rows == null ? start : rows.last();
  }

  @Override
  public void write(Consumer<Transaction> work) throws IOException, InterruptedException {
    List<Row> changes =
        read(
            base -> {
              var tx = new Transaction(base, at().position());
              work.accept(tx);
              return tx.changes();
            });
    add(changes);
  }

  public void upgrade(FormatUpgrade upgrade) throws IOException, InterruptedException {
    while (read(FormatUpgrade::isDue)) {
      add(
          view(
              view -> {
                var tx = new Transaction(view.rows(), at().position());
                upgrade.step(tx);
                return tx.changes();
              }));
    }
  }

  private void add(List<Row> changes) throws IOException, InterruptedException {
    take(
        draft -> {
          draft.database().write(changes);
          return null;
        });
  }

  public <T> T read(Function<Rows, T> look) throws IOException, InterruptedException {
    return view(view -> look.apply(view.rows()));
  }

  public <T> T view(CatalogReplica.Reading<T> reading) throws IOException, InterruptedException {
    return take(
        draft -> {
          try (RowDatabase.View view = draft.database().view()) {
            return reading.of(new CatalogView(view, draft.last()));
          }
        });
  }

  /** Stores them as the snapshot from which a history starts. */
  public Snapshot storeIn(LogArchive archive, int level) throws IOException, InterruptedException {
    return view(
        view ->
            archive.store(
                view.at(),
                level,
                Optional.empty(),
                out -> RowCodec.writeAll(view.rows(), _ -> true, out)));
  }

  /** They become the keeper's. */
  public void install() throws IOException, InterruptedException {
    take(
        draft -> {
          draft.keep();
          rows = null;
          replica.install(draft);
          return null;
        });
  }

  private <T> T take(Step<T> step) throws IOException, InterruptedException {
    if (rows == null) {
      beforeFirstUse.run();
      rows = replica.create(start);
    }
    try {
      return step.take(rows);
    } catch (DamagedRows damage) {
      throw new Unavailable("this keeper can't store the rows: " + damage.getMessage(), damage);
    }
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.database().discard();
    }
  }
}
