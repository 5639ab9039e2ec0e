package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import java.util.stream.IntStream;

/**
 * Checks that every schedule passes a bottleneck. When each entry happens strictly before each
 * exit, any schedule is inside just after the last entry (Garg and Waldecker 1996).
 */
final class BottleneckCheck {
  private BottleneckCheck() {}

  /**
   * The cuts that have every entry and no exit.
   *
   * @throws InvalidStep if a schedule can miss them
   */
  static CutInterval inside(Derivation.Bottleneck step, CutInterval whole, Meter meter) {
    HappenedBefore order = whole.order();
    if (!IntStream.concat(IntStream.of(step.after()), IntStream.of(step.before()))
        .allMatch(order::isEvent)) {
      throw new InvalidStep("the proof names an event that the run lacks");
    }
    CutInterval entered = whole.with(meter, step.after()).orElseThrow();
    // No entry is in this cut, so every path from an entry to an exit lies wholly outside it.
    int[] start =
        new CutInterval(order, whole.lower(), entered.lower())
            .without(meter, step.after())
            .orElseThrow()
            .upper();
    for (int exit : step.before()) {
      int[] past =
          new CutInterval(order, start, whole.upper()).with(meter, exit).orElseThrow().lower();
      meter.charge(step.after().length);
      for (int entry : step.after()) {
        if (entry == exit || !order.isIn(entry, past)) {
          throw new InvalidStep(
              "a schedule can miss the proof's bottleneck: %s need not come before %s"
                  .formatted(order.describe(entry), order.describe(exit)));
        }
      }
    }
    return entered.without(meter, step.before()).orElseThrow();
  }
}
