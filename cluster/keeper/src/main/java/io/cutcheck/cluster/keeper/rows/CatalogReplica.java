package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.MissingBlocks;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.keeper.NotServing;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A keeper's copy of the rows. It is only a cache: what is damaged, or of another history, is
 * fetched again from the archive. Any thread may read it, and one at a time may change it.
 */
public final class CatalogReplica {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogReplica.class);

  /** Looks at one state of the rows. */
  public interface Reading<T> {
    T of(CatalogView view) throws IOException, InterruptedException;
  }

  private final RowStore store;
  private final LogArchive archive;
  private final int newestLevel;
  private final RecentBlocks recent;
  private final AtomicReference<ReplayedRows> current = new AtomicReference<>();
  private boolean recovered;

  public CatalogReplica(RowStore store, LogArchive archive, int newestLevel, Clock clock) {
    this.store = store;
    this.archive = archive;
    this.newestLevel = newestLevel;
    recent = new RecentBlocks(clock);
  }

  /** Takes up what an earlier process has left. Only the first call does anything. */
  public void recover() throws IOException, InterruptedException {
    if (recovered) {
      return;
    }
    for (RowDatabase database : store.recover()) {
      if (current.get() != null
          || ReplayedRows.recover(database, newestLevel).map(this::replaceBy).isEmpty()) {
        database.discard();
      }
    }
    recovered = true;
    if (current.get() != null) {
      recent.restart(read(CatalogView::logPosition));
    }
  }

  public RecentBlocks recent() {
    return recent;
  }

  /** The newest block that it has taken, or null if it has no rows. */
  public BlockId last() {
    return current.get() instanceof ReplayedRows rows ? rows.last() : null;
  }

  /** A reading that finds damage fails, and the rows are thrown away. */
  public <T> T read(Reading<T> reading) throws IOException, InterruptedException {
    ReplayedRows rows = require();
    try (RowDatabase.View view = rows.database().view()) {
      return reading.of(new CatalogView(view, ReplayedRows.positionOf(view).orElseThrow()));
    } catch (DamagedRows damage) {
      throw discard(rows, damage);
    }
  }

  /** For a confirmed block that follows {@link #last}. */
  public void apply(LogBlock block) throws IOException, InterruptedException {
    ReplayedRows rows = require();
    try {
      List<Row> changes = rows.apply(block).orElse(List.of());
      logReleases(changes);
      recent.add(block, changes, read(CatalogView::logPosition));
    } catch (DamagedRows damage) {
      throw discard(rows, damage);
    }
  }

  private static void logReleases(List<Row> changes) {
    if (ProtocolLog.address() != null) {
      changes.stream()
          .filter(row -> row.value() == null && row.key().startsWith(RunTable.RUNS.key()))
          .forEach(row -> ProtocolLog.released((String) row.key().parts().getLast()));
      changes.stream()
          .filter(row -> row.value() == null && row.key().startsWith(FileTable.FILES.key()))
          .map(row -> StoredFile.folderOf((String) row.key().parts().getLast()))
          .filter(folder -> folder.startsWith(StoredFile.PACK))
          .forEach(ProtocolLog::released);
    }
  }

  /** Comes to the block's predecessor, unless it has the block itself. */
  public void catchUp(LogBlock head) throws IOException, InterruptedException {
    IOException failure = null;
    if (last() instanceof BlockId known && known.cluster() == head.id().cluster()) {
      try {
        archive.replay(known, head, this::apply);
        return;
      } catch (MissingBlocks e) {
        failure = e;
      }
    }
    if (head.snapshots().isEmpty()) {
      fetch(Optional.empty(), head);
      return;
    }
    for (Snapshot snapshot : head.snapshots()) {
      try {
        fetch(Optional.of(snapshot), head);
        return;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** The present rows stay until the others are whole: they may be the last copy. */
  private void fetch(Optional<Snapshot> snapshot, LogBlock head)
      throws IOException, InterruptedException {
    BlockId start = snapshot.map(Snapshot::at).orElse(BlockId.origin(head.id().cluster()));
    try (var fetched = new DraftRows(this, start)) {
      if (snapshot.isPresent()) {
        LOG.info("fetching the catalog's rows from {}", snapshot.get());
        archive.read(snapshot.get(), fetched::load);
      }
      archive.replay(start, head, fetched::apply);
      fetched.install();
      snapshot.ifPresent(_ -> LOG.info("the catalog's rows have been fetched"));
    }
  }

  ReplayedRows create(BlockId at) throws IOException {
    return ReplayedRows.empty(store, newestLevel, at);
  }

  /** These rows, which have been kept, take the place of any others. */
  void install(ReplayedRows rows) throws IOException, InterruptedException {
    replaceBy(rows);
    recent.restart(read(CatalogView::logPosition));
  }

  private ReplayedRows replaceBy(ReplayedRows rows) {
    if (current.getAndSet(rows) instanceof ReplayedRows old) {
      old.database().discard();
    }
    return rows;
  }

  private ReplayedRows require() throws NotServing {
    if (current.get() instanceof ReplayedRows rows) {
      return rows;
    }
    throw NotServing.forNow("this keeper is fetching the catalog's rows");
  }

  private NotServing discard(ReplayedRows rows, DamagedRows damage) {
    if (current.compareAndSet(rows, null)) {
      LOG.warn("the catalog's rows are thrown away, and fetched again: {}", damage.getMessage());
      rows.database().discard();
    }
    return NotServing.forNow("this keeper's rows are damaged: " + damage.getMessage());
  }

  public void close() {
    if (current.getAndSet(null) instanceof ReplayedRows rows) {
      rows.database().close();
    }
  }
}
