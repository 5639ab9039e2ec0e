package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import io.cutcheck.cluster.keeper.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One disk's rows in sorted maps. A crash takes each database back to an earlier write. */
final class MemoryRowStore implements RowStore {
  private final RandomGenerator random;
  private final List<Database> databases = new ArrayList<>();
  private boolean full;
  private boolean dropsRows;

  MemoryRowStore(RandomGenerator random) {
    this.random = random;
  }

  /** What a crash now would leave. Whatever the dead process still does to this one is lost. */
  MemoryRowStore afterCrash() {
    var left = new MemoryRowStore(random);
    left.dropsRows = dropsRows;
    for (Database database : databases) {
      Database copy = left.new Database();
      copy.rows = database.flushed;
      copy.flushed = database.flushed;
      copy.damaged = database.damaged;
      left.databases.add(copy);
    }
    return left;
  }

  /** Some later read or write finds out. */
  void damage() {
    databases.forEach(database -> database.damaged = true);
  }

  void setFull(boolean full) {
    this.full = full;
  }

  /** A planted bug: now and then a flush has the position of a write, but not its rows. */
  void dropRows() {
    dropsRows = true;
  }

  int size() {
    return databases.size();
  }

  @Override
  public List<RowDatabase> recover() {
    return List.copyOf(databases.reversed());
  }

  @Override
  public RowDatabase create() throws Unavailable {
    requireRoom();
    databases.add(new Database());
    return databases.getLast();
  }

  private void requireRoom() throws Unavailable {
    if (full) {
      throw new Unavailable("the disk is full");
    }
  }

  private final class Database implements RowDatabase {
    private MemoryRows rows = new MemoryRows();
    private MemoryRows flushed = rows;
    private boolean damaged;

    @Override
    public void write(List<Row> changes) throws Unavailable {
      requireRoom();
      check();
      MemoryRows before = rows;
      rows = rows.copy();
      rows.apply(changes);
      if (random.nextInt(10) == 0) {
        flushed = rows;
        if (dropsRows && !changes.isEmpty()) {
          flushed = before.copy();
          flushed.apply(List.of(changes.getLast()));
        }
      }
    }

    @Override
    public void flush() {
      if (random.nextBoolean()) {
        flushed = rows;
      }
    }

    private void check() {
      if (damaged && random.nextInt(20) == 0) {
        throw new DamagedRows("a block fails its checksum", null);
      }
    }

    @Override
    public View view() {
      MemoryRows state = rows;
      return new View() {
        @Override
        public byte[] get(Key key) {
          check();
          return state.get(key);
        }

        @Override
        public List<Row> scan(Key from, Key before, int limit) {
          check();
          return state.scan(from, before, limit);
        }

        @Override
        public void close() {
          // The state is immutable, and holds nothing.
        }
      };
    }

    @Override
    public void close() {
      flushed = rows;
    }

    @Override
    public void discard() {
      databases.remove(this);
    }
  }
}
