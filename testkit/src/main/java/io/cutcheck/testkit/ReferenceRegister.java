package io.cutcheck.testkit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Model;
import io.cutcheck.query.Tabular;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One key's operations, judged straight from the definition of linearizability: by trying every way
 * in which they can take effect, cut by cut.
 */
final class ReferenceRegister {
  /** What the key holds, and which operations have taken effect. */
  private record Guess(Object value, Set<ReferenceOperation> done) {}

  private final Set<ReferenceOperation> operations = new HashSet<>();
  private final Object zero;
  private final Model model;
  private final ReferenceEvaluator evaluator;

  private ReferenceRegister(ReferenceOperation first, Model model, ReferenceEvaluator evaluator) {
    this.zero = first.start(model, evaluator);
    this.model = model;
    this.evaluator = evaluator;
  }

  /** By key. The evaluator is at the full cut. Nothing, if the query is invalid. */
  static Optional<Map<GraphNode, ReferenceRegister>> of(
      Tabular.NotLinearizable form, ReferenceEvaluator atTheEnd) {
    Map<GraphNode, ReferenceRegister> registers = new HashMap<>();
    Model model = form.models().isEmpty() ? null : form.models().getFirst();
    for (Expr.Aggregate generator : form.generators()) {
      Tabular.Row row = (Tabular.Row) generator.body();
      for (ReferenceEvaluator.Scope scope : atTheEnd.bindings(generator.clauses(), null)) {
        var operation =
            new ReferenceOperation(
                row.kind(),
                row.name(),
                row.values().stream().map(it -> atTheEnd.value(it, scope)).toList(),
                atTheEnd.state(row.times().getFirst(), scope),
                row.times().size() > 1 ? atTheEnd.state(row.times().getLast(), scope) : null);
        registers
            .computeIfAbsent(
                atTheEnd.node(row.nodes().getFirst(), scope),
                _ -> new ReferenceRegister(operation, model, atTheEnd))
            .operations
            .add(operation);
      }
    }
    boolean mayRepeat =
        registers.values().stream()
            .flatMap(it -> it.operations.stream())
            .anyMatch(it -> it.stores() && it.answer() != null);
    return Optional.of(registers)
        .filter(all -> all.values().stream().allMatch(it -> it.isValid(mayRepeat)));
  }

  private boolean isValid(boolean mayRepeat) {
    Set<Object> stored = new HashSet<>(Set.of(zero));
    return operations.stream()
        .allMatch(
            it ->
                (it.answer() == null || evaluator.before(it.call(), it.answer()))
                    && (mayRepeat || !it.stores() || stored.add(it.arguments().getLast()))
                    && (it.kind() != Tabular.RowKind.ENQUEUE
                        || !ReferenceOperation.isZero(it.arguments().getFirst())));
  }

  /** Whether it passes in the schedule with these cuts. */
  boolean passes(List<int[]> cuts) {
    Set<Guess> guesses = Set.of(new Guess(zero, Set.of()));
    for (int[] cut : cuts) {
      guesses = after(guesses, cut);
    }
    return !guesses.isEmpty();
  }

  /**
   * {@link #passes} of every schedule, given all consistent cuts with the smaller first. Schedules
   * that come to one cut with the same guesses go on as one.
   */
  Set<Boolean> outcomes(List<int[]> lattice) {
    Map<IntList, Set<Set<Guess>>> reached = new HashMap<>();
    for (int[] cut : lattice) {
      Set<Set<Guess>> earlier = new HashSet<>();
      for (int process = 0; process < cut.length; process++) {
        int[] smaller = cut.clone();
        smaller[process]--;
        earlier.addAll(reached.getOrDefault(IntList.of(smaller), Set.of()));
      }
      if (reached.isEmpty()) {
        earlier.add(Set.of(new Guess(zero, Set.of())));
      }
      reached.put(
          IntList.of(cut),
          earlier.stream().map(guesses -> after(guesses, cut)).collect(Collectors.toSet()));
    }
    return reached.get(IntList.of(lattice.getLast())).stream()
        .map(guesses -> !guesses.isEmpty())
        .collect(Collectors.toSet());
  }

  /**
   * All that can be so when a schedule leaves this cut, given all that could be so when it left the
   * last.
   */
  private Set<Guess> after(Set<Guess> earlier, int[] cut) {
    Predicate<ReferenceEvaluator.State> has =
        state -> state != null && state.number() <= cut[state.process()];
    Deque<Guess> waiting = new ArrayDeque<>(earlier);
    waiting.removeIf(
        guess ->
            operations.stream().anyMatch(it -> has.test(it.answer()) && !guess.done.contains(it)));
    Set<Guess> found = new HashSet<>();
    while (!waiting.isEmpty()) {
      Guess guess = waiting.pop();
      for (ReferenceOperation next : found.add(guess) ? operations : Set.<ReferenceOperation>of()) {
        Object value =
            !guess.done.contains(next) && has.test(next.call())
                ? next.effect(guess.value, model, evaluator)
                : null;
        if (value != null) {
          Set<ReferenceOperation> done = new HashSet<>(guess.done);
          done.add(next);
          waiting.push(new Guess(value, done));
        }
      }
    }
    return found;
  }
}
