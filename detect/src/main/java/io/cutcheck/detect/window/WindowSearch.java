package io.cutcheck.detect.window;

import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.detect.search.ledger.WireWriter;
import io.cutcheck.detect.window.WindowLedger.Window;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Best-first branch and bound over ranges of ticks. The window with the highest bound has a turn,
 * and what stays open of it comes back with lower bounds and more effort.
 *
 * <p>Turns are booked in the order in which they were handed out, and how many are out depends only
 * on what has been booked. So the ledger passes through the same states whoever runs the turns, and
 * whatever the budget.
 */
final class WindowSearch {
  private static final int MOST_UNDER_WAY = 128;

  /** A turn that began with a worse best value wastes steps, so few are out while that changes. */
  private static final int TURNS_FOR_ONE_MORE = 4;

  /** The windows that are tried grow by 1% with each easy one, and shrink so with a hard one. */
  private static final int SHRINKING = 5;

  private static final int SHARE_FOR_AGAIN = 5;

  private final WindowTask task;
  private final TickWindows windows;
  private final Tolerance tolerance;
  private final long budget;
  private final SafePoint safePoint;
  private final Queue<Supplier<byte[]>> outcomes = new ArrayDeque<>();
  private WindowLedger ledger;

  WindowSearch(WindowTask task, BestCut start, Tolerance tolerance, Meter meter) {
    this.task = task;
    this.windows = task.windows();
    this.tolerance = tolerance;
    this.budget = meter.remaining();
    this.safePoint = meter.safePoint();
    ledger = new WindowLedger(start);
    long effort = windows.sizes().firstEffort();
    for (WrittenStretches.Stretch it : task.written().all()) {
      ledger.add(
          new Window(
              it.ticks(), it.bound(), it.cases() == null ? effort : WindowLedger.FIRST_SWEEP));
    }
  }

  WindowLedger ledger() {
    return ledger;
  }

  /** Until the bound is near enough to the best value, or a limit is reached. */
  void run(WorkerSession session) {
    session.checkpoint(budget).ifPresent(it -> resume(session, it));
    ledger.underWay.forEach(it -> outcomes.add(session.submit(it.toBytes())));
    while (!tolerance.allows(ledger.best.value(), ledger.bound())) {
      safePoint.reach();
      session.passed(this::progress, this::checkpoint);
      if (!advance(session)) {
        session.suspend(this::checkpoint);
        spendTheRest();
        return;
      }
    }
  }

  /** False, with the ledger as it was, if the budget is spent or the search is stuck. */
  private boolean advance(WorkerSession session) {
    int wanted = Math.min(MOST_UNDER_WAY, 1 + ledger.turnsSinceBest / TURNS_FOR_ONE_MORE);
    Window next = ledger.open.isEmpty() ? null : next();
    if (next == null || next.effort() == WindowLedger.STUCK || ledger.underWay.size() >= wanted) {
      return !ledger.underWay.isEmpty() && bookOldest();
    }
    ledger.open.remove(next);
    var turn = new WindowTurn(next, ledger.best.value(), ledger.growth);
    ledger.underWay.add(turn);
    outcomes.add(session.submit(turn.toBytes()));
    return true;
  }

  /**
   * A window that the solver has left open has a lower bound than those that it has not seen, but
   * is likelier to raise the best value, which makes all the others cheaper.
   */
  private Window next() {
    boolean isDue =
        ledger.stepsAgain < ledger.steps / SHARE_FOR_AGAIN
            && ledger.underWay.stream().noneMatch(it -> isAgain(it.window()));
    return ledger.open.stream()
        .filter(it -> !isDue || isAgain(it))
        .findFirst()
        .orElse(ledger.open.first());
  }

  private boolean isAgain(Window window) {
    return window.effort() > windows.sizes().firstEffort();
  }

  /** A shorter turn in place of one that does not fit. No checkpoint has it. */
  private void spendTheRest() {
    long effort = (budget - ledger.steps) / WindowEncoding.STEPS_PER_SOLVER_STEP / 8 * 7;
    WindowTurn next = ledger.underWay.peek();
    if (next != null && effort < next.window().effort() && effort > next.window().effort() / 4) {
      var window = new Window(next.window().ticks(), next.window().bound(), effort);
      var outcome =
          WindowTurn.Outcome.of(task.run(new WindowTurn(window, ledger.best.value(), 0).toBytes()));
      if (outcome.steps() <= budget - ledger.steps) {
        ledger.underWay.remove();
        book(outcome);
      }
    }
  }

  private boolean bookOldest() {
    Window window = ledger.underWay.element().window();
    if (window.bound() > ledger.best.value()) {
      long planned = WindowEncoding.STEPS_PER_SOLVER_STEP * Math.max(0, window.effort());
      if (planned > budget - ledger.steps) {
        return false;
      }
      var outcome = WindowTurn.Outcome.of(outcomes.element().get());
      if (outcome.steps() > budget - ledger.steps) {
        return false;
      }
      ledger.neededSteps = Math.max(ledger.neededSteps, ledger.steps + planned);
      ledger.stepsAgain += isAgain(window) ? outcome.steps() : 0;
      book(outcome);
    }
    ledger.underWay.remove();
    outcomes.remove();
    return true;
  }

  private void book(WindowTurn.Outcome outcome) {
    ledger.charge(outcome.steps());
    ledger.widest = Math.max(ledger.widest, outcome.widest());
    ledger.turnsSinceBest++;
    outcome.better().ifPresent(ledger::offer);
    outcome.parts().forEach(ledger::add);
    int change = Math.max(-50, outcome.easy() - SHRINKING * outcome.hard());
    ledger.growth =
        Math.clamp(
            ledger.growth * (100L + change) / 100,
            TickWindows.SMALL_GROWTH,
            TickWindows.STRETCH_GROWTH);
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
        Stream.concat(ledger.open.stream(), ledger.underWay.stream().map(WindowTurn::window))
            .mapToInt(it -> it.ticks().last() - it.ticks().first() + 1)
            .sum();
    return new SearchProgress(
        ledger.steps, BigInteger.ZERO, 1 - open / (windows.whole().last() + 1));
  }
}
