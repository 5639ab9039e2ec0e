package io.cutcheck.verify.graph;

import io.cutcheck.query.Schedule;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells whether a key fails in one schedule, by Gibbons and Korach's zones. It does if an operation
 * that must precede a read is called no earlier than that is answered, or if each of two chains has
 * an answer no later than a call of the other.
 */
final class OneScheduleCheck {
  private OneScheduleCheck() {}

  /** From a chain's first answer to its last call, as places in the schedule. */
  private record Zone(int firstAnswer, int lastCall) {}

  /** The schedule is faultless, and the key is not broken. */
  static boolean fails(SwapChains chains, int key, Schedule schedule, Run run) {
    RegisterHistory history = chains.history;
    int[] places = placesIn(schedule, run);
    Map<Integer, List<Integer>> byChain =
        IntStream.concat(IntStream.of(chains.calls), IntStream.range(0, history.found.size()))
            .filter(operation -> history.keyOfOperation(operation) == key)
            .boxed()
            .sorted(Comparator.comparingInt(chains::stepOf))
            .collect(Collectors.groupingBy(chains::chainOf));
    List<Zone> zones = new ArrayList<>();
    for (List<Integer> chain : byChain.values()) {
      int firstAnswer = Integer.MAX_VALUE;
      int lastCall = -1;
      int lastLowerCall = -1;
      int step = -1;
      for (int operation : chain) {
        lastLowerCall = chains.stepOf(operation) > step ? lastCall : lastLowerCall;
        step = chains.stepOf(operation);
        int answer =
            operation < 0 ? Integer.MAX_VALUE : places[history.answeredAt.getInt(operation)];
        if (answer <= lastLowerCall) {
          return true;
        }
        firstAnswer = Math.min(firstAnswer, answer);
        lastCall =
            Math.max(
                lastCall, history.callOf(operation) < 0 ? -1 : places[history.callOf(operation)]);
      }
      // The zero is as if written and answered before all else.
      zones.add(new Zone(chains.isOfZero(chain.getFirst()) ? -1 : firstAnswer, lastCall));
    }
    return anyTwoCross(zones);
  }

  private static boolean anyTwoCross(List<Zone> zones) {
    zones.sort(Comparator.comparingInt(Zone::firstAnswer));
    // By first answer, the last call of all the zones so far that are answered by then.
    TreeMap<Integer, Integer> lastCalls = new TreeMap<>();
    int lastCall = -1;
    for (Zone zone : zones) {
      Map.Entry<Integer, Integer> answeredFirst = lastCalls.floorEntry(zone.lastCall);
      if (answeredFirst != null && zone.firstAnswer <= answeredFirst.getValue()) {
        return true;
      }
      lastCall = Math.max(lastCall, zone.lastCall);
      lastCalls.put(zone.firstAnswer, lastCall);
    }
    return false;
  }

  static int[] placesIn(Schedule schedule, Run run) {
    int[] places = new int[run.events()];
    int[] next = IntStream.range(0, run.processes()).map(run::first).toArray();
    for (int turn = 0, place = 0; turn < schedule.turns(); turn++) {
      for (int step = 0; step < schedule.length(turn); step++) {
        places[next[schedule.process(turn)]++] = place++;
      }
    }
    return places;
  }
}
