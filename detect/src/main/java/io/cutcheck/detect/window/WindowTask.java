package io.cutcheck.detect.window;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One turn of the solver on one window: does the function pass {@code best} at some cut of the box?
 * Its result and its steps depend on nothing else, so it is a unit that any machine could take.
 *
 * @param function restricted to the box
 * @param effort in the solver's steps
 */
record WindowTask(EventOrder order, CutBox box, CutFunction function, long best, long effort) {
  private static final int STEPS_PER_SOLVER_STEP = 8;

  /**
   * What a turn has shown.
   *
   * @param bound the function is no greater anywhere in the box
   * @param better a cut at which it passes {@code best}
   */
  record Result(long bound, Optional<int[]> better) {}

  private record Demand(CutFunction function, long level) {}

  /**
   * The widest sum among the conjuncts becomes the objective, and the others constraints.
   *
   * @throws Circuit.TooLarge if the window can't be encoded
   */
  Result run(Meter meter) {
    var circuit = new Circuit(meter);
    var events = new EventLiterals(order, box, circuit);
    var encoder = new LevelEncoder(circuit, events);
    List<Demand> demands = new ArrayList<>();
    addConjuncts(function, best + 1, demands);
    Demand widest =
        demands.stream()
            .filter(it -> widthOf(it.function) > 2)
            .max(Comparator.comparingInt(it -> widthOf(it.function)))
            .orElse(new Demand(CutFunction.ZERO, 0));
    demands.remove(widest);
    demands.forEach(it -> circuit.require(encoder.atLeast(it.function, it.level)));
    var objective = new LiteralSum();
    encoder.add(widest.function, 1, Circuit.TRUE, objective);
    events.requireOrder();
    long wanted = Math.max(0, Math.subtractExact(widest.level, objective.least()));
    Maximiser.Result result =
        Maximiser.solve(
            circuit.maximising(objective.positive()),
            wanted,
            effort,
            _ -> {},
            steps -> meter.charge(STEPS_PER_SOLVER_STEP * steps));
    long bound = function.greatest;
    if (result.bound() < wanted) {
      bound = best;
    } else if (widest.function == function) {
      bound = Math.addExact(objective.least(), result.bound());
    }
    return new Result(bound, result.best().map(events::cutOf));
  }

  private static void addConjuncts(CutFunction function, long level, List<Demand> demands) {
    if (function.kind == Kind.MIN) {
      Arrays.stream(function.operands).forEach(it -> addConjuncts(it, level, demands));
    } else if (function.kind == Kind.NOT_NEGATIVE && level == 1) {
      addConjuncts(function.operands[0], 0, demands);
    } else if (function.least < level) {
      demands.add(new Demand(function, level));
    }
  }

  private static int widthOf(CutFunction function) {
    return function.kind == Kind.SUM
        ? Arrays.stream(function.operands).mapToInt(WindowTask::widthOf).sum()
        : 1;
  }
}
