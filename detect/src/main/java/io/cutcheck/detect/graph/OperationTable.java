package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.Operations;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.loops.EventScan;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.HybridTable;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Lists the operations of a {@code not linearizable} at the full cut, and numbers them and their
 * keys.
 */
final class OperationTable {
  private static final int STEPS_PER_ROW = 30;

  /** As they were listed, and so perhaps several times. */
  final Operations rows;

  /** A row for each operation, sorted by call, answer, name, key and arguments. */
  final int[] sorted;

  /** By key, how many operations all earlier keys have; and at the end, their total. */
  final int[] keyStarts;

  /** The places in {@link #sorted} of each key's operations, once they are needed. */
  private Buckets ofKey;

  private final Trace trace;
  private final Meter meter;
  private final NodeTable nodes;
  private final LongBinaryOperator states;
  private final HybridTable keyOfNode = new HybridTable();
  private final IntArrayList nodeOfKey = new IntArrayList();

  // Of the row that is being added, the columns after its key's.
  private final long[] values;
  private final boolean[] areText;
  private final long[] times = new long[4];

  OperationTable(Tabular.NotLinearizable form, GraphContext context) {
    StringCodes codes = new StringCodes(context.trace());
    this.trace = context.trace();
    this.meter = context.meter();
    this.nodes = new NodeTable(codes);
    this.states = context.times(codes);
    this.rows = new Operations(form, codes::textOf, codes::codeOf);
    EventScan scan = new EventScan(trace, codes);
    this.values = new long[rows.width()];
    this.areText = new boolean[rows.width()];
    int[] end = context.order().greatest();
    for (int at = 0; at < form.generators().size(); at++) {
      int number = at;
      Expr.Aggregate generator = form.generators().get(at);
      Tabular.Row shape = (Tabular.Row) generator.body();
      Arrays.fill(values, 0);
      if (scan.add(at, generator)) {
        rows.expect(
            Math.min(
                trace.events().count() / 2, EngineLimits.GENERATED_ROWS / (1 + values.length)));
      } else if (!context
          .joins()
          .list(
              generator.clauses(),
              shape.columns(),
              end,
              end,
              codes,
              meter,
              row -> add(number, shape, row))) {
        interpret(number, generator, context);
      }
    }
    int[][] columns = new int[3][EventScan.MOST_ROWS];
    scan.run(meter, some -> add(some, form.operations().get(some.generator), columns));
    this.sorted = withoutCopies();
    this.keyStarts = new int[keys() + 1];
    for (int row : sorted) {
      keyStarts[rows.key(row) + 1]++;
    }
    for (int key = 0; key < keys(); key++) {
      keyStarts[key + 1] += keyStarts[key];
    }
  }

  private void add(EventScan.Rows some, Tabular.Row shape, int[][] columns) {
    charge(some.count);
    int[] keys = columns[0];
    nodes.of(shape.nodes().getFirst(), some, 0, keys);
    for (int row = 0; row < some.count; row++) {
      keys[row] = keyOf(keys[row]);
    }
    Arrays.fill(columns[2], Operations.UNANSWERED);
    int first = trace.events().first(some.process);
    for (int time = 0; time < shape.times().size(); time++) {
      int back = EventScan.stepsBack(shape.times().get(time));
      int[] events = columns[1 + time];
      for (int row = 0; row < some.count; row++) {
        events[row] = some.events[row] - back;
      }
      events[0] = events[0] < first ? ~some.process : events[0];
    }
    rows.addAll(some, keys, columns[1], columns[2]);
  }

  /** For a generator that is too much for a join. */
  private void interpret(int number, Expr.Aggregate generator, GraphContext context) {
    Tabular.Row shape = (Tabular.Row) generator.body();
    List<Expr> columns =
        shape.columns().stream().skip(shape.nodes().getFirst().values().size()).toList();
    GraphsAtCut.evaluator(context, Map.of(), meter)
        .loop(
            generator.clauses(),
            shape.columns(),
            inner -> {
              List<Supplier<Object>> row = Lists.map(columns, inner::compile);
              ToIntFunction<NodeTable> key = GraphsAtCut.nodesOf(shape, inner).getFirst();
              return () -> add(number, shape, row, key.applyAsInt(nodes));
            })
        .run();
  }

  private void add(int number, Tabular.Row shape, List<Supplier<Object>> row, int node) {
    int count = shape.values().size();
    for (int at = 0; at < row.size(); at++) {
      Object value = row.get(at).get();
      long code = value instanceof String text ? nodes.codes().codeOf(text) : (Long) value;
      if (at < count) {
        values[at] = code;
        areText[at] = value instanceof String;
      } else {
        times[at - count] = code;
      }
    }
    add(number, shape, node);
  }

  private void add(int number, Tabular.Row shape, RowCursor row) {
    Tabular.NodeExpr key = shape.nodes().getFirst();
    int column = key.values().size();
    for (int at = 0; at < shape.values().size(); at++, column++) {
      values[at] = row.value(column);
      areText[at] = row.isText(column);
    }
    for (int at = 0; at < 2 * shape.times().size(); at++) {
      times[at] = row.value(column + at);
    }
    add(number, shape, nodes.of(key, row, 0));
  }

  private void add(int number, Tabular.Row shape, int node) {
    charge(1);
    int key = keyOf(node);
    int answer =
        shape.times().size() == 1
            ? Operations.UNANSWERED
            : (int) states.applyAsLong(times[2], times[3]);
    rows.add(number, key, values, areText, (int) states.applyAsLong(times[0], times[1]), answer);
  }

  private void charge(int count) {
    meter.charge((long) count * (STEPS_PER_ROW + values.length));
    if (rows.size() * (2L + values.length) > 4L * EngineLimits.GENERATED_ROWS) {
      throw new TooManyRows("it has too many operations");
    }
  }

  private int keyOf(int node) {
    int key = keyOfNode.intern(node, keys());
    if (key == keys()) {
      nodeOfKey.add(node);
    }
    return key;
  }

  private int[] withoutCopies() {
    int processes = trace.processNames().size();
    Buckets byCall =
        Buckets.of(
            rows.size(),
            processes + trace.events().first(processes),
            row -> processes + rows.call(row));
    int[] all = byCall.members();
    int count = 0;
    for (int start = 0, end; start < all.length; start = end) {
      end = byCall.end(processes + rows.call(all[start]));
      if (end - start > 1) {
        meter.charge((long) STEPS_PER_ROW * (end - start));
        IntArrays.quickSort(all, start, end, this::compare);
      }
      for (int at = start; at < end; at++) {
        if (at == start || compare(all[count - 1], all[at]) != 0) {
          all[count++] = all[at];
        }
      }
    }
    return Arrays.copyOf(all, count);
  }

  /** They have one call. */
  private int compare(int one, int other) {
    int sign = Integer.compare(rows.answer(one), rows.answer(other));
    sign = sign != 0 ? sign : rows.shape(one).name().compareTo(rows.shape(other).name());
    if (sign == 0 && rows.key(one) != rows.key(other)) {
      sign = keyName(rows.key(one)).compareTo(keyName(rows.key(other)));
    }
    sign =
        sign != 0
            ? sign
            : Integer.compare(rows.shape(one).values().size(), rows.shape(other).values().size());
    return sign != 0 ? sign : rows.compareArguments(one, other);
  }

  int keys() {
    return nodeOfKey.size();
  }

  /** A row for each of a key's operations. */
  int[] rowsOf(int key) {
    if (ofKey == null) {
      ofKey = Buckets.of(sorted.length, keys(), place -> rows.key(sorted[place]));
    }
    int[] found = ofKey.of(key);
    Arrays.setAll(found, at -> sorted[found[at]]);
    return found;
  }

  int countOf(int key) {
    return keyStarts[key + 1] - keyStarts[key];
  }

  /** By row, the place by which a proof names it. */
  int[] places() {
    int[] places = new int[rows.size()];
    for (int place = 0; place < sorted.length; place++) {
      places[sorted[place]] = place;
    }
    return places;
  }

  GraphNode keyName(int key) {
    return nodes.describe(nodeOfKey.getInt(key));
  }

  String textOf(long code) {
    return nodes.codes().textOf(code);
  }

  /** Of a call or an answer. */
  int processOf(int time) {
    return time < 0 ? ~time : trace.events().processOf(time);
  }

  String placeOf(int time) {
    return time < 0
        ? "the start of " + trace.processNames().get(~time)
        : trace.fileOf(processOf(time)) + ":" + trace.lineOf(time);
  }
}
