package io.cutcheck.verify.graph;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.verify.history.Invocation;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A history's operations by key, and which method each key needs. */
final class Invocations {
  static final int NO_KEY = -1;

  /** By place. */
  final List<Invocation> all = new ArrayList<>();

  final List<List<Invocation>> byKey = new ArrayList<>();

  /**
   * The registers without appends, none of whose writes and swaps stores the zero or another's
   * value.
   */
  final BitSet uniqueKeys = new BitSet();

  /** The keys that have more than reads and such writes and swaps. */
  final BitSet otherKeys = new BitSet();

  private final OperationRows rows;
  private final Int2IntOpenHashMap keyOfNode = new Int2IntOpenHashMap();
  private final IntArrayList nodeOfKey = new IntArrayList();
  private final boolean isValid;

  Invocations(OperationRows rows, CheckScope scope) {
    this.rows = rows;
    keyOfNode.defaultReturnValue(NO_KEY);
    rows.allMatch(IntStream.range(0, rows.size()).toArray(), this::add);
    boolean repeats = false;
    for (int key = 0; key < byKey.size(); key++) {
      repeats |= classify(key);
    }
    CheckScope.EventOrdering ordering = scope.ordering();
    this.isValid =
        (!repeats || all.stream().anyMatch(it -> it.stores() && it.isAnswered()))
            && all.stream().allMatch(it -> isSound(it, ordering));
  }

  private boolean add(Invocation it) {
    int key = keyOfNode.get(it.key());
    if (key == NO_KEY) {
      key = byKey.size();
      keyOfNode.put(it.key(), key);
      nodeOfKey.add(it.key());
      byKey.add(new ArrayList<>(2));
    }
    all.add(new Invocation(it.shape(), key, it.arguments(), it.call(), it.answer()));
    return byKey.get(key).add(all.getLast());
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
    return keyOfNode.get(rows.numberOf(name));
  }

  GraphNode nameOf(int key) {
    return rows.nameOf(nodeOfKey.getInt(key));
  }

  /** Whether a register's values are strings. */
  boolean holdsText() {
    return rows.holdsText();
  }
}
