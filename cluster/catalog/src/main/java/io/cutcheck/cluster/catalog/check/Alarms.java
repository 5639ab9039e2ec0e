package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** The checks for which two results have differed, which is a bug. */
public final class Alarms {
  private static final int MOST = 1000;
  private static final Table<String> ALARMS = new Table<>("alarm", String.class);

  private Alarms() {}

  /** The first alarm of each check is kept, while there is room. */
  public static void raise(Transaction tx, CheckId check, String message) {
    if (!ALARMS.has(tx, check.run(), check.name()) && all(tx).size() < MOST) {
      ALARMS.put(tx, message, check.run(), check.name());
    }
  }

  public static List<String> all(Rows rows) {
    return ALARMS.values(rows).toList();
  }
}
