package io.cutcheck.check.diagnosis;

import io.cutcheck.check.LeastValueSearch;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/** The cuts of one schedule, by how many events they have. */
record ScheduleCuts(Trace trace, Schedule schedule) {
  int[] cutAt(int size) {
    int[] cut = new int[trace.processNames().size()];
    int left = size;
    for (int turn = 0; left > 0; turn++) {
      int length = Math.min(left, schedule.length(turn));
      cut[schedule.process(turn)] += length;
      left -= length;
    }
    return cut;
  }

  /**
   * An event after this cut that makes the test false, soon after if it was not true for long.
   * Nothing, if the test was true at each cut that was tried, the last included.
   */
  Optional<Integer> eventThatEnds(int[] trueCut, Predicate<int[]> test) {
    int start = Arrays.stream(trueCut).sum();
    return LeastValueSearch.upTo(
            trace.events().count() - start,
            more -> Optional.of(cutAt(start + (int) more)).filter(test.negate()))
        .filter(found -> found.value() > 0)
        .map(found -> lastEventOf(found.evidence(), cutAt(start + (int) found.value() - 1)));
  }

  private int lastEventOf(int[] cut, int[] before) {
    int process = Arrays.mismatch(cut, before);
    return trace.events().event(process, cut[process]);
  }
}
