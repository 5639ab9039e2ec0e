package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.RowSlice;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A large bucket, whose rows are taken a slice at a time. The slices form a segment tree: slice 1
 * is the whole, and the halves of slice s are 2s and 2s + 1. For each expression that is read from
 * the rows, each slice has its minimum and maximum, so that one evaluation can settle it.
 */
final class SlicedBucket implements RowSlice {
  static final int WHOLE = 1;

  /** A slice with fewer rows than this is taken row by row. */
  static final int SMALLEST = 4;

  final int firstRow;
  final int size;

  private final CaseContext context;
  private final QuantifiedName name;
  private final CandidateTable table;
  private final List<SliceExtremes> columns = new ArrayList<>();
  private final int slices;
  private LongSupplier sortKey;
  private long[] statesBefore;
  private long[] sumsBefore;
  private int hub = -1;
  private boolean withinGroup;
  private int slice;
  private int from;
  private int to;

  /** One expression's least and greatest value in each slice, side by side. */
  private static final class SliceExtremes {
    IntervalNode node;
    long[] bounds;
    boolean exactInRows = true;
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
    int count = 1;
    for (int rows = size; rows >= SMALLEST; rows = (rows + 1) / 2) {
      count *= 2;
    }
    this.slices = count;
  }

  /** Makes the name stand for this slice, whose rows go from one offset up to another, excluded. */
  void select(int newSlice, int newFrom, int newTo) {
    slice = newSlice;
    from = newFrom;
    to = newTo;
    name.slice = this;
  }

  /** Call this before taking any slice but the whole. */
  void sort() {
    if (sortKey != null) {
      long[] keys = new long[size];
      forEachRow(row -> keys[row] = sortKey.getAsLong());
      sortKey = null;
      if (IntStream.range(1, size).anyMatch(row -> keys[row] < keys[row - 1])) {
        int[] offsets = IntStream.range(0, size).toArray();
        LongArrays.radixSortIndirect(offsets, keys, true);
        table.permute(firstRow, offsets);
        statesBefore = null;
        sumsBefore = null;
        columns.clear();
      }
    }
  }

  @Override
  public void bound(IntervalNode node) {
    long[] bounds = columnOf(node).bounds;
    node.min = bounds[2 * slice];
    node.max = bounds[2 * slice + 1];
  }

  /** Whether the upper half of this slice has a greater, or a less, value of the node. */
  boolean upperHalfReachesFurther(int parent, IntervalNode node, boolean greater) {
    long[] bounds = columnOf(node).bounds;
    int lowerHalf = 4 * parent;
    return lowerHalf < bounds.length
        && (greater
            ? bounds[lowerHalf + 3] > bounds[lowerHalf + 1]
            : bounds[lowerHalf + 2] < bounds[lowerHalf]);
  }

  @Override
  public int hub() {
    if (hub < 0) {
      Run run = context.run;
      var rowsOf = new Int2IntOpenHashMap();
      forEachRow(
          _ -> {
            rowsOf.addTo(name.isState() ? name.member : run.processOf(run.send(name.member)), 1);
            rowsOf.addTo(name.isState() ? name.member : run.destination(name.member), 1);
          });
      hub =
          rowsOf
              .keySet()
              .intStream()
              .sorted()
              .reduce((a, b) -> rowsOf.get(b) > rowsOf.get(a) ? b : a)
              .orElseThrow();
      withinGroup =
          rowsOf
              .keySet()
              .intStream()
              .allMatch(process -> context.precedence.areGrouped(hub, process));
    }
    return hub;
  }

  @Override
  public boolean isWithinGroup() {
    hub();
    return withinGroup;
  }

  /** How many things the slice's rows stand for. */
  long members() {
    if (name.kind != QuantifiedName.NameKind.FIXED_STATE) {
      return to - from;
    }
    if (statesBefore == null) {
      statesBefore = prefixSums(() -> 1);
    }
    return statesBefore[to] - statesBefore[from];
  }

  /** Whether the node, which reads only this name, has a single value in each row. */
  boolean canSum(IntervalNode node) {
    return columnOf(node).exactInRows;
  }

  /** The sum over the slice. It is always asked for the same node. */
  long sum(IntervalNode node) {
    if (sumsBefore == null) {
      sumsBefore =
          prefixSums(
              () -> {
                node.evaluate();
                return node.min;
              });
    }
    return Math.subtractExact(sumsBefore[to], sumsBefore[from]);
  }

  private long[] prefixSums(LongSupplier value) {
    long[] sums = new long[size + 1];
    forEachRow(
        row -> {
          long width =
              name.kind == QuantifiedName.NameKind.FIXED_STATE ? name.to - name.from + 1 : 1;
          sums[row + 1] = Math.addExact(sums[row], Math.multiplyExact(value.getAsLong(), width));
        });
    return sums;
  }

  private SliceExtremes columnOf(IntervalNode node) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).node == node) {
        return columns.get(i);
      }
    }
    var column = new SliceExtremes();
    column.node = node;
    column.bounds = new long[2 * slices];
    name.borrow(() -> fill(column, WHOLE, 0, size));
    context.charge((long) size * node.cost());
    columns.add(column);
    return column;
  }

  /** Leaves the slice's extremes in the node too. */
  private void fill(SliceExtremes column, int filled, int start, int end) {
    IntervalNode node = column.node;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    if (end - start < SMALLEST) {
      for (int row = start; row < end; row++) {
        table.bind(firstRow + row);
        node.evaluate();
        column.exactInRows &= node.min == node.max;
        min = Math.min(min, node.min);
        max = Math.max(max, node.max);
      }
    } else {
      int middle = (start + end) >>> 1;
      fill(column, 2 * filled, start, middle);
      min = node.min;
      max = node.max;
      fill(column, 2 * filled + 1, middle, end);
      min = Math.min(min, node.min);
      max = Math.max(max, node.max);
    }
    node.min = min;
    node.max = max;
    if (filled < slices) {
      column.bounds[2 * filled] = min;
      column.bounds[2 * filled + 1] = max;
    }
  }

  private void forEachRow(IntConsumer visitor) {
    name.borrow(
        () -> {
          for (int row = 0; row < size; row++) {
            table.bind(firstRow + row);
            visitor.accept(row);
          }
        });
    context.charge(4L * size);
  }
}
