package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Encodes one window, has it solved, and believes only a replayed proof or an evaluated cut. */
final class WindowCheck {
  private static final int STEPS_PER_SOLVER_STEP = 12;

  /** The solver divides its effort between its methods, so it starts afresh with ever more. */
  static final long FIRST_EFFORT = 800_000;

  // There is one objective, so the wide sums of an "or" are taken one by one, if they are few.
  private static final int WIDE = 16;
  private static final int FEW_CASES = 32;

  private WindowCheck() {}

  /**
   * A cut of the window at which the condition is true, or nothing if there is none.
   *
   * @throws Gates.Overfull if the window is too large
   */
  static Optional<int[]> trueCut(GroundTerm condition, CutInterval window, Meter meter) {
    List<GroundTerm> cases = new ArrayList<>();
    List<GroundTerm> narrow = new ArrayList<>();
    for (GroundTerm disjunct : condition.disjuncts()) {
      (disjunct.conjuncts().stream().anyMatch(it -> addends(it) > WIDE) ? cases : narrow)
          .add(disjunct);
    }
    if (!narrow.isEmpty()) {
      cases.add(new TermBuilder(meter).extreme(true, narrow));
    }
    return (cases.size() > FEW_CASES ? Stream.of(condition) : cases.stream())
        .flatMap(it -> solved(it, window, meter).stream())
        .findFirst();
  }

  private static Optional<int[]> solved(GroundTerm condition, CutInterval window, Meter meter) {
    var gates = new Gates(meter);
    var events = new WindowEvents(window, gates);
    var terms = new TermEncoding(gates, events);
    GroundTerm widest =
        condition.conjuncts().stream()
            .max(Comparator.comparingInt(WindowCheck::addends))
            .orElseThrow();
    var objective = new WeightedLiterals();
    long level = 0;
    for (GroundTerm conjunct : condition.conjuncts()) {
      if (conjunct == widest && addends(widest) > 2 && conjunct instanceof Threshold it) {
        objective = new WeightedLiterals();
        terms.add(it.term(), it.reached() ? 1 : -1, Gates.TRUE, objective);
        level = it.reached() ? it.bound() : Math.subtractExact(1, it.bound());
      } else {
        gates.clause(terms.atLeast(conjunct, 1));
      }
    }
    objective = FirstCases.of(objective, level, gates, events::clash, events::processOf);
    events.addOrder();
    Instance instance = gates.instance(objective.literals());
    long wanted = Math.subtractExact(level, objective.constant());
    var replay = new BoundReplay(instance, meter);
    for (long effort = FIRST_EFFORT; effort < Long.MAX_VALUE / 8; effort *= 4) {
      Maximiser.Result result = solve(instance, replay, wanted, effort, meter);
      if (replay.excludes(wanted)) {
        return Optional.empty();
      } else if (result.best().isPresent()) {
        return Optional.of(
            window
                .with(meter, events.in(result.best().get()))
                .map(CutInterval::lower)
                .filter(cut -> Restriction.of(condition, window.run(), cut, cut, meter).min() > 0)
                .orElseThrow(() -> new CheckerLimitReached("the solver's cut is not true")));
      }
      replay = replay.afresh();
    }
    throw new CheckerLimitReached("the solver gave neither a proof nor a cut");
  }

  static Maximiser.Result solve(
      Instance instance, BoundReplay replay, long wanted, long effort, Meter meter) {
    return Maximiser.solve(
        instance,
        replay.exclusions(),
        wanted,
        effort,
        replay,
        steps -> meter.charge(STEPS_PER_SOLVER_STEP * steps));
  }

  private static int addends(GroundTerm conjunct) {
    if (!(conjunct instanceof Threshold it)) {
      return 0;
    }
    return it.term() instanceof GroundTerm.Sum sum
        ? sum.operands().stream().mapToInt(WindowCheck::sizeOf).sum()
        : sizeOf(it.term());
  }

  private static int sizeOf(GroundTerm addend) {
    return addend instanceof GroundTerm.Traffic it ? it.messages().length : 1;
  }
}
