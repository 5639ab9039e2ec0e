package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Shapes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.Split;
import io.cutcheck.detect.join.interval.Splits;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The members of a name that its own conditions allow, as rows: messages, keys, or ranges of a
 * process's states. A table of a map's holders has both a range and a key in each row.
 */
final class Table {
  private static final int MOST_SAMPLES = 8 * Batch.CAPACITY;

  /** So many times the root of the rows give 32 collisions for each row of a typical bucket. */
  private static final int SAMPLES_A_ROOT = 8;

  /** Binds the table's names to its rows, whatever the cut. */
  final Scope scope;

  private final List<BoundName> names;
  private final int[] slots;
  private final int[][] columns;
  private int size;
  private boolean oneRowEach;

  /** By shape, so that tables with the same rows can share them. */
  private Set<Object> met = new HashSet<>();

  private Map<Object, Boolean> singleValued = new HashMap<>();
  private Map<List<Object>, Double> expectedBuckets = new HashMap<>();
  private final Batch batch = new Batch();

  /** A key comes last among the names. */
  Table(Scope scope, List<BoundName> names) {
    this.scope = scope;
    this.names = names;
    var all = new IntArrayList(4);
    for (BoundName name : names) {
      for (int offset = 0; offset < (name.isState() ? 3 : 1); offset++) {
        all.add(scope.slotOf(name) + offset);
      }
    }
    this.slots = all.toIntArray();
    this.columns = new int[slots.length][];
    Arrays.setAll(columns, _ -> new int[Batch.CAPACITY]);
  }

  /** The name of a state or a message, or null if there is only a key. */
  BoundName member() {
    return names.getFirst().isKey() ? null : names.getFirst();
  }

  /** The name of the key, or else the only name. */
  BoundName key() {
    return names.getLast();
  }

  List<BoundName> names() {
    return names;
  }

  int size() {
    return size;
  }

  /** The values of one slot of the {@link #scope}, by row. */
  int[] column(int slot) {
    return columns[slot - slots[0] < columns.length - 1 ? slot - slots[0] : columns.length - 1];
  }

  /** Whether a process, with its key if any, may have only one row in each bucket. */
  boolean hasOneRowEach() {
    return oneRowEach;
  }

  void requireOneRowEach() {
    oneRowEach = true;
  }

  /** Whether the value follows from a row alone, whatever else the cut holds. */
  boolean determines(Scalar scalar) {
    Set<BoundName> free = Scalars.freeNames(scalar);
    return !free.isEmpty() && names.containsAll(free) && Scalars.ignoresCut(scalar);
  }

  /** Equal for what two tables determine alike. */
  Object shapeOf(Scalar scalar) {
    return Shapes.of(scalar, names::indexOf);
  }

  /** Takes the rows of a table of other names, which nothing will change. */
  void shareRowsOf(Table other) {
    System.arraycopy(other.columns, 0, columns, 0, columns.length);
    size = other.size;
    met = other.met;
    singleValued = other.singleValued;
    expectedBuckets = other.expectedBuckets;
  }

  boolean sharesRowsWith(Table other) {
    return columns[0] == other.columns[0];
  }

  /** Whether the condition was true throughout each row as it was added. */
  boolean meets(Scalar condition) {
    return determines(condition) && met.contains(shapeOf(condition));
  }

  void markAsMet(Scalar condition) {
    met.add(shapeOf(condition));
  }

  void markAsSingle(Scalar scalar) {
    singleValued.put(shapeOf(scalar), true);
  }

  /** Whether the scalar has one value in each row, so that the rows can be hashed by it. */
  boolean hasSingleValues(Scalar scalar) {
    return determines(scalar)
        && singleValued.computeIfAbsent(shapeOf(scalar), _ -> testSingleValues(scalar));
  }

  /** Reads a scalar of the rows. A column sees that it is constant where intervals might not. */
  Node compile(Scalar scalar) {
    boolean ofRange =
        names.getFirst().isState()
            && scalar instanceof Scalar.Apply
            && ColumnStore.onlyState(scalar).isPresent();
    return ofRange ? scope.column(scalar) : scope.compile(scalar);
  }

  private boolean testSingleValues(Scalar scalar) {
    Node node = compile(scalar);
    for (int start = 0; start < size && !node.isExact(); start += Batch.CAPACITY) {
      node.evaluate(rowsFrom(start));
      if (!Arrays.equals(node.low, 0, batch.size(), node.high, 0, batch.size())) {
        return false;
      }
    }
    return true;
  }

  /** How many rows share these values with a typical row, by the collisions in a sample. */
  double expectedBucket(List<Scalar> sides) {
    return sides.isEmpty() || size == 0
        ? size
        : expectedBuckets.computeIfAbsent(
            Lists.map(sides, this::shapeOf), _ -> sampleBuckets(sides));
  }

  /** About how many different values the rows have on these sides. */
  int expectedValues(List<Scalar> sides) {
    return (int) (size / Math.max(1, expectedBucket(sides)));
  }

  private double sampleBuckets(List<Scalar> sides) {
    List<Node> nodes = Lists.map(sides, this::compile);
    long enough = (long) (SAMPLES_A_ROOT * Math.sqrt(size));
    int[] sample = new int[Math.min(size, Math.clamp(enough, Batch.CAPACITY, MOST_SAMPLES))];
    var random = new SplittableRandom(0);
    for (int at = 0; at < sample.length; at++) {
      sample[at] = sample.length == size ? at : random.nextInt(size);
    }
    TupleIndex tuples = new TupleIndex(nodes, sample.length, 1);
    int[] ids = new int[Batch.CAPACITY];
    int[] counts = new int[sample.length];
    long collisions = 0;
    for (int start = 0; start < sample.length; start += Batch.CAPACITY) {
      Batch rows = rows(sample, start, Math.min(sample.length, start + Batch.CAPACITY));
      nodes.forEach(node -> node.evaluate(rows));
      tuples.add(Batch.ALL_ROWS, rows.size(), ids);
      for (int row = 0; row < rows.size(); row++) {
        collisions += counts[ids[row]]++;
      }
    }
    double others = 2.0 * collisions / sample.length * size / sample.length;
    return size == sample.length
        ? 1 + others
        : Math.max(1, others); // a sample may draw a row twice
  }

  /** The event that a cut must have for the row to be in its domain, or -1. */
  int openingEvent(int row) {
    Trace trace = scope.context.trace;
    return switch (names.getFirst().sort()) {
      case KEY -> -1;
      case CURRENT_STATE, PAST_STATE ->
          columns[1][row] == 0 ? -1 : trace.events().event(columns[0][row], columns[1][row]);
      case SENT_MESSAGE, IN_FLIGHT_MESSAGE -> trace.messages().sendEvent(columns[0][row]);
      case RECEIVED_MESSAGE -> trace.messages().receiveEvent(columns[0][row]);
    };
  }

  /** The event that such a cut must lack, or -1. */
  int closingEvent(int row) {
    Trace trace = scope.context.trace;
    return switch (names.getFirst().sort()) {
      case CURRENT_STATE ->
          columns[2][row] == trace.events().countOf(columns[0][row])
              ? -1
              : trace.events().event(columns[0][row], columns[2][row] + 1);
      case IN_FLIGHT_MESSAGE -> trace.messages().receiveEvent(columns[0][row]);
      default -> -1;
    };
  }

  /** As many rows as fit a batch. It is valid until the next call. */
  Batch rowsFrom(int start) {
    batch.setSize(Math.min(Batch.CAPACITY, size - start));
    for (int i = 0; i < slots.length; i++) {
      System.arraycopy(columns[i], start, batch.column(slots[i]), 0, batch.size());
    }
    scope.context.meter.charge(Filter.STEPS_PER_BATCH + 2L * batch.size());
    return batch;
  }

  /** The rows whose numbers are in a stretch of the array. It is valid until the next call. */
  Batch rows(int[] numbers, int start, int end) {
    batch.setSize(end - start);
    for (int i = 0; i < slots.length; i++) {
      int[] target = batch.column(slots[i]);
      for (int place = start; place < end; place++) {
        target[place - start] = columns[i][numbers[place]];
      }
    }
    scope.context.meter.charge(Filter.STEPS_PER_BATCH + 4L * batch.size());
    return batch;
  }

  void append(Batch rows) {
    for (int i = 0; i < slots.length; i++) {
      if (size + rows.size() > columns[i].length) {
        columns[i] = Arrays.copyOf(columns[i], 2 * columns[i].length);
      }
      System.arraycopy(rows.column(slots[i]), 0, columns[i], size, rows.size());
    }
    size += rows.size();
  }

  /** Joins the ranges of one process and key that touch or, with {@code acrossGaps}, all. */
  void joinRanges(boolean acrossGaps) {
    int[] process = columns[0];
    int[] from = columns[1];
    int[] to = columns[2];
    int[] key = columns[names.size() == 1 ? 0 : 3];
    int last = -1;
    for (int row = 0; row < size; row++) {
      if (last < 0
          || process[row] != process[last]
          || key[row] != key[last]
          || !acrossGaps && from[row] > to[last] + 1) {
        last++;
        process[last] = process[row];
        key[last] = key[row];
        from[last] = from[row];
      }
      to[last] = to[row];
    }
    size = last + 1;
  }

  /** If a later row has the same process and key, widens the row to span it. */
  boolean absorbs(int row, int later) {
    int[] key = columns[names.size() == 1 ? 0 : 3];
    boolean same = columns[0][row] == columns[0][later] && key[row] == key[later];
    columns[2][row] = columns[2][same ? later : row];
    return same;
  }

  /** How many states its rows span, which must be of states. */
  long states() {
    long states = size;
    for (int row = 0; row < size; row++) {
      states += columns[2][row] - columns[1][row];
    }
    return states;
  }

  /** Cuts each range at all changes of one read, which must not need another cut first. */
  void cutAtChanges(Node read) {
    Table parts = new Table(scope, names);
    Splits splits = new Splits();
    for (int start = 0; start < size; start += Batch.CAPACITY) {
      read.evaluate(rowsFrom(start));
      splits.reset(0);
      read.proposeSplits(batch, Batch.ALL_ROWS, batch.size(), splits);
      int before = parts.size;
      parts.appendParts(batch, splits);
      scope.context.meter.charge(2L * (parts.size - before));
    }
    System.arraycopy(parts.columns, 0, columns, 0, columns.length);
    size = parts.size;
  }

  private void appendParts(Batch rows, Splits splits) {
    int[] process = rows.column(slots[0]);
    int[] key = rows.column(slots[names.size() == 1 ? 0 : 3]);
    int[] from = rows.column(slots[1]);
    int[] to = rows.column(slots[2]);
    for (int row = 0; row < rows.size(); row++) {
      Split split = splits.of(row);
      int changes = split == null ? 0 : split.count();
      int first = from[row];
      for (int change = 0; change <= changes; change++) {
        int next = change == changes ? to[row] + 1 : split.stateAfter(change);
        appendRange(process[row], first, next - 1, key[row]);
        first = next;
      }
    }
  }

  private void appendRange(int process, int from, int to, int key) {
    if (size == columns[0].length) {
      Arrays.setAll(columns, i -> Arrays.copyOf(columns[i], 2 * size));
    }
    columns[names.size() == 1 ? 0 : 3][size] = key;
    columns[0][size] = process;
    columns[1][size] = from;
    columns[2][size++] = to;
  }
}
