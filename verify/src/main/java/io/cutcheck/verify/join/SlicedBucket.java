package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.MinMaxTree;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.RowSlice;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A large bucket, whose rows are taken a slice at a time. For each expression that is read from its
 * rows it keeps the minima and maxima, so that one evaluation can settle a whole slice.
 */
final class SlicedBucket implements RowSlice {
  final int firstRow;
  final int size;

  private final CaseContext context;
  private final QuantifiedName name;
  private final CandidateTable table;
  private final List<NodeColumn> columns = new ArrayList<>();
  private LongSupplier sortKey;
  private long[] statesBefore;
  private int from;
  private int to;

  /** One expression's interval in each row, and the last slice that was asked for. */
  private static final class NodeColumn {
    IntervalNode node;
    long[] minima;
    long[] maxima;
    MinMaxTree tree;
    long[] sums;
    int from;
    int to;
    long min;
    long max;
  }

  /** The sort key is read with the name bound to a row. It may be null. */
  SlicedBucket(
      CaseContext context,
      QuantifiedName name,
      CandidateTable table,
      int bucket,
      LongSupplier sortKey) {
    this.context = context;
    this.name = name;
    this.table = table;
    this.sortKey = sortKey;
    this.firstRow = table.firstRow(bucket);
    this.size = table.firstRow(bucket + 1) - firstRow;
  }

  /** Makes the name stand for the rows from one offset up to another, excluded. */
  void select(int newFrom, int newTo) {
    from = newFrom;
    to = newTo;
    name.slice = this;
  }

  /** Call this before taking any slice but the whole. */
  void sort() {
    if (sortKey != null) {
      long[] keys = new long[size];
      forEachRow(row -> keys[row] = sortKey.getAsLong());
      int[] offsets = IntStream.range(0, size).toArray();
      LongArrays.radixSortIndirect(offsets, keys, true);
      table.permute(firstRow, offsets);
      sortKey = null;
      statesBefore = null;
      columns.clear();
    }
  }

  @Override
  public void bound(IntervalNode node) {
    NodeColumn column = columnOf(node);
    if (column.from != from || column.to != to) {
      column.tree.bound(from, to, node);
      column.from = from;
      column.to = to;
      column.min = node.min;
      column.max = node.max;
    }
    node.min = column.min;
    node.max = column.max;
  }

  /** How many things the slice's rows stand for. */
  long members() {
    if (name.kind != QuantifiedName.Kind.FIXED_STATE) {
      return to - from;
    }
    if (statesBefore == null) {
      statesBefore = new long[size + 1];
      forEachRow(row -> statesBefore[row + 1] = statesBefore[row] + width());
    }
    return statesBefore[to] - statesBefore[from];
  }

  /** Whether the node, which reads only this name, has a single value in each row. */
  boolean canSum(IntervalNode node) {
    NodeColumn column = columnOf(node);
    return column.minima == column.maxima;
  }

  long sum(IntervalNode node) {
    NodeColumn column = columnOf(node);
    if (column.sums == null) {
      long[] sums = new long[size + 1];
      forEachRow(
          row ->
              sums[row + 1] =
                  Math.addExact(sums[row], Math.multiplyExact(column.minima[row], width())));
      column.sums = sums;
    }
    return Math.subtractExact(column.sums[to], column.sums[from]);
  }

  private long width() {
    return name.kind == QuantifiedName.Kind.FIXED_STATE ? name.to - name.from + 1 : 1;
  }

  private NodeColumn columnOf(IntervalNode node) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).node == node) {
        return columns.get(i);
      }
    }
    var column = new NodeColumn();
    column.node = node;
    column.minima = new long[size];
    column.maxima = column.minima;
    forEachRow(
        row -> {
          node.evaluate();
          if (node.min != node.max && column.maxima == column.minima) {
            column.maxima = column.minima.clone();
          }
          column.minima[row] = node.min;
          column.maxima[row] = node.max;
        });
    column.tree = new MinMaxTree(column.minima, column.maxima, size);
    columns.add(column);
    return column;
  }

  private void forEachRow(IntConsumer visitor) {
    name.borrow(
        () -> {
          for (int row = 0; row < size; row++) {
            table.bind(firstRow + row);
            visitor.accept(row);
            context.charge(4);
          }
        });
  }
}
