package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.search.space.Fingerprint;
import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.detect.window.WindowTurn.Outcome;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Takes the solver's turns on the windows of one question. An outcome and its steps depend only on
 * the run, the question and the turn.
 */
record WindowTask(TickWindows windows, WrittenStretches written, SafePoint safePoint)
    implements Workers.Task {
  static final int STEPS_PER_SOLVER_STEP = 8;

  private record Demand(CutFunction function, long level) {}

  @Override
  public long fingerprint() {
    var hash = new Fingerprint().add(windows.sizes().firstEffort());
    written.all().forEach(it -> hash.add(it.ticks().last()).add(it.bound()));
    return hash.value();
  }

  @Override
  public byte[] run(byte[] unit) {
    WindowTurn turn = WindowTurn.of(unit);
    Meter meter = Meter.of(Long.MAX_VALUE, safePoint);
    try {
      CutBox box = windows.boxOf(turn.ticks(), meter);
      return solve(turn, box, written.within(turn.ticks().first(), box, meter), meter).toBytes();
    } catch (Circuit.TooLarge | MemoryLimit.Exceeded | ArithmeticException _) {
      return new Outcome(Long.MAX_VALUE, Optional.empty(), WindowTurn.TOO_LARGE, meter.used())
          .toBytes();
    }
  }

  /** The widest sum among the conjuncts becomes the objective, and the others constraints. */
  private Outcome solve(WindowTurn turn, CutBox box, CutFunction function, Meter meter) {
    long best = turn.best();
    if (function.greatest <= best || function.isConstant()) {
      Optional<BestCut> better =
          Optional.of(new BestCut(box.low(), function.least)).filter(it -> it.value() > best);
      return new Outcome(function.greatest, better, 0, meter.used());
    }
    var circuit = new Circuit(meter);
    var events = new EventLiterals(windows.order(), box, circuit);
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
            turn.effort(),
            _ -> {},
            steps -> meter.charge(STEPS_PER_SOLVER_STEP * steps));
    long bound = function.greatest;
    if (result.bound() < wanted) {
      bound = best;
    } else if (widest.function == function) {
      bound = Math.addExact(objective.least(), result.bound());
    }
    Optional<BestCut> better =
        result
            .best()
            .map(events::cutOf)
            .map(it -> new BestCut(it, function.within(CutBox.at(box.events(), it), meter).least));
    return new Outcome(bound, better, box.openEvents(), meter.used());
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
