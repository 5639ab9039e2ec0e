package io.cutcheck.verify.history;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Follows a key's answers on the easiest terms: an open operation may take effect any number of
 * times, and in any order. It keeps only the states that the key may be in, and for each open
 * operation those that it may be in if that one has taken effect. So the cost is polynomial however
 * many are open, and it still shows a value that nothing could have stored in time.
 */
final class ReachableStates {
  private static final long STEPS_PER_TRY = 10;

  private final List<Invocation> operations;
  private final Semantics semantics;
  private final IntPredicate optional;
  private final Meter meter;

  private final Map<Integer, Set<Object>> ifTaken = new HashMap<>();
  private Set<Object> possible;

  ReachableStates(
      List<Invocation> operations,
      Semantics semantics,
      Object start,
      IntPredicate optional,
      Meter meter) {
    this.operations = operations;
    this.semantics = semantics;
    this.optional = optional;
    this.meter = meter;
    this.possible = Set.of(start);
  }

  /** False only if no linearization gets past this answer, which is then no longer open. */
  boolean survives(OpenOperations open, int answered) {
    IntList all = new IntArrayList(open.awaited);
    all.addAll(open.spare.keySet());
    // By each state that can be reached, those that one more operation leads to.
    Map<Object, Set<Object>> next = new HashMap<>();
    Deque<Object> left = new ArrayDeque<>(possible);
    while (!left.isEmpty()) {
      Object state = left.pop();
      if (next.putIfAbsent(state, new HashSet<>()) == null) {
        meter.charge(all.size() * (STEPS_PER_TRY + semantics.sizeOf(state)));
        for (int operation : all) {
          Object after = semantics.apply(operations.get(operation), state);
          if (after != null) {
            next.get(state).add(after);
            ifTaken.computeIfAbsent(operation, _ -> new HashSet<>()).add(after);
          }
        }
        left.addAll(next.get(state));
      }
    }
    possible = optional.test(answered) ? next.keySet() : after(answered, next);
    open.answer(answered);
    Map<Integer, Set<Object>> kept = new HashMap<>();
    for (int operation : open.awaited) {
      kept.put(operation, after(operation, next));
      kept.get(operation).retainAll(possible);
    }
    ifTaken.clear();
    ifTaken.putAll(kept);
    return !possible.isEmpty();
  }

  private Set<Object> after(int operation, Map<Object, Set<Object>> next) {
    Set<Object> reached = new HashSet<>(ifTaken.getOrDefault(operation, Set.of()));
    Deque<Object> left = new ArrayDeque<>(reached);
    while (!left.isEmpty()) {
      Set<Object> more = next.get(left.pop());
      meter.charge(2L * (1 + more.size()));
      more.stream().filter(reached::add).forEach(left::push);
    }
    return reached;
  }
}
