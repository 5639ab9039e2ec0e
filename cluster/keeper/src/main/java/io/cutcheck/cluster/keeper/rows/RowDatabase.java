package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;

/**
 * Sorted rows. A crash may undo the latest writes, but never part of one or an earlier one alone.
 * Any method may throw {@link DamagedRows}.
 */
public interface RowDatabase {
  /** One state, which stays readable until it is closed, whatever becomes of the database. */
  interface View extends Rows, AutoCloseable {
    @Override
    void close();
  }

  /**
   * @throws Unavailable if the disk is full, which harms nothing
   */
  void write(List<Row> changes) throws Unavailable;

  /** Begins to put the writes so far beyond a crash's reach. */
  void flush() throws Unavailable;

  View view();

  /** Keeps the rows for the next process. */
  void close();

  /** Closes and deletes it. */
  void discard();
}
