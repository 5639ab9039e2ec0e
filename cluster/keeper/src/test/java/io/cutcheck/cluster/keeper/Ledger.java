package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.keeper.upkeep.MembershipRecorder;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** A table for tests: numbered entries, each with a digest of all before it. */
public final class Ledger {
  static final Table<Entry> ENTRIES = new Table<>("ledger", Entry.class);
  static final Table<Entry> LAST = new Table<>("ledger-last", Entry.class);
  private static final Table<byte[]> BALLAST = new Table<>("ledger-ballast", byte[].class);
  private static final int BALLAST_ROW_BYTES = 20_000;

  private Ledger() {}

  public record Entry(String name, long number, long digest) {
    static final Entry NONE = new Entry("", 0, 0);

    Entry next(String following) {
      return new Entry(following, number + 1, 1_000_003 * digest + following.hashCode());
    }
  }

  /**
   * Adds an entry unless there is one of that name.
   *
   * @param ballast how many bytes it also writes, which don't compress
   */
  public record Append(String name, int ballast) implements Command<Entry> {
    @Override
    public Entry apply(Transaction tx) {
      return ENTRIES.get(tx, name).orElseGet(() -> add(tx));
    }

    private Entry add(Transaction tx) {
      Entry entry = new Last().read(tx).next(name);
      ENTRIES.put(tx, entry, name);
      LAST.put(tx, entry);
      var random = new Random(entry.digest);
      for (int row = 0; row * BALLAST_ROW_BYTES < ballast; row++) {
        var bytes = new byte[Math.min(ballast, BALLAST_ROW_BYTES)];
        random.nextBytes(bytes);
        BALLAST.put(tx, bytes, row);
      }
      return entry;
    }
  }

  public record Last() implements Query<Entry> {
    @Override
    public Entry read(Rows rows) {
      return LAST.get(rows).orElse(Entry.NONE);
    }
  }

  /** In the order of their numbers. */
  public record All() implements Query<List<Entry>> {
    @Override
    public List<Entry> read(Rows rows) {
      return ENTRIES.values(rows).sorted(Comparator.comparingLong(Entry::number)).toList();
    }
  }

  /** Changes nothing. */
  public record Peek() implements Command<Entry> {
    @Override
    public Entry apply(Transaction tx) {
      return new Last().read(tx);
    }
  }

  /** The numbers that the leader keeps. */
  public record State(long clock, int level, long forcedAt, List<String> members) {}

  public record GetState() implements Query<State> {
    @Override
    public State read(Rows rows) {
      return new State(
          ClusterState.clock(rows),
          HistoryTable.level(rows),
          HistoryTable.forcedAt(rows),
          MembershipRecorder.listed(rows));
    }
  }
}
