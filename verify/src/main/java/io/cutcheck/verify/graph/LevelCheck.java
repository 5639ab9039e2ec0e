package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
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
  private final Run run;
  private final Meter meter;
  private final PastSweep sweep;
  private final CheckScope.EventOrdering ordering;
  private final Chains answeredAt;
  private final int[] calls;
  private final LongSet triedPairs = new LongOpenHashSet();
  private Map<Integer, List<Integer>> operationsOfChain;

  /**
   * @param counts which keys to look at
   */
  LevelCheck(SwapChains chains, int[] levels, IntPredicate counts, CheckScope scope) {
    this.chains = chains;
    this.history = chains.history;
    this.levels = levels;
    this.run = scope.run();
    this.meter = scope.meter();
    this.sweep = new PastSweep(scope, _ -> true);
    this.ordering = scope.ordering();
    this.answeredAt = new Chains(run.events(), history.found.size());
    IntStream.range(0, history.found.size())
        .filter(read -> counts.test(history.keyOfOperation(read)))
        .forEach(read -> answeredAt.add(history.answeredAt.getInt(read), read));
    this.calls =
        IntStream.of(chains.calls)
            .filter(operation -> counts.test(history.keyOfOperation(operation)))
            .toArray();
  }

  private int levelOf(int operation) {
    return levels[history.valueOf(operation)] + (operation < 0 ? 0 : 1);
  }

  /**
   * Whether no call has an answer of a higher level in its past. Then each key has a schedule in
   * which its order is a linearization.
   */
  boolean allowsSomeSchedule() {
    Chains calledAt =
        Chains.of(run.events(), IntArrayList.toList(IntStream.of(calls).map(history::callOf)));
    // By key, its reads that have been answered so far, each with the highest level up to it.
    IntArrayList[] answered = new IntArrayList[history.zeros.size()];
    Arrays.setAll(answered, _ -> IntArrayList.of(-1, -1));
    return !sweep.anyEvent(
        event -> {
          for (int read = answeredAt.first(event);
              read != Chains.END;
              read = answeredAt.after(read)) {
            IntArrayList reads = answered[history.keyOfOperation(read)];
            int highest = Math.max(reads.topInt(), levelOf(read));
            reads.add(read);
            reads.add(highest);
          }
          for (int at = calledAt.first(event); at != Chains.END; at = calledAt.after(at)) {
            if (followsHigherAnswer(
                levelOf(calls[at]), answered[history.keyOfOperation(calls[at])])) {
              return true;
            }
          }
          return false;
        });
  }

  private boolean followsHigherAnswer(int level, IntArrayList reads) {
    for (int at = reads.size() - 2; reads.getInt(at + 1) > level; at -= 2) {
      int answer = history.answeredAt.getInt(reads.getInt(at));
      meter.charge(2);
      if (levelOf(reads.getInt(at)) > level && sweep.has(run.processOf(answer), answer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether some key fails in some schedule, whatever this order is. A failure has an answer that
   * lacks a call of a lower level, so only the chains of such pairs are tried. An answer need not
   * look again at the calls that an earlier one had, if it has that one's past.
   */
  boolean anyScheduleFails() {
    int[] callLevels = IntStream.of(calls).map(this::levelOf).toArray();
    IntArrays.radixSort(callLevels, calls);
    int[] events = IntStream.of(calls).map(history::callOf).toArray();
    int[] processes = IntStream.of(events).map(run::processOf).toArray();
    int[] firstOfKey = new int[history.zeros.size()];
    Arrays.fill(firstOfKey, calls.length);
    for (int at = calls.length - 1; at >= 0; at--) {
      firstOfKey[history.keyOfOperation(calls[at])] = at;
    }
    // By key, its answers so far, each with the first call that it may lack.
    IntArrayList[] known = new IntArrayList[firstOfKey.length];
    Arrays.setAll(known, _ -> new IntArrayList(2));
    return sweep.anyEvent(
        event -> {
          for (int read = answeredAt.first(event);
              read != Chains.END;
              read = answeredAt.after(read)) {
            int key = history.keyOfOperation(read);
            IntArrayList answers = known[key];
            int earlier = answers.size() - 2;
            while (earlier >= 0 && !sweep.hasPastOf(answers.getInt(earlier))) {
              earlier -= 2;
            }
            int start = earlier < 0 ? firstOfKey[key] : answers.getInt(earlier + 1);
            int done = start;
            int at = start;
            for (int level = levelOf(read); at < calls.length && callLevels[at] < level; at++) {
              if (events[at] != event && sweep.has(processes[at], events[at])) {
                done += done == at ? 1 : 0;
              } else if (canFail(calls[at], read)) {
                return true;
              }
            }
            meter.charge(8 + (answers.size() - earlier + at - start) / 4);
            answers.add(event);
            answers.add(done);
          }
          return false;
        });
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
