package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * The nodes that take no new files, and hand over those that they have.
 *
 * @param nodes sorted
 * @param givenUp those of them that were down when they were drained. No file waits for these,
 *     whereas one that only restarts during its drain may have the last copy
 * @param at the block that last set the list
 */
public record DrainList(List<String> nodes, List<String> givenUp, long at) {
  public static final DrainList EMPTY = new DrainList(List.of(), List.of(), 0);

  private static final Table<DrainList> LIST = new Table<>("drain", DrainList.class);

  public static DrainList read(Rows rows) {
    return LIST.get(rows, "").orElse(EMPTY);
  }

  /** For a watch. */
  public static Key key() {
    return LIST.key();
  }

  public void write(Transaction tx) {
    LIST.put(tx, this, "");
  }
}
