package io.cutcheck.detect.window;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Best-first branch and bound over ranges of ticks. A wide window is halved. A small one goes to
 * the solver, and if it stays open comes back with a lower bound and more effort.
 *
 * <p>Invariant: each cut at which the function passes the best value lies in an open window, whose
 * bound it does not pass. So the peak is in a known interval whenever the steps run out.
 *
 * <p>The solver works in rounds, within which the best value is fixed. So the outcome would not
 * depend on who ran a round's tasks, or in which order.
 */
final class WindowSearch {
  private static final int WINDOWS_PER_ROUND = 4;
  private static final long FIRST_EFFORT = 800_000;
  private static final long EFFORT_BEFORE_HALVING = 10_000_000;
  private static final long MOST_EFFORT = 1L << 40;

  /** The checker may give the solver windows of so many events, even if the engine gave it none. */
  private static final int LEAST_WIDEST = 1_000;

  /** A window is small once it has at most so many times the events of one of its ticks. */
  private static final double GROWTH = 1.5;

  private record Window(
      int firstTick, int lastTick, CutFunction function, long bound, long effort) {}

  private final EventOrder order;
  private final Timeline timeline;
  private final BestCut best;
  private final int fewEvents;
  private final Meter meter;
  private final BitSet starts = new BitSet();
  private final NavigableSet<Window> open =
      new TreeSet<>(
          Comparator.comparingLong(Window::bound)
              .thenComparingInt(it -> it.firstTick - it.lastTick)
              .thenComparingInt(Window::firstTick)
              .reversed());
  private int widest = LEAST_WIDEST;

  /** A window with {@code fewEvents} is small, whatever its ticks have. */
  WindowSearch(EventOrder order, CutFunction function, BestCut best, int fewEvents, Meter meter) {
    this.order = order;
    this.timeline = order.timeline();
    this.best = best;
    this.fewEvents = fewEvents;
    this.meter = meter;
    open.add(new Window(0, timeline.lastTick(), function, function.greatest, FIRST_EFFORT));
  }

  /** The function passes this at no cut. */
  long bound() {
    return open.isEmpty() ? best.value() : Math.max(best.value(), open.first().bound);
  }

  Derivation derivation() {
    return new Derivation.SolvedWindows(starts.stream().map(timeline::hubEvent).toArray(), widest);
  }

  /** Until the bound is near enough to the best value, or a limit is reached. */
  void run(Tolerance tolerance) {
    try {
      while (!tolerance.allows(best.value(), bound())) {
        long fixed = best.value();
        for (Window window : nextRound()) {
          solve(window, fixed);
        }
      }
    } catch (OutOfSteps | Circuit.TooLarge | ArithmeticException _) {
      // A window is replaced only when the work on it is done, so the invariant holds.
    }
  }

  /** The open windows with the highest bounds, once those are all small. */
  private List<Window> nextRound() {
    List<Window> round = new ArrayList<>();
    while (round.size() < WINDOWS_PER_ROUND && !open.isEmpty()) {
      Window next = round.isEmpty() ? open.first() : open.higher(round.getLast());
      if (next == null || next.bound <= best.value()) {
        break;
      } else if (isSmall(next)) {
        round.add(next);
      } else {
        halve(next, next.bound, next.effort);
        round.clear();
      }
    }
    return round;
  }

  private boolean isSmall(Window window) {
    int middle = (window.firstTick + window.lastTick) >>> 1;
    return window.firstTick == window.lastTick
        || timeline.eventsOpenDuring(window.firstTick, window.lastTick)
            <= GROWTH * Math.max(fewEvents, timeline.eventsOpenDuring(middle, middle));
  }

  private void solve(Window window, long fixed) {
    CutBox box = boxOf(window.firstTick, window.lastTick);
    boolean isDivisible = window.firstTick < window.lastTick;
    WindowTask.Result result;
    try {
      result = new WindowTask(order, box, window.function, fixed, window.effort).run(meter);
    } catch (Circuit.TooLarge tooLarge) {
      if (!isDivisible) {
        throw tooLarge;
      }
      halve(window, window.bound, window.effort);
      return;
    }
    widest = Math.max(widest, box.openEvents());
    result.better().ifPresent(cut -> best.offer(window.function, cut, meter));
    long bound = Math.min(window.bound, result.bound());
    long effort =
        result.better().isPresent() ? window.effort : Math.min(MOST_EFFORT, 4 * window.effort);
    if (bound > best.value() && effort > EFFORT_BEFORE_HALVING && isDivisible) {
      halve(window, bound, effort / 2);
    } else {
      open.remove(window);
      keep(new Window(window.firstTick, window.lastTick, window.function, bound, effort));
    }
  }

  private void halve(Window window, long bound, long effort) {
    int middle = (window.firstTick + window.lastTick) >>> 1;
    CutFunction early = window.function.within(boxOf(window.firstTick, middle), meter);
    CutFunction late = window.function.within(boxOf(middle + 1, window.lastTick), meter);
    open.remove(window);
    starts.set(middle + 1);
    keep(new Window(window.firstTick, middle, early, Math.min(bound, early.greatest), effort));
    keep(new Window(middle + 1, window.lastTick, late, Math.min(bound, late.greatest), effort));
  }

  private void keep(Window window) {
    if (window.bound > best.value()) {
      open.add(window);
    }
  }

  private CutBox boxOf(int firstTick, int lastTick) {
    meter.charge(16L * order.events().processCount());
    return new CutBox(
        order.events(), timeline.leastFrom(firstTick), timeline.greatestUpTo(lastTick));
  }
}
