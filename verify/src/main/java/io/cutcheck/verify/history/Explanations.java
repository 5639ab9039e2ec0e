package io.cutcheck.verify.history;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the explanations of a key's history that survive one more answer. Each is extended in every
 * way until it has the answered operation, and no further. One that only reads is added as soon as
 * it fits. An explanation is dropped if another differs only in having spent less.
 *
 * @param repeating whether operations without an answer are never spent
 * @param optional the answered operations that need not take effect
 */
record Explanations(
    List<Invocation> operations,
    Semantics semantics,
    boolean repeating,
    IntPredicate optional,
    Meter meter) {
  static final int MOST_AT_ONCE = 1 << 20;

  private static final int STEPS_EACH = 40;

  /**
   * Both lists are sorted.
   *
   * @param early the open operations with an answer that it has
   * @param spent a spare operation for each use of its kind
   */
  record Explanation(Object state, IntList early, IntList spent) {
    static Explanation startingIn(Object state) {
      return new Explanation(state, IntList.of(), IntList.of());
    }
  }

  /** The answered operation is then no longer open. */
  Set<Explanation> surviving(Collection<Explanation> before, OpenOperations open, int answered) {
    Set<Explanation> survivors = new LinkedHashSet<>();
    Map<Explanation, List<IntList>> seen = new HashMap<>();
    Queue<Explanation> waiting =
        new PriorityQueue<>(Comparator.comparingInt(it -> it.spent.size()));
    waiting.addAll(before);
    while (!waiting.isEmpty()) {
      Explanation next = withReads(waiting.remove(), open);
      List<IntList> rivals =
          seen.computeIfAbsent(
              new Explanation(next.state, next.early, null), _ -> new ArrayList<>(1));
      meter.charge(
          STEPS_EACH
              + semantics.sizeOf(next.state)
              + 2L * open.awaited.size()
              + (1L + rivals.size()) * (1 + next.spent.size() / 4));
      if (seen.size() + waiting.size() > MOST_AT_ONCE) {
        throw new CheckerLimitReached("a key has too many orders for the checker");
      } else if (rivals.stream().anyMatch(it -> isWithin(it, next.spent))) {
        continue;
      }
      rivals.add(next.spent);
      if (next.early.contains(answered) || optional.test(answered)) {
        IntList early = new IntArrayList(next.early);
        early.rem(answered);
        survivors.add(new Explanation(next.state, early, next.spent));
      }
      if (!next.early.contains(answered)) {
        extend(next, open, waiting);
      }
    }
    open.answer(answered);
    return survivors;
  }

  private void extend(Explanation from, OpenOperations open, Queue<Explanation> into) {
    meter.charge(4L * (open.awaited.size() + open.spare.size()));
    for (int operation : open.awaited) {
      IntList early = from.early.contains(operation) ? null : readyFor(operation, from.early, open);
      Object state = early == null ? null : semantics.apply(operations.get(operation), from.state);
      if (state != null) {
        into.add(new Explanation(state, with(early, operation), from.spent));
      }
    }
    for (Int2IntMap.Entry kind : open.spare.int2IntEntrySet()) {
      int operation = kind.getIntKey();
      int first = from.spent.indexOf(operation);
      int uses = first < 0 ? 0 : from.spent.lastIndexOf(operation) - first + 1;
      IntList early = uses < kind.getIntValue() ? readyFor(operation, from.early, open) : null;
      Object state = early == null ? null : semantics.apply(operations.get(operation), from.state);
      if (state != null && !state.equals(from.state)) {
        into.add(
            new Explanation(state, early, repeating ? from.spent : with(from.spent, operation)));
      }
    }
  }

  /** Passes over the optional operations that must precede this one. Null if it lacks another. */
  private IntList readyFor(int operation, IntList early, OpenOperations open) {
    IntList ready = early;
    for (int earlier : open.earlier.getOrDefault(operation, IntList.of())) {
      if (!early.contains(earlier)) {
        if (!optional.test(earlier)) {
          return null;
        }
        ready = with(ready, earlier);
      }
    }
    return ready;
  }

  private Explanation withReads(Explanation explanation, OpenOperations open) {
    IntList early = explanation.early;
    for (int operation : open.awaited) {
      Invocation read = operations.get(operation);
      if (semantics.isReadOnly(read)
          && !early.contains(operation)
          && early.containsAll(open.earlier.getOrDefault(operation, IntList.of()))
          && semantics.apply(read, explanation.state) != null) {
        early = with(early, operation);
      }
    }
    return new Explanation(explanation.state, early, explanation.spent);
  }

  private static IntList with(IntList sorted, int more) {
    int[] longer = sorted.toArray(new int[sorted.size() + 1]);
    longer[sorted.size()] = more;
    Arrays.sort(longer);
    return IntArrayList.wrap(longer);
  }

  private static boolean isWithin(IntList fewer, IntList more) {
    int matched = 0;
    for (int at = 0; at < more.size() && matched < fewer.size(); at++) {
      matched += more.getInt(at) == fewer.getInt(matched) ? 1 : 0;
    }
    return matched == fewer.size();
  }
}
