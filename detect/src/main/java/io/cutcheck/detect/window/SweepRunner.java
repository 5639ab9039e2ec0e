package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.window.WindowLedger.Window;
import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.HeavySet;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Takes a turn on ticks that have a {@link CaseTable}: one sweep, which carries a {@link
 * MovingCover} from each tick to the next. Where the cover is too large it looks for a better cut.
 * A first sweep tries little, since the best value may yet rise. The ticks that a second leaves
 * open go to the solver.
 */
final class SweepRunner {
  /** A case that enters earns the cover so many steps for each clique. */
  private static final int FIRST_EFFORT = 24;

  private static final int SECOND_EFFORT = 160;
  private static final int MOST_PAID_CLIQUES = 256;

  /** It looks for a better cut again once one in so many of the live cases is new. */
  private static final int SHARE_BETWEEN_SEARCHES = 4;

  private static final int STEPS_PER_SEARCH = 500;

  private final TickWindows windows;
  private final CaseTable table;
  private final TickRange ticks;
  private final boolean isFirst;
  private final CutBox box;
  private final Meter meter;
  private final LiveCases live;
  private final MovingCover cover;

  /** By tick, the function is no greater. */
  private final long[] bounds;

  private long best;
  private Optional<BestCut> better = Optional.empty();
  private long credit;

  /** How many more cases must enter before the next search. */
  private int untilSearch;

  /** The box has all cuts of the turn's ticks. */
  SweepRunner(TickWindows windows, CaseTable table, WindowTurn turn, CutBox box, Meter meter) {
    this.windows = windows;
    this.table = table;
    this.box = box;
    this.meter = meter;
    ticks = turn.window().ticks();
    isFirst = turn.window().effort() == WindowLedger.FIRST_SWEEP;
    best = turn.best();
    live = new LiveCases(table, ticks, windows.order(), box, meter);
    cover = new MovingCover(live, meter);
    bounds = new long[ticks.last() - ticks.first() + 1];
  }

  WindowTurn.Outcome run() {
    IntConsumer leaves = cover::remove;
    IntConsumer enters = this::enter;
    meter.charge(bounds.length);
    for (int tick = ticks.first(); tick <= ticks.last(); tick++) {
      long count = table.most(tick);
      if (table.valueOf(count) > best) {
        cover.aimAt(room(tick));
        live.moveTo(tick, leaves, enters);
        if (cover.bound() > room(tick)) {
          closeGap(tick);
        }
        count = Math.min(count, table.sure(tick) + cover.bound());
      }
      bounds[tick - ticks.first()] = table.valueOf(count);
    }
    return new WindowTurn.Outcome(parts(), better, 0, 0, 0, meter.used());
  }

  /** So many live cases may be true together without passing the best value. */
  private long room(int tick) {
    return table.countFor(best) < table.sure(tick) ? -1 : table.countFor(best) - table.sure(tick);
  }

  private long stepsPerCase() {
    return (isFirst ? FIRST_EFFORT : SECOND_EFFORT) * Math.min(cover.bound(), MOST_PAID_CLIQUES);
  }

  private void enter(int slot) {
    cover.add(slot);
    credit += stepsPerCase();
    untilSearch--;
  }

  private void closeGap(int tick) {
    long lastStep = meter.used() + Math.min(credit, stepsPerCase() * table.live(tick));
    cover.tighten(lastStep);
    credit = lastStep - meter.used();
    if (cover.bound() > room(tick) && (untilSearch <= 0 || room(tick) < 0)) {
      long before = best;
      searchAt(tick);
      untilSearch = table.live(tick) / SHARE_BETWEEN_SEARCHES / (best > before ? 2 : 1);
    }
  }

  private void searchAt(int tick) {
    meter.charge(STEPS_PER_SEARCH);
    int[] slots = cover.slots();
    Exclusions exclusions = Exclusions.none(slots.length);
    for (int one = 0; one < slots.length; one++) {
      long[] row = exclusions.excluded()[one];
      for (int other = 0; other < one; other++) {
        row[other >> 6] |= live.exclude(slots[one], slots[other]) ? 1L << other : 0;
      }
      meter.charge(one);
    }
    int[] chosen =
        HeavySet.largest(
            exclusions,
            at -> cover.priceOf(slots[at]),
            Math.min(cover.bound(), table.most(tick) - table.sure(tick)),
            slots.length,
            steps -> meter.charge(WindowEncoding.STEPS_PER_SOLVER_STEP * steps));
    if (chosen.length > room(tick)) {
      int[] cut =
          leastCutWith(Arrays.stream(chosen).map(at -> live.caseIn(slots[at])).toArray(), tick);
      int[] cases = Arrays.stream(slots).map(live::caseIn).toArray();
      best = table.valueOf(table.countAt(cut, tick, cases, box.events()));
      better = Optional.of(new BestCut(cut, best));
    }
  }

  private int[] leastCutWith(int[] cases, int tick) {
    CutBox ofTick = windows.boxOf(new TickRange(tick, tick), box, meter);
    MovingCut cut = windows.order().frontierAt(true, ofTick.low());
    for (int at : cases) {
      for (int next = table.firstLiterals()[at]; next < table.firstLiterals()[at + 1]; next++) {
        if (CaseStack.has(table.literals()[next])) {
          cut.pass(table.literals()[next] >> 1);
        }
      }
    }
    cut.settle();
    meter.charge(new CutBox(box.events(), ofTick.low(), cut.cut()).openEvents());
    return cut.cut();
  }

  /** The open ticks, with the short gaps between them. */
  private List<Window> parts() {
    List<Window> parts = new ArrayList<>();
    long effort = isFirst ? WindowLedger.SECOND_SWEEP : windows.sizes().firstEffort();
    int first = ticks.first();
    while (first <= ticks.last()) {
      int last = first;
      long bound = boundAt(first);
      if (bound > best) {
        for (int tick = first + 1; tick <= ticks.last() && isNear(last, tick); tick++) {
          last = boundAt(tick) > best ? tick : last;
          bound = Math.max(bound, boundAt(tick));
        }
        parts.add(new Window(new TickRange(first, last), bound, effort));
      }
      first = last + 1;
    }
    return parts;
  }

  private long boundAt(int tick) {
    return bounds[tick - ticks.first()];
  }

  /** Whether two ticks share most of their cases. */
  private boolean isNear(int earlier, int later) {
    int live = table.live(earlier);
    return later == earlier + 1
        || table.begunBefore(later + 1) - table.begunBefore(earlier + 1) < live / 2
            && table.live(later) > live / 2;
  }
}
