package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.NodeNumbers;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The operations that the generators of a {@code not linearizable} yield at the full cut. */
final class Invocations {
  static final int NO_KEY = -1;

  private static final int STEPS_PER_ROW = 20;

  /**
   * Each once, sorted by call, answer, name, key and arguments. A proof names them by these places.
   */
  final List<Invocation> all = new ArrayList<>();

  final List<List<Invocation>> byKey = new ArrayList<>();

  /**
   * The registers without appends, none of whose writes and swaps stores the zero or another's
   * value.
   */
  final BitSet uniqueKeys = new BitSet();

  /** The keys that have more than reads and such writes and swaps. */
  final BitSet otherKeys = new BitSet();

  private final Run run;
  private final CheckScope scope;
  private final NodeNumbers nodes;
  private final CheckScope.RowTimes states;
  private final Int2IntOpenHashMap keyOfNode = new Int2IntOpenHashMap();
  private final IntArrayList nodeOfKey = new IntArrayList();
  private final List<Invocation> listed = new ArrayList<>();

  /** By an operation's name, which of its arguments are strings. */
  private final Map<String, boolean[]> areText = new HashMap<>();

  private final boolean isValid;

  Invocations(Tabular.NotLinearizable form, CheckScope scope) {
    this.run = scope.run();
    this.scope = scope;
    this.nodes = new NodeNumbers(run);
    this.states = scope.times();
    keyOfNode.defaultReturnValue(NO_KEY);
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
    sort();
    boolean repeats = false;
    for (int key = 0; key < byKey.size(); key++) {
      repeats |= classify(key);
    }
    CheckScope.EventOrdering ordering = scope.ordering();
    this.isValid =
        (!repeats || all.stream().anyMatch(it -> it.stores() && it.isAnswered()))
            && all.stream().allMatch(it -> isSound(it, ordering));
  }

  private void add(Tabular.Row shape, long[] row, boolean[] types) {
    int first = shape.nodes().getFirst().values().size();
    int times = first + shape.values().size();
    scope.meter().charge(STEPS_PER_ROW + times);
    if (listed.size() * (6L + times - first) > 5L * CheckerLimits.MOST_ROWS) {
      throw new CheckerLimitReached("there are too many operations for the checker");
    }
    int node = nodes.of(shape.nodes().getFirst(), row, types, 0);
    int key = keyOfNode.get(node);
    if (key == NO_KEY) {
      key = byKey.size();
      keyOfNode.put(node, key);
      nodeOfKey.add(node);
      byKey.add(new ArrayList<>(2));
    }
    if (times > first
        && (listed.isEmpty()
            || !listed.getLast().shape().name().equals(shape.name())
            || listed.getLast().arguments().length == 0)) {
      areText.put(shape.name(), Arrays.copyOfRange(types, first, times));
    }
    int answer = shape.times().size() > 1 ? states.at(row, times + 2) : Invocation.UNANSWERED;
    listed.add(
        new Invocation(
            shape, key, Arrays.copyOfRange(row, first, times), states.at(row, times), answer));
  }

  private void sort() {
    Chains calledAt = new Chains(run.processes() + run.events(), listed.size());
    for (int at = 0; at < listed.size(); at++) {
      calledAt.add(run.processes() + listed.get(at).call(), at);
    }
    List<Invocation> together = new ArrayList<>();
    for (int time = 0; time < run.processes() + run.events(); time++) {
      for (int at = calledAt.first(time); at != Chains.END; at = calledAt.after(at)) {
        together.add(listed.get(at));
      }
      if (together.size() > 1) {
        together.sort(this::compare);
      }
      for (int at = 0; at < together.size(); at++) {
        if (at == 0 || compare(together.get(at - 1), together.get(at)) != 0) {
          all.add(together.get(at));
          byKey.get(together.get(at).key()).add(together.get(at));
        }
      }
      together.clear();
    }
    listed.clear();
  }

  private int compare(Invocation one, Invocation other) {
    scope.meter().charge(4);
    String name = one.shape().name();
    if (one.answer() != other.answer()) {
      return Integer.compare(one.answer(), other.answer());
    } else if (!name.equals(other.shape().name())) {
      return name.compareTo(other.shape().name());
    } else if (one.key() != other.key()) {
      return nameOf(one.key()).compareTo(nameOf(other.key()));
    }
    int at = Arrays.mismatch(one.arguments(), other.arguments());
    return at >= 0 && one.arguments().length == other.arguments().length && areText.get(name)[at]
        ? run.text(one.arguments()[at]).compareTo(run.text(other.arguments()[at]))
        : Arrays.compare(one.arguments(), other.arguments());
  }

  /** Returns whether it stores the zero, or one value twice. */
  private boolean classify(int key) {
    LongSet stored = new LongOpenHashSet(2);
    stored.add(0);
    boolean repeats = false;
    boolean isPlain = true;
    for (Invocation operation : byKey.get(key)) {
      if (operation.stores()) {
        repeats = repeats || !stored.add(operation.value());
      } else if (operation.kind() != RowKind.READ) {
        otherKeys.set(key);
        isPlain &= operation.kind() == RowKind.DIFFERS;
      }
    }
    (repeats || !isPlain ? otherKeys : uniqueKeys).set(key);
    return repeats;
  }

  private static boolean isSound(Invocation it, CheckScope.EventOrdering ordering) {
    return (it.kind() != RowKind.ENQUEUE || it.value() != 0)
        && (!it.isAnswered()
            || it.answer() >= 0
                && (it.call() < 0
                    || it.call() != it.answer() && ordering.isNoLater(it.call(), it.answer())));
  }

  /**
   * Whether each answer comes after its call, no zero is enqueued, and values are unique unless
   * some write or swap has an answer.
   */
  boolean isValid() {
    return isValid;
  }

  /** {@link #NO_KEY} if no operation has it. */
  int key(GraphNode name) {
    return keyOfNode.get(nodes.of(name));
  }

  GraphNode nameOf(int key) {
    return nodes.node(nodeOfKey.getInt(key));
  }

  /** Whether a register's values are strings. */
  boolean holdsText() {
    return areText.values().stream().anyMatch(it -> it[0]);
  }
}
