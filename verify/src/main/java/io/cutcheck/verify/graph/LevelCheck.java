package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Holds one order of each key's values against the order of events, in one sweep. No key may be
 * broken.
 */
final class LevelCheck {
  private final SwapChains chains;
  private final RegisterHistory history;
  private final int[] levels;
  private final Meter meter;
  private final CheckScope.EventOrdering ordering;
  private final int[] reads;
  private final int[] calls;
  private final Inversions inversions;
  private final LongSet triedPairs = new LongOpenHashSet();
  private Map<Integer, List<Integer>> operationsOfChain;

  /**
   * @param counts which keys to look at
   */
  LevelCheck(SwapChains chains, int[] levels, IntPredicate counts, CheckScope scope) {
    this.chains = chains;
    this.history = chains.history;
    this.levels = levels;
    this.meter = scope.meter();
    this.ordering = scope.ordering();
    this.reads =
        IntStream.range(0, history.found.size())
            .filter(read -> counts.test(history.keyOfOperation(read)))
            .toArray();
    this.calls =
        IntStream.of(chains.calls)
            .filter(operation -> counts.test(history.keyOfOperation(operation)))
            .toArray();
    this.inversions =
        new Inversions(
            levelled(calls, history::callOf),
            levelled(reads, history.answeredAt::getInt),
            history.zeros.size(),
            scope);
  }

  private Inversions.Levelled levelled(int[] operations, IntUnaryOperator eventOf) {
    return new Inversions.Levelled(
        IntStream.of(operations).map(eventOf).toArray(),
        IntStream.of(operations).map(history::keyOfOperation).toArray(),
        IntStream.of(operations)
            .map(it -> levels[history.valueOf(it)] + (it < 0 ? 0 : 1))
            .toArray());
  }

  /** Whether each key has a schedule in which its order is a linearization. */
  boolean allowsSomeSchedule() {
    return !inversions.anyIsCertain();
  }

  /**
   * Whether some key fails in some schedule, whatever this order is. A failure has an answer that
   * lacks a call of a lower level, so only the chains of such pairs are tried.
   */
  boolean anyScheduleFails() {
    return inversions.anyPossible((call, answer) -> canFail(calls[call], reads[answer]));
  }

  /** The read can be answered no later than the operation is called, though its level is higher. */
  private boolean canFail(int operation, int read) {
    meter.charge(8);
    if (chains.mustPrecede(operation, read)) {
      return true;
    }
    if (triedPairs.size() == CheckerLimits.MOST_ROWS) {
      triedPairs.clear();
    }
    return triedPairs.add((long) chains.chainOf(operation) << Integer.SIZE | chains.chainOf(read))
        && canCross(chains.chainOf(operation), chains.chainOf(read));
  }

  /**
   * Whether one schedule can have an answer of each chain no later than a call of the other. Those
   * two arcs must close no loop in the order.
   */
  private boolean canCross(int one, int other) {
    List<int[]> back = arcs(other, one);
    return !back.isEmpty()
        && arcs(one, other).stream()
            .anyMatch(
                forth ->
                    back.stream()
                        .anyMatch(
                            it ->
                                IntStream.of(forth[1], it[0], it[1])
                                        .allMatch(event -> event == forth[0])
                                    || !ordering.isNoLater(it[1], forth[0])
                                    || !ordering.isNoLater(forth[1], it[0])));
  }

  /** Each answer of a chain, with each call of another that is not before it. */
  private List<int[]> arcs(int answering, int calling) {
    if (operationsOfChain == null) {
      operationsOfChain =
          IntStream.concat(
                  IntStream.of(chains.calls).filter(it -> it < 0),
                  IntStream.range(0, history.found.size()))
              .boxed()
              .collect(Collectors.groupingBy(chains::chainOf));
    }
    List<int[]> arcs = new ArrayList<>();
    for (int read : operationsOfChain.get(answering)) {
      for (int operation : read < 0 ? List.<Integer>of() : operationsOfChain.get(calling)) {
        int answer = history.answeredAt.getInt(read);
        int call = history.callOf(operation);
        meter.charge(8);
        if (call == answer || call >= 0 && !ordering.isNoLater(call, answer)) {
          arcs.add(new int[] {answer, call});
        }
      }
      if (arcs.size() > CheckerLimits.MOST_BINDINGS) {
        throw new CheckerLimitReached(
            "two values have too many concurrent operations for the checker");
      }
    }
    return arcs;
  }
}
