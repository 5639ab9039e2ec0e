package io.cutcheck.detect.interval;

import io.cutcheck.detect.interval.CandidateInterval.Gap;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.LazyScheduler;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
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
  private final Events events;
  private final Schedule.Builder schedule = new Schedule.Builder();

  /** The place in the relay of the gap that each event ends. */
  private final Int2IntMap placeEndedBy = new Int2IntOpenHashMap();

  /** The last gap that has been begun on purpose, or has finished. */
  private int reached;

  private AvoidingSchedule(Events events) {
    this.events = events;
  }

  static Schedule schedule(EventOrder order, Gap last) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap gap = last; gap != null; gap = CandidateInterval.coverOf(gap)) {
      gaps.add(gap);
    }
    return new AvoidingSchedule(order.events()).along(gaps.reversed(), order);
  }

  private Schedule along(List<Gap> relay, EventOrder order) {
    for (int place = 0; place < relay.size() - 1; place++) {
      placeEndedBy.put(relay.get(place).track().eventAt(relay.get(place).step() + 1), place);
    }
    LazyScheduler lazy = new LazyScheduler(order, this::run);
    while (++reached < relay.size()) {
      lazy.runThrough(relay.get(reached).track().eventAt(relay.get(reached).step()));
    }
    lazy.finish();
    return schedule.build();
  }

  private void run(int event) {
    schedule.run(events.processOf(event), 1);
    reached = Math.max(reached, placeEndedBy.get(event));
  }
}
