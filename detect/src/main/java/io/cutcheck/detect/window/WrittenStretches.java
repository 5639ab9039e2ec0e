package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A question as a function on each stretch of ticks. It is written out for the whole run if that is
 * no dearer than one stretch at a time, and otherwise in pieces. On a short piece few members can
 * meet, so a question that is quadratic in the run becomes linear.
 *
 * <p>A piece of a count becomes a {@link CaseTable}. Any other is restricted to each stretch.
 *
 * <p>What does not fit the limit on memory is written out again for each window. That is settled
 * once, by counting, so a window's function and its steps are the same on every machine. Safe to
 * share between threads.
 */
final class WrittenStretches {
  /** The bound of a stretch that could not be written out. */
  static final long UNBOUNDED = Long.MAX_VALUE;

  /** After a piece that was too large, the next has at most this share of its events. */
  private static final int SHARE_AFTER_FAILURE = 8;

  // Events that nobody hears of make a tick's box large, so a piece is also judged by its length.
  private static final int LEAST_STRETCHES = 16;
  private static final int LEAST_SMALL_PIECES = 256;

  private static final int QUARTERED_GROWTH = 2 * TickWindows.STRETCH_GROWTH;

  private static final int BYTES_PER_PART = 100;

  /** The function of a piece with cases leaves this share of the memory to later pieces' cases. */
  private static final int SHARE_FOR_CASES = 4;

  /** So many cases begin in a stretch that is swept. */
  private static final int CASES_PER_SWEEP = 8_192;

  /** The function is null unless it is kept, and the cases unless they can be swept. */
  record Stretch(
      TickRange ticks, CutBox around, long bound, CutFunction function, CaseTable cases) {
    Stretch(TickRange ticks, CutBox around, long bound, CutFunction function) {
      this(ticks, around, bound, function, null);
    }
  }

  private final TickWindows windows;
  private final BiFunction<CutBox, Meter, CutFunction> writer;
  private final boolean trims;
  private final long partsForCases;
  private final NavigableMap<Integer, Stretch> byFirstTick = new TreeMap<>();
  private double stepsPerEvent = Double.POSITIVE_INFINITY;
  private int mostEvents;
  private int widestPiece;
  private long partsLeft;
  private long loosestBound = Long.MIN_VALUE;

  /**
   * @param trims whether only the greatest value of all matters, so that a stretch's box may leave
   *     out cuts that are no better than others
   */
  WrittenStretches(
      TickWindows windows, BiFunction<CutBox, Meter, CutFunction> writer, boolean trims) {
    this.windows = windows;
    this.writer = writer;
    this.trims = trims;
    mostEvents = windows.sizes().mostWritten();
    partsLeft = (long) (windows.sizes().keptPartsPerEvent() * windows.order().events().count());
    partsForCases = partsLeft / SHARE_FOR_CASES;
  }

  /**
   * Call it once, before any thread shares this.
   *
   * @param whole a quicker way to the function on all cuts
   */
  void writeAll(Optional<Function<Meter, CutFunction>> whole, Meter meter) {
    try {
      if (whole.isPresent()) {
        CutBox box = CutBox.whole(windows.order().events());
        keep(windows.whole(), new BoxFunction(box, whole.get().apply(meter)), meter);
        widestPiece = box.openEvents();
        return;
      }
    } catch (MemoryLimit.Exceeded | OutOfSteps | ArithmeticException _) {
      // Pieces may fit.
    }
    priceOneStretch(meter);
    write(windows.whole(), meter);
  }

  /** In the order of their ticks, all of which they cover. */
  Collection<Stretch> all() {
    return byFirstTick.values();
  }

  /** The most open events of a piece that was written out at once. */
  int widestPiece() {
    return widestPiece;
  }

  /** What the pieces with cases are bounded by without them. */
  long loosestBound() {
    return loosestBound;
  }

  Stretch at(int tick) {
    return byFirstTick.floorEntry(tick).getValue();
  }

  /** The ticks are all of one stretch. */
  CutBox boxOf(TickRange ticks, Meter meter) {
    return windows.boxOf(ticks, at(ticks.first()).around, meter);
  }

  /**
   * The function on a box of cuts, all of which are in the stretch of this tick.
   *
   * @throws MemoryLimit.Exceeded if it is too large
   */
  CutFunction within(int tick, CutBox box, Meter meter) {
    CutFunction kept = at(tick).function;
    if (kept == null) {
      return writer.apply(box, meter).within(box, meter);
    }
    // A restriction leaves marks on the parts, which no two kept functions share.
    Meter unpaused = Meter.of(Long.MAX_VALUE, () -> {});
    CutFunction function;
    synchronized (kept) {
      function = kept.within(box, unpaused);
    }
    meter.charge(unpaused.used());
    return function;
  }

  private boolean isShort(TickRange ticks, int growth, int leastPieces) {
    Meter free = Meter.unlimited();
    return !ticks.isDivisible()
        || windows.passed(ticks) <= windows.order().openCount() / leastPieces
            && windows.growth(ticks, windows.boxOf(ticks, free), free) <= growth;
  }

  private void priceOneStretch(Meter meter) {
    TickRange sample = windows.whole();
    for (boolean isLate = true;
        !isShort(sample, TickWindows.STRETCH_GROWTH, LEAST_STRETCHES);
        isLate = !isLate) {
      sample = isLate ? sample.late() : sample.early();
    }
    if (sample.equals(windows.whole())) {
      return;
    }
    Meter own = meter.share(meter.remaining() / SHARE_AFTER_FAILURE);
    try {
      writer.apply(windows.boxOf(sample, own), own);
      stepsPerEvent = (double) own.used() / Math.max(1, windows.passed(sample));
    } catch (MemoryLimit.Exceeded | OutOfSteps | ArithmeticException _) {
      mostEvents = Math.min(mostEvents, windows.passed(sample) / 2);
    }
  }

  private void write(TickRange ticks, Meter meter) {
    int events = windows.passed(ticks);
    boolean isLeast = isShort(ticks, TickWindows.SMALL_GROWTH, LEAST_SMALL_PIECES);
    if (isLeast || events <= mostEvents) {
      boolean isStretch = isShort(ticks, TickWindows.STRETCH_GROWTH, LEAST_STRETCHES);
      Meter own = meter.share(isStretch ? Long.MAX_VALUE : (long) (stepsPerEvent * events));
      try {
        CutBox box = windows.boxOf(ticks, own);
        CutFunction function = writer.apply(box, own);
        widestPiece = Math.max(widestPiece, box.openEvents());
        keep(ticks, new BoxFunction(box, function), meter);
        return;
      } catch (MemoryLimit.Exceeded | OutOfSteps | ArithmeticException _) {
        mostEvents = Math.min(mostEvents, events / (isStretch ? 2 : SHARE_AFTER_FAILURE));
      }
    }
    if (isLeast || meter.remaining() == 0) {
      byFirstTick.put(
          ticks.first(),
          new Stretch(ticks, CutBox.whole(windows.order().events()), UNBOUNDED, null));
    } else {
      write(ticks.early(), meter);
      write(ticks.late(), meter);
    }
  }

  /** A piece with a table of cases stays whole, since few windows will need its function. */
  private void keep(TickRange ticks, BoxFunction piece, Meter meter) {
    CaseTable cases =
        trims ? CaseTableBuilder.of(piece.function(), windows, ticks, meter).orElse(null) : null;
    if (cases == null || cases.bytes() / BYTES_PER_PART >= partsLeft) {
      divide(ticks, piece, true, meter);
      return;
    }
    partsLeft -= cases.bytes() / BYTES_PER_PART;
    loosestBound = Math.max(loosestBound, piece.function().greatest);
    CutFunction kept = ifItFits(piece.function(), partsForCases);
    for (int first = ticks.first(), last = first; last <= ticks.last(); last++) {
      if (last == ticks.last()
          || cases.begunBefore(last + 1) - cases.begunBefore(first + 1) >= CASES_PER_SWEEP) {
        var some = new TickRange(first, last);
        byFirstTick.put(first, new Stretch(some, piece.box(), cases.bound(some), kept, cases));
        first = last + 1;
      }
    }
  }

  private CutFunction ifItFits(CutFunction function, long spared) {
    long parts = function.countParts();
    if (parts > partsLeft - spared) {
      return null;
    }
    partsLeft -= parts;
    return function;
  }

  private void divide(TickRange ticks, BoxFunction wider, boolean isNew, Meter meter) {
    BoxFunction part;
    long growth;
    try {
      part = wider.within(windows.boxOf(ticks, wider.box(), meter), meter);
      part = trims && isNew ? part.trimmed(windows.order(), meter) : part;
      growth = windows.growth(ticks, part.box(), meter);
    } catch (OutOfSteps | ArithmeticException _) {
      byFirstTick.put(
          ticks.first(), new Stretch(ticks, wider.box(), wider.function().greatest, null));
      return;
    }
    CutFunction function = part.function();
    if (growth <= TickWindows.STRETCH_GROWTH || function.isConstant()) {
      byFirstTick.put(
          ticks.first(), new Stretch(ticks, part.box(), function.greatest, ifItFits(function, 0)));
    } else {
      // Restricting at every other halving builds far fewer parts.
      for (TickRange half : List.of(ticks.early(), ticks.late())) {
        if (growth > QUARTERED_GROWTH && half.isDivisible()) {
          divide(half.early(), part, false, meter);
          divide(half.late(), part, false, meter);
        } else {
          divide(half, part, false, meter);
        }
      }
    }
  }
}
