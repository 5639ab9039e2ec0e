package io.cutcheck.detect.interval;

import io.cutcheck.detect.interval.CandidateInterval.Gap;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.LazyScheduler;
import io.cutcheck.query.Schedule;
import java.util.ArrayList;
import java.util.List;

/**
 * The schedule that avoids a conjunction (after Tarafdar and Garg 1998). The eliminations leave a
 * relay of false stretches from the start of the run to its end, each able to begin while the one
 * before still lasts. Run just what the next one needs in order to begin, and hand over to it.
 *
 * <p>That may also finish later stretches of the relay. Then go on from the last of those: what can
 * begin before it ends can begin before the present one ends, because that end comes later still.
 */
final class AvoidingSchedule {
  /** The last gap that has been begun on purpose, or has finished. */
  private int reached;

  private AvoidingSchedule() {}

  static Schedule schedule(EventOrder order, Gap last) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap gap = last; gap != null; gap = CandidateInterval.coverOf(gap)) {
      gaps.add(gap);
    }
    return order.schedule(new AvoidingSchedule().along(gaps.reversed(), order));
  }

  private int[] along(List<Gap> relay, EventOrder order) {
    int[] placeEndedBy = new int[order.events().count()];
    for (int place = 0; place < relay.size() - 1; place++) {
      placeEndedBy[relay.get(place).track().eventAt(relay.get(place).step() + 1)] = place;
    }
    LazyScheduler lazy = new LazyScheduler(order);
    while (++reached < relay.size()) {
      Gap next = relay.get(reached);
      lazy.runThrough(
          next.track().eventAt(next.step()),
          event -> reached = Math.max(reached, placeEndedBy[event]));
    }
    return lazy.finish();
  }
}
