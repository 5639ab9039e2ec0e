package io.cutcheck.detect.search;

import io.cutcheck.detect.search.Crew.Checkpoint;
import io.cutcheck.detect.search.boxes.Explorer;
import io.cutcheck.detect.search.boxes.Judge;
import io.cutcheck.detect.search.ledger.Ledger;
import io.cutcheck.detect.search.ledger.Outcome;
import io.cutcheck.detect.search.ledger.Unit;
import io.cutcheck.detect.search.space.Space;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;

/** Carries units from a ledger to a crew, and outcomes back, until the ledger has a result. */
record BoxSearch(Ledger ledger, Ledger.Result result) {
  private static final long LEAST_STEP_LIMIT = 1 << 12;

  /** A smaller unit is over sooner than it could be handed to anyone. */
  private static final long LEAST_STEPS_TO_HAND_OUT = 1 << 16;

  static BoxSearch run(Space space, Supplier<Judge> judges, long budget, Workers workers) {
    Workers.Task task = unit -> Explorer.run(space, judges.get(), Unit.of(unit)).toBytes();
    // A unit must do more than find its box again, which may take a pass over all edges.
    long leastStepLimit = LEAST_STEP_LIMIT + 2L * space.needs().count();
    try (Crew crew = workers.hire(task)) {
      Ledger ledger = crew.checkpoint(budget).map(Ledger::of).orElse(new Ledger(leastStepLimit));
      return new BoxSearch(ledger, drive(ledger, task, crew, budget));
    }
  }

  private static Ledger.Result drive(Ledger ledger, Workers.Task task, Crew crew, long budget) {
    Supplier<Optional<Checkpoint>> checkpoint =
        () -> Optional.of(new Checkpoint(ledger.tally().steps(), ledger.toBytes()));
    Queue<Supplier<byte[]>> running = new ArrayDeque<>();
    long unsubmitted = 0;
    Optional<Ledger.Result> result = ledger.book(budget);
    while (result.isEmpty()) {
      crew.passed(new Progress(ledger.tally().steps(), budget, ledger.share()), checkpoint);
      for (Unit unit : ledger.openFrom(unsubmitted)) {
        byte[] bytes = unit.toBytes();
        boolean small = unit.stepLimit() < LEAST_STEPS_TO_HAND_OUT;
        running.add(small ? () -> task.run(bytes) : crew.submit(bytes));
        unsubmitted = unit.serial() + 1;
      }
      ledger.receive(Outcome.of(running.remove().get()));
      result = ledger.book(budget);
    }
    if (result.get() instanceof Ledger.OutOfBudget) {
      crew.suspend(checkpoint);
    }
    return result.get();
  }
}
