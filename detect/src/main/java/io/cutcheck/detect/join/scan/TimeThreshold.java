package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Stability;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.detect.order.Timeline;
import java.util.Arrays;
import java.util.List;

/**
 * That a row has entered its domain by the case's last cut or, if it is about {@code leaving}, is
 * still there at the first. Time goes by the states of a bucket's process if it has just one, and
 * otherwise by the ticks of the timeline.
 */
final class TimeThreshold implements Threshold {
  private final Table table;
  private final CutBounds bounds;
  private final boolean byStates;
  private final boolean leaving;
  private final int[] processes = new int[Batch.CAPACITY];
  private final int[] from = new int[Batch.CAPACITY];
  private final int[] to = new int[Batch.CAPACITY];

  private TimeThreshold(Table table, boolean byStates, boolean leaving) {
    this.table = table;
    this.bounds = table.scope.context.bounds;
    this.byStates = byStates;
    this.leaving = leaving;
  }

  /** That of entering comes first. */
  static List<Threshold> of(AccessPath path) {
    Table table = path.table();
    BoundName member = table.member();
    if (member == null || !table.scope.context.timeMatters || !path.binds().contains(member)) {
      return List.of();
    }
    boolean byStates =
        member.isState() && path.hashedSides().contains(Scalars.nameOf(StateTerm.of(member)));
    Threshold entering = new TimeThreshold(table, byStates, false);
    return Stability.onlyAccumulate(List.of(member))
        ? List.of(entering)
        : List.of(entering, new TimeThreshold(table, byStates, true));
  }

  @Override
  public long[] ofRows() {
    long[] times = new long[table.size()];
    table.scope.context.meter.charge(2L * times.length);
    if (byStates) {
      int[] states = table.column(table.scope.slotOf(table.member()) + (leaving ? 2 : 1));
      Arrays.setAll(times, row -> leaving ? states[row] : -states[row]);
      return times;
    }
    Timeline timeline = table.scope.context.order.timeline();
    for (int row = 0; row < times.length; row++) {
      times[row] = leaving ? table.closingEvent(row) : table.openingEvent(row);
    }
    for (int row = 0; row < times.length; row++) {
      int event = (int) times[row];
      if (leaving) {
        times[row] = event < 0 ? Long.MAX_VALUE : timeline.until(event);
      } else {
        times[row] = event < 0 ? 0 : -timeline.since(event);
      }
    }
    return times;
  }

  @Override
  public void ofCases(Batch cases, int[] someRows, long[] needed) {
    if (byStates) {
      Batch.gather(
          table.column(table.scope.slotOf(table.member())), someRows, cases.size(), processes);
      bounds.statesAtCut(cases, processes, from, to);
    } else {
      bounds.findTicks(cases);
    }
    int[] first = byStates ? from : bounds.firstTick;
    int[] last = byStates ? to : bounds.lastTick;
    for (int row = 0; row < cases.size(); row++) {
      needed[row] = leaving ? first[row] : -last[row];
    }
  }
}
