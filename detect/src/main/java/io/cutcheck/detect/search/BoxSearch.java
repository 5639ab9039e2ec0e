package io.cutcheck.detect.search;

import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.detect.search.boxes.BoxExaminer;
import io.cutcheck.detect.search.boxes.UnitRunner;
import io.cutcheck.detect.search.ledger.SearchUnit;
import io.cutcheck.detect.search.ledger.SearchedRange;
import io.cutcheck.detect.search.ledger.UnitLedger;
import io.cutcheck.detect.search.ledger.UnitResult;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.meter.SafePoint;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Drives a search over boxes: hands the units of a ledger to the workers, and books their results,
 * until the ledger has an answer.
 */
final class BoxSearch implements Workers.Task {
  private static final long LEAST_STEP_LIMIT = 1 << 12;

  /** A smaller unit is over sooner than it could be handed to anyone. */
  private static final long LEAST_STEPS_TO_HAND_OUT = 1 << 16;

  private final SearchSpace space;
  private final Supplier<BoxExaminer> examiners;
  private final LongSupplier fingerprint;
  private final SafePoint safePoint;
  private UnitLedger ledger;

  BoxSearch(
      SearchSpace space,
      Supplier<BoxExaminer> examiners,
      LongSupplier fingerprint,
      SafePoint safePoint) {
    this.safePoint = safePoint;
    this.fingerprint = fingerprint;
    this.space = space;
    this.examiners = examiners;
    // A unit must do more than find its box again, which may take a pass over all edges.
    this.ledger = new UnitLedger(LEAST_STEP_LIMIT + 2L * space.needs().count());
  }

  @Override
  public byte[] run(byte[] unit) {
    return UnitRunner.run(space, examiners.get(), SearchUnit.of(unit), safePoint).toBytes();
  }

  @Override
  public long fingerprint() {
    return fingerprint.getAsLong();
  }

  UnitLedger ledger() {
    return ledger;
  }

  UnitLedger.Result drive(WorkerSession session, long budget) {
    ledger = session.checkpoint(budget).map(state -> resumed(session, state)).orElse(ledger);
    Queue<Supplier<byte[]>> running = new ArrayDeque<>();
    long unsubmitted = 0;
    Optional<UnitLedger.Result> result = ledger.book(budget);
    while (result.isEmpty()) {
      safePoint.reach();
      session.passed(this::progress, this::checkpoint);
      for (SearchUnit unit : ledger.openFrom(unsubmitted)) {
        byte[] bytes = unit.toBytes();
        boolean small = unit.stepLimit() < LEAST_STEPS_TO_HAND_OUT;
        running.add(small ? () -> run(bytes) : session.submit(bytes));
        unsubmitted = unit.serial() + 1;
      }
      UnitResult outcome = UnitResult.of(running.remove().get());
      SearchedRange.of(ledger.openFrom(0).getFirst(), outcome).ifPresent(session::searched);
      ledger.receive(outcome);
      result = ledger.book(budget);
    }
    if (result.get() instanceof UnitLedger.OutOfBudget) {
      session.suspend(this::checkpoint);
    } else if (result.get() instanceof UnitLedger.AllCovered) {
      session.exhausted();
    }
    return result.get();
  }

  /** A checkpoint that is refused costs only time: the search starts afresh. */
  private UnitLedger resumed(WorkerSession session, byte[] checkpoint) {
    try {
      return UnitLedger.of(checkpoint);
    } catch (RuntimeException _) {
      session.refuseCheckpoint();
      return ledger;
    }
  }

  private SearchProgress progress() {
    return new SearchProgress(ledger.tally().steps(), ledger.tally().cuts(), ledger.share());
  }

  private Optional<Checkpoint> checkpoint() {
    return Optional.of(new Checkpoint(ledger.tally().steps(), ledger.toBytes()));
  }
}
