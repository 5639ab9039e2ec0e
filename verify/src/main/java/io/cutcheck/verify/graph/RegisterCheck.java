package io.cutcheck.verify.graph;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.witness.EdgeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Settles claims about the registers whose values are unique. */
final class RegisterCheck {
  private static final int STEPS_PER_OPERATION = 30;

  private final RegisterHistory history;
  private final SwapChains chains;
  private final CheckScope scope;

  RegisterCheck(Invocations operations, CheckScope scope) {
    this.scope = scope;
    this.history = new RegisterHistory(operations, scope.run());
    scope.meter().charge((long) STEPS_PER_OPERATION * (history.keys.size() + history.found.size()));
    this.chains = new SwapChains(history);
  }

  /** Exact, whatever the derivation. */
  boolean passesInEverySchedule(Optional<Derivation> derivation) {
    return chains.broken.isEmpty()
        && !new LevelCheck(chains, levels(derivation), _ -> true, scope).anyScheduleFails();
  }

  /** Whether the derivation's order shows that each key passes in some schedule. */
  boolean isShownToPassInSome(Optional<Derivation> derivation) {
    return chains.broken.isEmpty()
        && new LevelCheck(chains, levels(derivation), _ -> true, scope).allowsSomeSchedule();
  }

  /** Whether the key fails in this faultless schedule, or without one in any. */
  boolean failsInSome(int key, Optional<Schedule> schedule) {
    return chains.broken.get(key)
        || schedule
            .map(it -> OneScheduleCheck.fails(chains, key, it, scope.run()))
            .orElseGet(
                () ->
                    new LevelCheck(chains, levels(Optional.empty()), it -> it == key, scope)
                        .anyScheduleFails());
  }

  /**
   * Whether the derivation's pairs, those of them that are in order, show that the key fails in
   * every schedule.
   */
  boolean isShownToFailInAll(int key, Optional<Derivation> derivation) {
    if (chains.broken.get(key)) {
      return true;
    }
    if (!(derivation.orElse(null)
        instanceof Derivation.AnsweredBefore(int[] answers, int[] calls))) {
      return false;
    }
    Map<Integer, List<Integer>> answeredAt =
        byEvent(IntStream.range(0, history.found.size()), key, history.answeredAt::getInt);
    Map<Integer, List<Integer>> calledAt =
        byEvent(IntStream.of(chains.calls), key, history::callOf);
    CheckScope.EventOrdering ordering = scope.ordering();
    EdgeSet precedes = new EdgeSet(scope.meter());
    for (int pair = 0; pair < Math.min(answers.length, calls.length); pair++) {
      boolean isInOrder =
          answeredAt.containsKey(answers[pair])
              && calledAt.containsKey(calls[pair])
              && ordering.isNoLater(answers[pair], calls[pair]);
      for (int read : isInOrder ? answeredAt.get(answers[pair]) : List.<Integer>of()) {
        for (int operation : calledAt.get(calls[pair])) {
          scope.meter().charge(4);
          if (chains.mustPrecede(operation, read)) {
            return true;
          }
          if (chains.chainOf(operation) != chains.chainOf(read)) {
            precedes.add(chains.chainOf(read), chains.chainOf(operation));
          }
        }
      }
    }
    return precedes.cycle().isPresent();
  }

  private Map<Integer, List<Integer>> byEvent(
      IntStream operations, int key, IntUnaryOperator event) {
    return operations
        .filter(it -> history.keyOfOperation(it) == key)
        .boxed()
        .collect(Collectors.groupingBy(event::applyAsInt));
  }

  /** Without an order from the derivation, the chains come as they are first answered. */
  private int[] levels(Optional<Derivation> derivation) {
    long[] writes =
        switch (derivation.orElse(null)) {
          case Derivation.Linearization it -> it.writes();
          case Derivation.OperationOrders it -> it.writes();
          case null, default -> null;
        };
    if (writes != null) {
      Long2IntOpenHashMap places = new Long2IntOpenHashMap(writes.length);
      IntStream.range(0, writes.length).forEach(place -> places.put(writes[place], place));
      var ids = history.writeIds();
      return chains.levels(first -> places.get(ids.applyAsLong(first)));
    }
    Int2IntOpenHashMap firstAnswers = new Int2IntOpenHashMap();
    IntStream.range(0, history.found.size())
        .forEach(
            read ->
                firstAnswers.mergeInt(
                    chains.chainOf(read),
                    scope.run().rank(history.answeredAt.getInt(read)),
                    Math::min));
    return chains.levels(firstAnswers::get);
  }
}
