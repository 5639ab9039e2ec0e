package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.window.WrittenStretches.Stretch;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Arrays;
import java.util.Comparator;

/** Finds the best cut of the order's own schedule, by halving that wherever bounds leave hope. */
final class ScheduleFollower {
  private final EventOrder order;
  private final Meter meter;
  private BestCut best;

  /** The box of the stretch that is followed. */
  private CutBox around;

  private ScheduleFollower(EventOrder order, BestCut best, Meter meter) {
    this.order = order;
    this.best = best;
    this.meter = meter;
  }

  /** The given cut, unless a better one is found before the steps run out. */
  static BestCut improve(BestCut best, TickWindows windows, WrittenStretches written, Meter meter) {
    var follower = new ScheduleFollower(windows.order(), best, meter);
    for (Stretch stretch :
        written.all().stream()
            .sorted(Comparator.comparingLong(Stretch::bound).reversed())
            .toList()) {
      if (stretch.bound() <= follower.best.value()) {
        break;
      }
      follower.around = stretch.around();
      int first = windows.rankAt(stretch.ticks().first());
      int last = windows.rankAt(stretch.ticks().last() + 1) - 1;
      try {
        follower.follow(
            written.within(stretch.ticks().first(), follower.between(first, last), meter),
            first,
            last);
      } catch (OutOfSteps _) {
        break;
      } catch (MemoryLimit.Exceeded | ArithmeticException _) {
        // The other stretches may fit.
      }
    }
    return follower.best;
  }

  private void follow(CutFunction function, int firstRank, int lastRank) {
    if (function.greatest <= best.value()) {
      return;
    } else if (function.isConstant()) {
      best = new BestCut(cutAt(firstRank), function.least);
      return;
    }
    int middle = (firstRank + lastRank) >>> 1;
    CutFunction early = function.within(between(firstRank, middle), meter);
    CutFunction late = function.within(between(middle + 1, lastRank), meter);
    if (late.greatest > early.greatest) {
      follow(late, middle + 1, lastRank);
      follow(early, firstRank, middle);
    } else {
      follow(early, firstRank, middle);
      follow(late, middle + 1, lastRank);
    }
  }

  private CutBox between(int firstRank, int lastRank) {
    meter.charge(16L * order.events().processCount());
    return new CutBox(order.events(), cutAt(firstRank), cutAt(lastRank));
  }

  /** The schedule's cut, or else the nearest in the box, which is no worse. */
  private int[] cutAt(int rank) {
    int[] cut = order.cutAt(rank);
    Arrays.setAll(cut, it -> Math.clamp(cut[it], around.low()[it], around.high()[it]));
    return cut;
  }
}
