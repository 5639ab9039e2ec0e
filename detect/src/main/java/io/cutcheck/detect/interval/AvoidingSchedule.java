package io.cutcheck.detect.interval;

import io.cutcheck.detect.interval.CandidateInterval.Gap;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int NONE = -1;

  private final EventOrder order;
  private final Events events;
  private final List<Gap> gaps;
  private final int[] firstUnfinished; // for each process, a place in `gaps`
  private final int[] nextOfProcess;
  private final int[] legOfEvent;
  private final int[] assigned;
  private final MovingCut frontier;

  private AvoidingSchedule(EventOrder order, List<Gap> gaps) {
    this.order = order;
    this.events = order.events();
    this.gaps = gaps;
    this.frontier = order.rising();
    this.assigned = new int[events.processCount()];
    this.legOfEvent = new int[events.count()];
    this.firstUnfinished = new int[events.processCount()];
    this.nextOfProcess = new int[gaps.size()];
    Arrays.fill(legOfEvent, gaps.size());
    Arrays.fill(firstUnfinished, NONE);
    for (int place = gaps.size() - 1; place >= 0; place--) {
      int process = gaps.get(place).track().holds.process();
      nextOfProcess[place] = firstUnfinished[process];
      firstUnfinished[process] = place;
    }
  }

  static Schedule schedule(EventOrder order, Gap last) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap gap = last; gap != null; gap = CandidateInterval.coverOf(gap)) {
      gaps.add(gap);
    }
    AvoidingSchedule relay = new AvoidingSchedule(order, gaps.reversed());
    for (int leg = 1; leg < gaps.size(); ) {
      leg = relay.begin(leg) + 1;
    }
    return relay.inOrderOfLegs();
  }

  /**
   * Runs what the gap needs to begin. Returns the last gap that has finished, if later, or this.
   */
  private int begin(int leg) {
    int reached = leg;
    frontier.pass(gaps.get(leg).track().eventAt(gaps.get(leg).step()));
    for (int process; (process = frontier.settleNext()) != MovingCut.SETTLED; ) {
      int state = frontier.state(process);
      int first = events.first(process);
      Arrays.fill(legOfEvent, first + assigned[process], first + state, leg);
      assigned[process] = state;
      for (int place; (place = firstUnfinished[process]) != NONE && endOf(place) <= state; ) {
        reached = Math.max(reached, place);
        firstUnfinished[process] = nextOfProcess[place];
      }
    }
    return reached;
  }

  private int endOf(int place) {
    return gaps.get(place).track().holds.end(gaps.get(place).step());
  }

  private Schedule inOrderOfLegs() {
    int[] next = new int[gaps.size() + 2];
    for (int leg : legOfEvent) {
      next[leg + 1]++;
    }
    for (int leg = 1; leg < next.length; leg++) {
      next[leg] += next[leg - 1];
    }
    int[] sorted = new int[events.count()];
    for (int rank = 0; rank < sorted.length; rank++) {
      sorted[next[legOfEvent[order.eventAt(rank)]]++] = order.eventAt(rank);
    }
    Schedule.Builder schedule = new Schedule.Builder();
    for (int event : sorted) {
      schedule.run(events.processOf(event), 1);
    }
    return schedule.build();
  }
}
