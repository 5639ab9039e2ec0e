package io.cutcheck.detect.search;

import io.cutcheck.detect.search.Crew.Checkpoint;
import io.cutcheck.detect.search.boxes.Explorer;
import io.cutcheck.detect.search.boxes.Judge;
import io.cutcheck.detect.search.ledger.Ledger;
import io.cutcheck.detect.search.ledger.Outcome;
import io.cutcheck.detect.search.ledger.Unit;
import io.cutcheck.detect.search.space.Space;
import io.cutcheck.query.meter.SafePoint;
import java.nio.BufferUnderflowException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Carries units from a ledger to a crew, and outcomes back, until the ledger has a result. */
final class BoxSearch implements Workers.Task {
  private static final long LEAST_STEP_LIMIT = 1 << 12;

  /** A smaller unit is over sooner than it could be handed to anyone. */
  private static final long LEAST_STEPS_TO_HAND_OUT = 1 << 16;

  private final Space space;
  private final Supplier<Judge> judges;
  private final LongSupplier fingerprint;
  private final SafePoint safePoint;
  private Ledger ledger;

  BoxSearch(Space space, Supplier<Judge> judges, LongSupplier fingerprint, SafePoint safePoint) {
    this.safePoint = safePoint;
    this.fingerprint = fingerprint;
    this.space = space;
    this.judges = judges;
    // A unit must do more than find its box again, which may take a pass over all edges.
    this.ledger = new Ledger(LEAST_STEP_LIMIT + 2L * space.needs().count());
  }

  @Override
  public byte[] run(byte[] unit) {
    return Explorer.run(space, judges.get(), Unit.of(unit), safePoint).toBytes();
  }

  @Override
  public long fingerprint() {
    return fingerprint.getAsLong();
  }

  Ledger ledger() {
    return ledger;
  }

  Ledger.Result drive(Crew crew, long budget) {
    ledger = crew.checkpoint(budget).map(this::resumed).orElse(ledger);
    Queue<Supplier<byte[]>> running = new ArrayDeque<>();
    long unsubmitted = 0;
    Optional<Ledger.Result> result = ledger.book(budget);
    while (result.isEmpty()) {
      safePoint.reach();
      crew.passed(this::progress, this::checkpoint);
      for (Unit unit : ledger.openFrom(unsubmitted)) {
        byte[] bytes = unit.toBytes();
        boolean small = unit.stepLimit() < LEAST_STEPS_TO_HAND_OUT;
        running.add(small ? () -> run(bytes) : crew.submit(bytes));
        unsubmitted = unit.serial() + 1;
      }
      ledger.receive(Outcome.of(running.remove().get()));
      result = ledger.book(budget);
    }
    if (result.get() instanceof Ledger.OutOfBudget) {
      crew.suspend(this::checkpoint);
    }
    return result.get();
  }

  /** A checkpoint that is refused costs only time: the search starts afresh. */
  private Ledger resumed(byte[] checkpoint) {
    try {
      return Ledger.of(checkpoint);
    } catch (IllegalArgumentException | IllegalStateException | BufferUnderflowException _) {
      return ledger;
    }
  }

  private Progress progress() {
    return new Progress(ledger.tally().steps(), ledger.tally().cuts(), ledger.share());
  }

  private Optional<Checkpoint> checkpoint() {
    return Optional.of(new Checkpoint(ledger.tally().steps(), ledger.toBytes()));
  }
}
