package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.detect.search.ledger.WireWriter;
import io.cutcheck.detect.window.WindowLedger.Lease;
import io.cutcheck.detect.window.WindowLedger.Window;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Best-first branch and bound over ranges of ticks. A wide window is halved. A small one goes to
 * the solver, and if it stays open comes back with a lower bound and more effort.
 *
 * <p>Turns are booked in the order in which they were handed out, and how many are out depends only
 * on what has been booked. So the ledger passes through the same states whoever runs the turns, and
 * whatever the budget.
 */
final class WindowSearch {
  private static final int MOST_UNDER_WAY = 128;

  /** A turn that began with a worse best value wastes steps, so few are out while that changes. */
  private static final int TURNS_FOR_ONE_MORE = 4;

  private static final int TURNS_BEFORE_HALVING = 12;
  private static final long MOST_EFFORT = 1L << 40;

  private final TickWindows windows;
  private final WrittenStretches written;
  private final Tolerance tolerance;
  private final long budget;
  private final SafePoint safePoint;
  private final Queue<Supplier<byte[]>> outcomes = new ArrayDeque<>();
  private WindowLedger ledger;

  WindowSearch(
      TickWindows windows,
      WrittenStretches written,
      BestCut start,
      Tolerance tolerance,
      Meter meter) {
    this.windows = windows;
    this.written = written;
    this.tolerance = tolerance;
    this.budget = meter.remaining();
    this.safePoint = meter.safePoint();
    ledger = new WindowLedger(start);
    long effort = windows.sizes().firstEffort();
    written.all().forEach(it -> ledger.add(new Window(it.ticks(), it.bound(), effort)));
  }

  WindowLedger ledger() {
    return ledger;
  }

  /** Until the bound is near enough to the best value, or a limit is reached. */
  void run(WorkerSession session) {
    session.checkpoint(budget).ifPresent(it -> resume(session, it));
    ledger.underWay.forEach(it -> outcomes.add(session.submit(it.turn().toBytes())));
    while (!tolerance.allows(ledger.best.value(), ledger.bound())) {
      safePoint.reach();
      session.passed(this::progress, this::checkpoint);
      if (!advance(session)) {
        session.suspend(this::checkpoint);
        return;
      }
    }
  }

  /** False, with the ledger as it was, if the budget is spent or the search is stuck. */
  private boolean advance(WorkerSession session) {
    int wanted = Math.min(MOST_UNDER_WAY, 1 + ledger.turnsSinceBest / TURNS_FOR_ONE_MORE);
    Window next = ledger.open.isEmpty() ? null : ledger.open.first();
    if (next == null || next.effort() == WindowLedger.STUCK || ledger.underWay.size() >= wanted) {
      return !ledger.underWay.isEmpty() && bookOldest();
    } else if (!windows.isSmall(next.ticks())) {
      return divide(next);
    }
    var lease = new Lease(ledger.open.removeFirst(), ledger.best.value());
    ledger.underWay.add(lease);
    outcomes.add(session.submit(lease.turn().toBytes()));
    return true;
  }

  /** Replaces a wide window by the small ones in it that bounds leave open. */
  private boolean divide(Window wide) {
    Meter meter = Meter.of(budget - ledger.steps, safePoint);
    List<Window> parts = new ArrayList<>();
    try {
      if (windows.isStretch(wide.ticks())) {
        TickRange ticks = wide.ticks();
        addSmall(
            wide, written.within(ticks.first(), windows.boxOf(ticks, meter), meter), parts, meter);
      }
    } catch (OutOfSteps _) {
      return false;
    } catch (MemoryLimit.Exceeded | ArithmeticException _) {
      parts.clear();
    }
    ledger.charge(meter.used());
    ledger.open.remove(wide);
    (parts.isEmpty() ? halvesOf(wide) : parts).forEach(ledger::add);
    return true;
  }

  private void addSmall(Window window, CutFunction function, List<Window> parts, Meter meter) {
    var bounded =
        new Window(window.ticks(), Math.min(window.bound(), function.greatest), window.effort());
    if (bounded.bound() <= ledger.best.value() || windows.isSmall(window.ticks())) {
      parts.add(bounded);
      return;
    }
    for (Window half : halvesOf(bounded)) {
      addSmall(half, function.within(windows.boxOf(half.ticks(), meter), meter), parts, meter);
    }
  }

  private static List<Window> halvesOf(Window window) {
    return List.of(
        new Window(window.ticks().early(), window.bound(), window.effort()),
        new Window(window.ticks().late(), window.bound(), window.effort()));
  }

  private boolean bookOldest() {
    Window window = ledger.underWay.element().window();
    if (window.bound() > ledger.best.value()) {
      long planned = WindowTask.STEPS_PER_SOLVER_STEP * window.effort();
      if (planned > budget - ledger.steps) {
        return false;
      }
      var outcome = WindowTurn.Outcome.of(outcomes.element().get());
      if (outcome.steps() > budget - ledger.steps) {
        return false;
      }
      ledger.neededSteps = Math.max(ledger.neededSteps, ledger.steps + planned);
      book(window, outcome);
    }
    ledger.underWay.remove();
    outcomes.remove();
    return true;
  }

  private void book(Window window, WindowTurn.Outcome outcome) {
    ledger.charge(outcome.steps());
    ledger.widest = Math.max(ledger.widest, outcome.events());
    ledger.turnsSinceBest++;
    outcome.better().ifPresent(ledger::offer);
    long bound = Math.min(window.bound(), outcome.bound());
    TickRange ticks = window.ticks();
    if (outcome.events() == WindowTurn.TOO_LARGE) {
      (ticks.isDivisible()
              ? halvesOf(window)
              : List.of(new Window(ticks, bound, WindowLedger.STUCK)))
          .forEach(ledger::add);
      return;
    }
    long effort =
        outcome.better().isPresent() && outcome.steps() < window.effort()
            ? window.effort()
            : Math.min(MOST_EFFORT, 4 * window.effort());
    if (bound > ledger.best.value()
        && effort > TURNS_BEFORE_HALVING * windows.sizes().firstEffort()
        && ticks.isDivisible()) {
      halvesOf(new Window(ticks, bound, effort / 2)).forEach(ledger::add);
    } else {
      ledger.add(new Window(ticks, bound, effort));
    }
  }

  /** A checkpoint that is refused costs only time. One for another tolerance may be too far on. */
  private void resume(WorkerSession session, byte[] checkpoint) {
    try {
      ByteBuffer in = ByteBuffer.wrap(checkpoint);
      if (WireWriter.number(in).equals(toleranceCode())) {
        ledger = WindowLedger.readFrom(in);
        return;
      }
    } catch (RuntimeException _) {
      // The search starts afresh.
    }
    session.refuseCheckpoint();
  }

  private BigInteger toleranceCode() {
    return tolerance.share().movePointRight(Long.SIZE).toBigInteger();
  }

  private Optional<Checkpoint> checkpoint() {
    return Optional.of(
        new Checkpoint(
            ledger.neededSteps, ledger.writeTo(new WireWriter().put(toleranceCode())).toBytes()));
  }

  SearchProgress progress() {
    double open =
        Stream.concat(ledger.open.stream(), ledger.underWay.stream().map(Lease::window))
            .mapToInt(it -> it.ticks().last() - it.ticks().first() + 1)
            .sum();
    return new SearchProgress(
        ledger.steps, BigInteger.ZERO, 1 - open / (windows.whole().last() + 1));
  }
}
