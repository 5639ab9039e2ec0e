package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.PastSweep;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Holds one order of each key's operations against the order of events, in one sweep. The order
 * gives each a <em>level</em>, and those of one key lie together. It is a linearization in a
 * schedule exactly if no answer comes at or before a call of a lower level there.
 */
final class Inversions {
  /** Some calls, or some answers. All are events. */
  record Levelled(int[] events, int[] keys, int[] levels) {}

  /** Of a call and an answer, by their places. */
  interface PairTest {
    boolean test(int call, int answer);
  }

  private final Levelled calls;
  private final Levelled answers;
  private final int keys;
  private final Run run;
  private final Meter meter;
  private final PastSweep sweep;
  private final Chains answeredAt;

  Inversions(Levelled calls, Levelled answers, int keys, CheckScope scope) {
    this.calls = calls;
    this.answers = answers;
    this.keys = keys;
    this.run = scope.run();
    this.meter = scope.meter();
    this.sweep = new PastSweep(scope.order(), scope.meter(), _ -> true);
    this.answeredAt = Chains.of(run.events(), IntArrayList.wrap(answers.events));
  }

  /**
   * Whether some call has an answer of a higher level in its past. If not, each key has a schedule.
   */
  boolean anyIsCertain() {
    Chains calledAt = Chains.of(run.events(), IntArrayList.wrap(calls.events));
    // By key, its answers so far, each with the highest level up to it.
    IntArrayList[] answered = new IntArrayList[keys];
    Arrays.setAll(answered, _ -> IntArrayList.of(-1, -1));
    return sweep.anyEvent(
        event -> {
          for (int at = answeredAt.first(event); at != Chains.END; at = answeredAt.after(at)) {
            IntArrayList earlier = answered[answers.keys[at]];
            int highest = Math.max(earlier.topInt(), answers.levels[at]);
            earlier.add(at);
            earlier.add(highest);
          }
          for (int at = calledAt.first(event); at != Chains.END; at = calledAt.after(at)) {
            if (followsHigherAnswer(calls.levels[at], answered[calls.keys[at]])) {
              return true;
            }
          }
          return false;
        });
  }

  private boolean followsHigherAnswer(int level, IntArrayList earlier) {
    for (int at = earlier.size() - 2; earlier.getInt(at + 1) > level; at -= 2) {
      int answer = answers.events[earlier.getInt(at)];
      meter.charge(2);
      if (answers.levels[earlier.getInt(at)] > level && sweep.has(run.processOf(answer), answer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the test is true of some answer and some call of a lower level that is not before it.
   * An answer need not look again at the calls that an earlier one had, if it has that one's past.
   */
  boolean anyPossible(PairTest matters) {
    int[] callLevels = calls.levels.clone();
    int[] sorted = IntStream.range(0, callLevels.length).toArray();
    IntArrays.radixSort(callLevels, sorted);
    int[] events = IntStream.of(sorted).map(it -> calls.events[it]).toArray();
    int[] processes = IntStream.of(events).map(run::processOf).toArray();
    int[] firstOfKey = new int[keys];
    Arrays.fill(firstOfKey, sorted.length);
    for (int at = sorted.length - 1; at >= 0; at--) {
      firstOfKey[calls.keys[sorted[at]]] = at;
    }
    // By key, its answers so far, each with the first call that it may lack.
    IntArrayList[] known = new IntArrayList[keys];
    Arrays.setAll(known, _ -> new IntArrayList(2));
    return sweep.anyEvent(
        event -> {
          for (int answer = answeredAt.first(event);
              answer != Chains.END;
              answer = answeredAt.after(answer)) {
            int key = answers.keys[answer];
            IntArrayList past = known[key];
            int earlier = past.size() - 2;
            while (earlier >= 0 && !sweep.hasPastOf(past.getInt(earlier))) {
              earlier -= 2;
            }
            int start = earlier < 0 ? firstOfKey[key] : past.getInt(earlier + 1);
            int done = start;
            int at = start;
            for (int level = answers.levels[answer];
                at < sorted.length && callLevels[at] < level;
                at++) {
              if (events[at] != event && sweep.has(processes[at], events[at])) {
                done += done == at ? 1 : 0;
              } else if (matters.test(sorted[at], answer)) {
                return true;
              }
            }
            meter.charge(8 + (past.size() - earlier + at - start) / 4);
            past.add(event);
            past.add(done);
          }
          return false;
        });
  }
}
