package io.cutcheck.detect.window;

import io.cutcheck.detect.search.ledger.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * All the state of a {@link WindowSearch}, which is its checkpoint.
 *
 * <p>Invariant: each cut at which the function passes the best value lies in a window that is open
 * or under way, whose bound it does not pass. So the peak is always in a known interval.
 */
final class WindowLedger {
  /** The effort of a window of one tick that the solver can't take. */
  static final long STUCK = -1;

  // The efforts of windows whose cases are to be swept before the solver has them.
  static final long FIRST_SWEEP = -2;
  static final long SECOND_SWEEP = -3;

  /** The function passes the bound at no cut of these ticks. The effort is for its next turn. */
  record Window(TickRange ticks, long bound, long effort) {
    Window boundedBy(long other) {
      return new Window(ticks, Math.min(bound, other), effort);
    }

    boolean isToBeSwept() {
      return effort == FIRST_SWEEP || effort == SECOND_SWEEP;
    }

    List<Window> halves() {
      return List.of(
          new Window(ticks.early(), bound, effort), new Window(ticks.late(), bound, effort));
    }

    WireWriter writeTo(WireWriter out) {
      return out.put(ticks.first()).put(ticks.last()).put(bound).put(effort);
    }

    static Window readFrom(ByteBuffer in) {
      return new Window(
          new TickRange((int) in.getLong(), (int) in.getLong()), in.getLong(), in.getLong());
    }
  }

  /** The highest bound first, and then the narrowest. */
  final NavigableSet<Window> open =
      new TreeSet<>(
          Comparator.comparingLong(Window::bound)
              .thenComparingInt(it -> it.ticks.first() - it.ticks.last())
              .thenComparingInt(it -> it.ticks.first())
              .reversed());

  /** The oldest first. */
  final Deque<WindowTurn> underWay = new ArrayDeque<>();

  /** The ticks at which a window for the solver has begun. */
  final BitSet starts = new BitSet();

  BestCut best;
  long steps;

  /** The least budget with which the search comes this far. */
  long neededSteps;

  /** The most open events of a window that the solver has had. */
  int widest;

  /** The steps of turns on windows that had had one before. */
  long stepsAgain;

  int turnsSinceBest;
  int growth = TickWindows.SMALL_GROWTH;

  WindowLedger(BestCut best) {
    this.best = best;
  }

  /** The function passes this at no cut. */
  long bound() {
    long bound = open.isEmpty() ? best.value() : Math.max(best.value(), open.first().bound);
    for (WindowTurn turn : underWay) {
      bound = Math.max(bound, turn.window().bound);
    }
    return bound;
  }

  void add(Window window) {
    if (!window.isToBeSwept()) {
      starts.set(window.ticks.first());
    }
    if (window.bound > best.value()) {
      open.add(window);
    }
  }

  void offer(BestCut other) {
    turnsSinceBest = other.value() > best.value() ? 0 : turnsSinceBest;
    best = best.or(other);
    while (!open.isEmpty() && open.last().bound <= best.value()) {
      open.removeLast();
    }
  }

  void charge(long count) {
    steps += count;
    neededSteps = Math.max(neededSteps, steps);
  }

  WireWriter writeTo(WireWriter out) {
    out.put(best.cut()).put(best.value()).put(steps).put(neededSteps).put(stepsAgain);
    out.put(widest).put(turnsSinceBest).put(growth).put(starts.stream().toArray()).put(open.size());
    open.forEach(it -> it.writeTo(out));
    out.put(underWay.size());
    underWay.forEach(it -> it.writeTo(out));
    return out;
  }

  static WindowLedger readFrom(ByteBuffer in) {
    var ledger = new WindowLedger(new BestCut(WireWriter.ints(in), in.getLong()));
    ledger.steps = in.getLong();
    ledger.neededSteps = in.getLong();
    ledger.stepsAgain = in.getLong();
    ledger.widest = (int) in.getLong();
    ledger.turnsSinceBest = (int) in.getLong();
    ledger.growth = (int) in.getLong();
    for (int tick : WireWriter.ints(in)) {
      ledger.starts.set(tick);
    }
    for (long count = in.getLong(); count > 0; count--) {
      ledger.open.add(Window.readFrom(in));
    }
    for (long count = in.getLong(); count > 0; count--) {
      ledger.underWay.add(WindowTurn.readFrom(in));
    }
    return ledger;
  }
}
