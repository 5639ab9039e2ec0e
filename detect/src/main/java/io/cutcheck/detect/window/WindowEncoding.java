package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.maxsat.ParallelProbes;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * "The function passes {@code best} at some cut of the box", as an instance for the solver. The
 * widest sum among the conjuncts becomes the objective, and the others constraints.
 */
final class WindowEncoding {
  static final int STEPS_PER_SOLVER_STEP = 12;
  private static final int WIDE = 16;
  private static final int FEW_ALTERNATIVES = 32;

  /**
   * What the solver has shown.
   *
   * @param bound the function is no greater anywhere in the box
   * @param better a cut at which it passes {@code best}
   */
  record Result(long bound, Optional<int[]> better) {}

  private record Demand(CutFunction function, long level) {}

  private final CutFunction function;
  private final long best;
  private final Meter meter;
  private final EventLiterals events;
  private final Instance instance;
  private final boolean isOfWholeFunction;
  private final long least;
  private final long wanted;

  /**
   * The function is restricted to the box.
   *
   * @throws Circuit.TooLarge if the window can't be encoded
   */
  WindowEncoding(EventOrder order, CutBox box, CutFunction function, long best, Meter meter) {
    this.function = function;
    this.best = best;
    this.meter = meter;
    var circuit = new Circuit(meter);
    events = new EventLiterals(order, box, circuit);
    var encoder = new LevelEncoder(circuit, events);
    List<Demand> demands = new ArrayList<>();
    addConjuncts(function, best + 1, demands);
    Demand widest = new Demand(CutFunction.ZERO, 0);
    for (Demand demand : demands) {
      widest = widthOf(demand.function) > Math.max(2, widthOf(widest.function)) ? demand : widest;
    }
    demands.remove(widest);
    demands.forEach(it -> circuit.require(encoder.atLeast(it.function, it.level)));
    var objective = new LiteralSum();
    encoder.add(widest.function, 1, Circuit.TRUE, objective);
    objective = new CaseSplitter(circuit, events).split(objective, widest.level);
    events.requireOrder();
    isOfWholeFunction = widest.function == function;
    least = objective.least();
    wanted = Math.max(0, Math.subtractExact(widest.level, least));
    instance = circuit.maximising(objective.positive());
  }

  private LongConsumer work() {
    return steps -> meter.charge(STEPS_PER_SOLVER_STEP * steps);
  }

  /** Call it once. The effort is in the solver's steps, beyond those for the probes. */
  Result solve(long effort) {
    Exclusions exclusions = ParallelProbes.of(instance, work());
    Maximiser.Result result =
        Maximiser.solve(instance, exclusions, wanted, effort, _ -> {}, work());
    long bound = function.greatest;
    if (result.bound() < wanted) {
      bound = best;
    } else if (isOfWholeFunction) {
      bound = Math.addExact(least, result.bound());
    }
    return new Result(bound, result.best().map(events::cutOf));
  }

  /**
   * Functions of which this one is the greatest, wherever it passes {@code best}. The solver has
   * one objective, so each of a few wide sums is taken by itself.
   */
  static List<CutFunction> alternativesOf(CutFunction function, long best) {
    if (function.kind != Kind.MAX) {
      return List.of(function);
    }
    List<CutFunction> wide = new ArrayList<>();
    List<CutFunction> rest = new ArrayList<>();
    for (CutFunction operand : function.operands) {
      List<Demand> demands = new ArrayList<>();
      if (operand.greatest > best) {
        addConjuncts(operand, best + 1, demands);
        (Lists.any(demands, it -> widthOf(it.function) > WIDE) ? wide : rest).add(operand);
      }
    }
    if (!rest.isEmpty()) {
      wide.add(CutFunction.extreme(true, rest.toArray(CutFunction[]::new)));
    }
    return wide.size() > FEW_ALTERNATIVES ? List.of(function) : wide;
  }

  private static void addConjuncts(CutFunction function, long level, List<Demand> demands) {
    if (function.kind == Kind.MIN) {
      for (CutFunction operand : function.operands) {
        addConjuncts(operand, level, demands);
      }
    } else if (function.kind == Kind.NOT_NEGATIVE && level == 1) {
      addConjuncts(function.operands[0], 0, demands);
    } else if (function.kind == Kind.CHOICE && function.operands[2].greatest < level) {
      addConjuncts(function.operands[0], 1, demands);
      addConjuncts(function.operands[1], level, demands);
    } else if (function.kind == Kind.CHOICE && function.operands[1].greatest < level) {
      addConjuncts(function.operands[0].times(-1), 0, demands);
      addConjuncts(function.operands[2], level, demands);
    } else if (function.least < level) {
      demands.add(new Demand(function, level));
    }
  }

  private static int widthOf(CutFunction function) {
    if (function.kind != Kind.SUM) {
      return 1;
    }
    int width = 0;
    for (CutFunction operand : function.operands) {
      width += widthOf(operand);
    }
    return width;
  }
}
