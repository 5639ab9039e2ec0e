package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.window.WindowLedger.Window;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Takes one turn: halves its window until the parts are small, and has the solver try each that
 * bounds leave open. Neighbouring windows share most of their events, so a larger one is cheaper
 * than its halves if the solver closes it at once. It gets a short try for that.
 */
final class TurnRunner {
  private static final int TURNS_BEFORE_HALVING = 12;

  /** A turn ends after about so many efforts, and hands back the parts that it has not tried. */
  private static final int TURN_EFFORTS = 16;

  private static final long MOST_EFFORT = 1L << 40;

  private final TickWindows windows;
  private final WrittenStretches written;
  private final WindowTurn turn;
  private final Meter meter;
  private final List<Window> parts = new ArrayList<>();
  private Optional<BestCut> better = Optional.empty();
  private int widest;
  private int easy;
  private int hard;

  TurnRunner(TickWindows windows, WrittenStretches written, WindowTurn turn, Meter meter) {
    this.windows = windows;
    this.written = written;
    this.turn = turn;
    this.meter = meter;
  }

  WindowTurn.Outcome run() {
    Window window = turn.window();
    try {
      CutBox box = written.boxOf(window.ticks(), meter);
      if (windows.growth(window.ticks(), box, meter) <= TickWindows.STRETCH_GROWTH) {
        var whole = new BoxFunction(box, written.within(window.ticks().first(), box, meter));
        visit(window, whole.trimmed(windows.order(), meter));
      } else {
        parts.addAll(window.halves());
      }
    } catch (MemoryLimit.Exceeded | ArithmeticException _) {
      parts.clear();
      giveUp(window);
    }
    return new WindowTurn.Outcome(parts, better, widest, easy, hard, meter.used());
  }

  private long best() {
    return better.map(BestCut::value).orElse(turn.best());
  }

  private void visit(Window given, BoxFunction part) {
    CutBox box = part.box();
    CutFunction function = part.function();
    Window window = given.boundedBy(function.greatest);
    if (meter.used() / TURN_EFFORTS / WindowEncoding.STEPS_PER_SOLVER_STEP > window.effort()
        && !parts.isEmpty()) {
      parts.add(window);
      return;
    }
    if (function.isConstant() && function.least > best()) {
      better = Optional.of(new BestCut(box.low(), function.least));
    }
    long growth = windows.growth(window.ticks(), box, meter);
    boolean isSmall = growth <= TickWindows.SMALL_GROWTH;
    long before = best();
    if (window.bound() > best() && (isSmall || growth <= turn.growth())) {
      try {
        long bound = best();
        for (CutFunction alternative : WindowEncoding.alternativesOf(function, best())) {
          if (alternative.greatest > best()) {
            bound = Math.max(bound, solve(part, alternative, growth));
          }
        }
        window = window.boundedBy(bound);
      } catch (Circuit.TooLarge | ArithmeticException _) {
        hard++;
        if (isSmall) {
          giveUp(window);
          return;
        }
      }
    }
    if (window.bound() <= best()) {
      parts.add(window);
    } else if (isSmall) {
      leaveOpen(window, best() > before);
    } else {
      for (Window half : window.halves()) {
        visit(half, part.within(windows.boxOf(half.ticks(), box, meter), meter));
      }
    }
  }

  /**
   * Returns the new bound of one alternative. A short try may cost twice as much as the encoding
   * did.
   *
   * <p>A window that is g times its tick covers g - 1 ticks' worth of the run. Encoding it costs in
   * proportion to g, and solving it to the square. So a larger one would be cheaper for what it
   * covers only while g - 2 times the solving is less than the encoding.
   */
  private long solve(BoxFunction whole, CutFunction function, long growth) {
    CutBox box = whole.box();
    boolean isSmall = growth <= TickWindows.SMALL_GROWTH;
    long start = meter.used();
    var encoding = new WindowEncoding(windows.order(), box, function, best(), meter);
    long encoded = meter.used() - start;
    WindowEncoding.Result result =
        encoding.solve(
            isSmall ? turn.window().effort() : 2 * encoded / WindowEncoding.STEPS_PER_SOLVER_STEP);
    if (result.better().orElse(null) instanceof int[] cut) {
      CutBox at = CutBox.at(box.events(), cut);
      better = Optional.of(new BestCut(cut, whole.function().within(at, meter).least));
    }
    boolean isClosed = result.bound() <= best();
    widest = isClosed || isSmall ? Math.max(widest, box.openEvents()) : widest;
    long solving = meter.used() - start - encoded;
    long excess = solving * (growth - 200) / 100;
    easy += isClosed && solving <= 2 * encoded && excess < encoded ? 1 : 0;
    hard += (isClosed || isSmall) && excess < 3 * encoded ? 0 : 1;
    return result.bound();
  }

  /** A turn that found a better cut may have ended for that reason alone. */
  private void leaveOpen(Window window, boolean hasImproved) {
    long effort = Math.min(MOST_EFFORT, (hasImproved ? 1 : 4) * window.effort());
    if (window.ticks().isDivisible()
        && effort > TURNS_BEFORE_HALVING * windows.sizes().firstEffort()) {
      parts.addAll(new Window(window.ticks(), window.bound(), effort / 2).halves());
    } else {
      parts.add(new Window(window.ticks(), window.bound(), effort));
    }
  }

  private void giveUp(Window window) {
    parts.addAll(
        window.ticks().isDivisible()
            ? window.halves()
            : List.of(new Window(window.ticks(), window.bound(), WindowLedger.STUCK)));
  }
}
