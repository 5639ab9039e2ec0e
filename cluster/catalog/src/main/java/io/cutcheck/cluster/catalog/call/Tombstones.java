package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.stream.Stream;

/**
 * The blocks at which clients have deleted things, by the keys of their rows. A thing that is there
 * carries its block in its row. Absences are forgotten in time, and calls from before are refused.
 */
public final class Tombstones {
  private record Absence(long at, long clock) {}

  private static final Table<Absence> ABSENCES = new Table<>("absence", Absence.class);
  private static final Table<Key> BY_AGE = new Table<>("absence-age", Key.class);
  private static final Counter HORIZON = new Counter("absence-horizon");

  private Tombstones() {}

  /** The block that last deleted the thing, or zero. */
  public static long at(Rows rows, Key thing) {
    return ABSENCES.get(rows, thing.parts().toArray()).map(Absence::at).orElse(0L);
  }

  /** Begins the keys of the absences of all things whose keys begin so. */
  public static Key keyOf(Key things) {
    return ABSENCES.key(things.parts().toArray());
  }

  /** Notes that this block deletes the thing, whether or not it was there. */
  public static void note(Transaction tx, Key thing) {
    Object[] parts = thing.parts().toArray();
    ABSENCES.get(tx, parts).ifPresent(old -> tx.write(BY_AGE.key(old.clock).with(parts), null));
    long clock = ClusterState.clock(tx);
    ABSENCES.put(tx, new Absence(tx.position(), clock), parts);
    tx.write(BY_AGE.key(clock).with(parts), CatalogCodec.write(thing));
  }

  /** The last block whose absences may have been forgotten. */
  public static long horizon(Rows rows) {
    return HORIZON.get(rows);
  }

  /** The places, in the order of age, of those from before that reading of the cluster's clock. */
  public static Stream<Key> before(Rows rows, long clock) {
    return BY_AGE.keysBefore(rows, BY_AGE.key(clock));
  }

  public static void forget(Transaction tx, Key place) {
    Key thing = tx.get(place, Key.class);
    HORIZON.set(tx, Math.max(horizon(tx), at(tx, thing)));
    ABSENCES.delete(tx, thing.parts().toArray());
    tx.write(place, null);
  }
}
