package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.catalog.cluster.FormatUpgrade;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.order.DueWork;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/**
 * A catalog in one process, for tests: each command is a block of its own, and requests and answers
 * pass through JSON as they would between nodes. It works off what is due after each command.
 */
public final class MemoryCatalog implements Catalog {
  private static final class Watcher {
    private final Key prefix;
    private final Runnable listener;

    Watcher(Key prefix, Runnable listener) {
      this.prefix = prefix;
      this.listener = listener;
    }
  }

  private final MemoryRows rows = new MemoryRows();
  private final List<Watcher> watchers = new CopyOnWriteArrayList<>();
  private long position = 1;

  public MemoryCatalog() {
    var tx = new Transaction(rows, position);
    HistoryTable.raiseLevel(tx, FormatLevel.NEWEST);
    rows.apply(tx.changes());
  }

  @Override
  public <R> R execute(Command<R> command) throws Unavailable {
    Answer answer = commit(overTheWire(Envelope.of(command), Envelope.class)::execute);
    while (inspect(DueWork::isDue)) {
      commit(
          tx -> {
            DueWork.step(tx);
            return null;
          });
    }
    return overTheWire(answer, Answer.class).to(command);
  }

  /** Treats the rows as those of an older version. */
  public synchronized void upgrade(RowConversion conversion) throws Unavailable {
    rows.apply(List.of(new Row(Key.EMPTY.with("history", "level"), null)));
    while (FormatUpgrade.isDue(rows)) {
      position++;
      var tx = new Transaction(rows, position);
      new FormatUpgrade(List.of(conversion)).step(tx);
      rows.apply(tx.changes());
    }
  }

  /** Makes a block of whatever the work writes. */
  public <R> R commit(Function<Transaction, R> work) {
    R result;
    List<Row> changes;
    synchronized (this) {
      var tx = new Transaction(rows, position + 1);
      result = work.apply(tx);
      changes = tx.changes();
      rows.apply(changes);
      position++;
    }
    for (Watcher watcher : watchers) {
      if (changes.stream().anyMatch(change -> change.key().startsWith(watcher.prefix))) {
        watcher.listener.run();
      }
    }
    return result;
  }

  @Override
  public synchronized <R> R read(Query<R> query) throws Unavailable {
    Answer answer = overTheWire(Envelope.of(query), Envelope.class).read(rows);
    return overTheWire(answer, Answer.class).to(query);
  }

  /** Looks at the rows themselves. */
  public synchronized <R> R inspect(Function<Rows, R> look) {
    return look.apply(rows);
  }

  private static <T> T overTheWire(T message, Class<T> type) {
    return CatalogCodec.read(CatalogCodec.write(message), type);
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    return read(query);
  }

  @Override
  public long barrier() {
    return position();
  }

  @Override
  public synchronized long position() {
    return position;
  }

  @Override
  public Watch watch(Key prefix, Runnable listener) {
    var watcher = new Watcher(prefix, listener);
    watchers.add(watcher);
    return () -> watchers.remove(watcher);
  }
}
