package io.cutcheck.trace.columns;

import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.primitives.PrefixSums;
import java.util.List;

/** The entries of some columns by their owners. Those of one owner are in the order of the list. */
final class BlockRows {
  /** Where each owner's entries start, and then where the last ends. */
  private final int[] first;

  private final BlockColumn[] columns;
  private final int[] indexes;

  BlockRows(List<BlockColumn> inOrder, int lastOwner) {
    first = new int[lastOwner + 3];
    for (BlockColumn column : inOrder) {
      for (int i = 0; i < column.size; i++) {
        first[column.owners[i] + 2]++;
      }
    }
    PrefixSums.of(first);
    columns = new BlockColumn[first[first.length - 1]];
    indexes = new int[columns.length];
    for (BlockColumn column : inOrder) {
      for (int i = 0; i < column.size; i++) {
        int entry = first[column.owners[i] + 1]++;
        columns[entry] = column;
        indexes[entry] = i;
      }
    }
  }

  int first(int owner) {
    return first[owner];
  }

  BlockColumn column(int entry) {
    return columns[entry];
  }

  /** The entry's place in its column. */
  int index(int entry) {
    return indexes[entry];
  }
}
