package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.WriteId;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.NodeNumbers;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The operations that the generators of a {@code not linearizable} yield at the full cut. Values
 * are numbered across all keys. An <em>operation</em> is a read's number, or the complement of the
 * value that a write or swap stores. A call or an answer is an event, or for a state 0 the
 * complement of its process.
 */
final class RegisterHistory {
  static final int NONE = Integer.MIN_VALUE;

  private static final int STEPS_PER_ROW = 20;

  /** By key, its zero. */
  final IntArrayList zeros = new IntArrayList();

  // By value: its key, the call that stores it, and the value that this must find.
  final IntArrayList keys = new IntArrayList();
  final IntArrayList storedAt = new IntArrayList();
  final IntArrayList replaced = new IntArrayList();

  // By read.
  final IntArrayList found = new IntArrayList();
  final IntArrayList calledAt = new IntArrayList();
  final IntArrayList answeredAt = new IntArrayList();

  private final Run run;
  private final CheckScope scope;
  private final CheckScope.EventOrdering ordering;
  private final NodeNumbers nodes;
  private final CheckScope.RowTimes states;
  private final Int2IntOpenHashMap keyOfNode = new Int2IntOpenHashMap();
  private final IntArrayList nodeOfKey = new IntArrayList();
  private final List<Long2IntOpenHashMap> valuesByKey = new ArrayList<>();
  private final LongArrayList contents = new LongArrayList();
  private boolean areText;
  private boolean isValid = true;

  RegisterHistory(Tabular.NotLinearizable form, CheckScope scope) {
    this.run = scope.run();
    this.scope = scope;
    this.ordering = scope.ordering();
    this.nodes = new NodeNumbers(run);
    this.states = scope.times();
    int[] full = CutInterval.whole(scope.order()).upper();
    for (Expr.Aggregate generator : form.generators()) {
      Tabular.Row shape = (Tabular.Row) generator.body();
      if (CheckScope.isJoinable(generator)) {
        scope
            .joins()
            .list(
                generator,
                new CutInterval(scope.order(), full, full),
                scope.meter(),
                row -> add(shape, row.values, row.areText));
      } else {
        scope.at(run.fullCut()).forEachRow(generator, (values, types) -> add(shape, values, types));
      }
    }
  }

  /**
   * Whether no two operations store one value, none stores a zero, and each read is called before
   * it is answered.
   */
  boolean isValid() {
    return isValid;
  }

  private void add(Tabular.Row shape, long[] row, boolean[] types) {
    scope.meter().charge(STEPS_PER_ROW);
    if (keys.size() + found.size() > CheckerLimits.MOST_ROWS) {
      throw new CheckerLimitReached("there are too many operations for the checker");
    }
    int key = keyOf(nodes.of(shape.nodes().getFirst(), row, types, 0));
    int times = row.length - 2 * shape.times().size();
    int value = valueOf(key, row[times - 1]);
    int call = states.at(row, times);
    areText = types[times - 1];
    if (shape.kind() == Tabular.RowKind.READ) {
      int answer = states.at(row, times + 2);
      isValid &= answer >= 0 && (call < 0 || call != answer && ordering.isNoLater(call, answer));
      found.add(value);
      calledAt.add(call);
      answeredAt.add(answer);
    } else {
      int old = shape.kind() == Tabular.RowKind.SWAP ? valueOf(key, row[times - 2]) : NONE;
      isValid &=
          value != zeros.getInt(key)
              && (storedAt.getInt(value) == NONE
                  || storedAt.getInt(value) == call && replaced.getInt(value) == old);
      storedAt.set(value, call);
      replaced.set(value, old);
    }
  }

  private int keyOf(int node) {
    if (!keyOfNode.containsKey(node)) {
      keyOfNode.put(node, zeros.size());
      nodeOfKey.add(node);
      valuesByKey.add(new Long2IntOpenHashMap(2));
      zeros.add(valueOf(zeros.size(), 0));
    }
    return keyOfNode.get(node);
  }

  private int valueOf(int key, long content) {
    int value = valuesByKey.get(key).getOrDefault(content, keys.size());
    if (value == keys.size()) {
      valuesByKey.get(key).put(content, value);
      keys.add(key);
      contents.add(content);
      storedAt.add(NONE);
      replaced.add(NONE);
    }
    return value;
  }

  /** {@link #NONE} if no operation has this key. */
  int key(GraphNode name) {
    return keyOfNode.getOrDefault(nodes.of(name), NONE);
  }

  int valueOf(int operation) {
    return operation < 0 ? ~operation : found.getInt(operation);
  }

  int keyOfOperation(int operation) {
    return keys.getInt(valueOf(operation));
  }

  int callOf(int operation) {
    return operation < 0 ? storedAt.getInt(~operation) : calledAt.getInt(operation);
  }

  /** Gives each value the name that a proof has for it. */
  IntToLongFunction writeIds() {
    long[] ofKey =
        nodeOfKey.intStream().mapToLong(node -> WriteId.ofKey(nodes.node(node))).toArray();
    return value ->
        WriteId.of(
            ofKey[keys.getInt(value)],
            areText ? run.text(contents.getLong(value)) : Long.toString(contents.getLong(value)));
  }
}
