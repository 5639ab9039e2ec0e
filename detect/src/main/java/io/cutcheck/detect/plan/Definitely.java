package io.cutcheck.detect.plan;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.interval.IntervalOverlap;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Messages;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Plans {@code definitely} on a whole run: the direct cases (Charron-Bost et al. 1995), and what a
 * weaker or a stronger conjunction of local conditions implies. A stable predicate needs no case of
 * its own: it is true at the end, or else never possible.
 */
final class Definitely {
  private static final int MOST_DISJUNCTS_TRIED = 20_000;
  private static final int DISJUNCTS_TRIED_EARLY = 512;
  private static final int PASSES_PER_TRIALS = 400;
  private static final int MOST_GOALS = 3;

  private final EventOrder order;
  private final Workbench bench;
  private final Formula bound;
  private final Formula formula;

  /** The same predicate as it was bound, which is the smaller, and as normalised. */
  Definitely(EventOrder order, Workbench bench, Formula bound, Formula normalised) {
    this.order = order;
    this.bench = bench;
    this.bound = bound;
    this.formula = normalised;
  }

  static Optional<Decision> atEitherEnd(EventOrder order, Workbench bench, Formula formula) {
    for (int[] end : List.of(order.least(), order.greatest())) {
      if (bench.isTrue(formula, end)) {
        return Optional.of(new Decision.Held(Method.ENDS.toString(), end));
      }
    }
    return Optional.empty();
  }

  /** The formula is false at both ends. */
  Optional<Decision> decide() {
    return byLocalParts()
        .or(() -> firstPresent(FormulaFactory.disjuncts(formula), this::byOneInterval))
        .or(this::byCrossing)
        .or(this::byPossibly);
  }

  private Optional<Decision> byLocalParts() {
    List<Formula> parts = FormulaFactory.conjuncts(formula);
    List<StepFunction> locals = localsOf(parts);
    if (locals.isEmpty()) {
      return Optional.empty();
    }
    Decision decision = overlap(locals);
    return decision instanceof Decision.Avoidable || locals.size() == parts.size()
        ? Optional.of(decision)
        : Optional.empty();
  }

  /** Every schedule passes each state of a process, and has each message in flight for a while. */
  private Optional<Decision> byOneInterval(Formula disjunct) {
    if (disjunct instanceof Formula.Local(StepFunction holds)) {
      return Optional.of(overlap(List.of(holds)));
    }
    if (disjunct
            instanceof Formula.Compare(Relation relation, InFlightSum flight, Term.Constant least)
        && relation == Relation.AT_LEAST
        && flight.lightest() > 0) {
      return IntStream.range(0, flight.size())
          .filter(entry -> flight.weight(entry) >= least.value())
          .mapToObj(entry -> whileInFlight(flight.message(entry)))
          .findFirst();
    }
    return Optional.empty();
  }

  private Decision whileInFlight(int message) {
    Messages messages = bench.trace.messages();
    int receive = messages.receiveEvent(message);
    List<Integer> before = receive == Messages.LOST ? List.of() : List.of(receive);
    return through(order, Method.LOCAL, new Gate(List.of(messages.sendEvent(message)), before));
  }

  /**
   * A value that no event changes by more than 1 equals a bound in just those schedules in which it
   * gets as far as the bound from the side where it starts.
   */
  private Optional<Decision> byCrossing() {
    if (!(bound instanceof Formula.Compare(Relation relation, Term left, Term right))
        || relation != Relation.EQUAL
        || !bench.formulas.terms().areModest(left, right)) {
      return Optional.empty();
    }
    Term gap = bench.formulas.terms().minus(left, right);
    if (!hasUnitSteps(gap)) {
      return Optional.empty();
    }
    int sign = new FormulaEvaluator(bench.trace, order.least()).valueOf(gap) < 0 ? 1 : -1;
    Formula reached =
        bench.formulas.compare(sign > 0 ? Relation.AT_LEAST : Relation.AT_MOST, gap, 0);
    return decideInstead(reached)
        .map(decision -> decision instanceof Decision.Held held ? metOnTheWay(held) : decision);
  }

  private Decision metOnTheWay(Decision.Held reached) {
    int[] cut = new ScheduleTrials(order, bound, bench.formulas.meter()).firstInSweep();
    return new Decision.Held(Method.CROSSING.toString(), cut, reached.proof());
  }

  private boolean hasUnitSteps(Term term) {
    List<Term.Addend> addends = TermFactory.addends(term);
    if (addends.size() == 1 && addends.getFirst().term() instanceof Term.Extreme extreme) {
      return Math.abs(addends.getFirst().factor()) == 1
          && extreme.options().stream()
              .allMatch(
                  option ->
                      option.guard() instanceof Formula.Truth
                          && (option.value() instanceof Term.Constant
                              || option.value() instanceof StepFunction steps
                                  && steps.movesByOne()));
    }
    return bench
        .linears
        .of(new Formula.Compare(Relation.EQUAL, term, TermFactory.ZERO))
        .filter(sum -> sum.parts().stream().allMatch(StepFunction::movesByOne))
        .isPresent();
  }

  private Optional<Decision> byPossibly() {
    Finding finding = new Possibly(order, bench).findFromTheTop(formula);
    if (finding instanceof Finding.Refuted refuted) {
      return Optional.of(
          new Decision.Avoidable(Method.names(refuted.methods()), this::anySchedule));
    }
    ScheduleTrials trials = new ScheduleTrials(order, bound, bench.formulas.meter());
    Sufficient sufficient = new Sufficient(bench);
    Optional<int[]> witness =
        finding instanceof Finding.Witness found ? Optional.of(found.cut()) : Optional.empty();
    List<Formula> disjuncts = FormulaFactory.disjuncts(formula);
    int early = Math.min(disjuncts.size(), DISJUNCTS_TRIED_EARLY);
    Function<Formula, Optional<Decision>> atBest = part -> implied(sufficient.atBest(part));
    Function<int[], Optional<Decision>> asAt = cut -> implied(sufficient.asAt(cut, formula));
    bench.spend(PASSES_PER_TRIALS);
    return trials
        .avoid()
        .map(Decision.class::cast)
        .or(() -> firstPresent(disjuncts.subList(0, early), atBest))
        .or(() -> witness.flatMap(asAt))
        .or(() -> trials.witness().map(Decision.Held::witness).flatMap(asAt))
        .or(() -> byFirstTime(trials))
        .or(() -> new DeadEnds(order, bench, formula, trials).decide(asAt))
        .or(() -> firstPresent(disjuncts.subList(early, disjuncts.size()), atBest));
  }

  private Optional<Decision> byFirstTime(ScheduleTrials trials) {
    FirstTime firstTime = new FirstTime(order, bench);
    return FormulaFactory.disjuncts(formula).stream()
        .limit(MOST_GOALS)
        .filter(_ -> !bench.isSpent())
        .flatMap(disjunct -> firstTime.goalOf(disjunct).stream())
        .flatMap(goal -> decideInstead(goal).stream())
        .filter(Decision.Held.class::isInstance)
        .findFirst()
        .map(
            reached ->
                new Decision.Held(
                    Method.FIRST.toString(),
                    trials.firstInSweep(),
                    ((Decision.Held) reached).proof()));
  }

  private Optional<Decision> decideInstead(Formula other) {
    return atEitherEnd(order, bench, other)
        .or(() -> new Definitely(order, bench, other, bench.normaliser.normalise(other)).decide());
  }

  private Optional<Decision> implied(Formula stronger) {
    List<StepFunction> locals = localsOf(FormulaFactory.conjuncts(stronger));
    return locals.isEmpty()
        ? Optional.empty()
        : Optional.of(overlap(locals)).filter(Decision.Held.class::isInstance);
  }

  private Decision overlap(List<StepFunction> locals) {
    bench.spend(1);
    Method method = locals.size() == 1 ? Method.LOCAL : Method.INTERVAL;
    return switch (IntervalOverlap.of(order, locals, bench::spendOnEvents)) {
      case IntervalOverlap.Unavoidable(Gate gate) -> through(order, method, gate);
      case IntervalOverlap.Avoided avoided ->
          new Decision.Avoidable(method.toString(), avoided.schedule());
    };
  }

  static Decision through(EventOrder order, Method method, Gate gate) {
    int[] cut = order.leastCutWith(gate.after().stream().mapToInt(Integer::intValue).toArray());
    return new Decision.Held(method.toString(), cut, () -> Proof.byGate(gate));
  }

  private Schedule anySchedule() {
    Schedule.Builder schedule = new Schedule.Builder();
    for (int rank = 0; rank < order.openCount(); rank++) {
      schedule.run(order.events().processOf(order.eventAt(rank)), 1);
    }
    return schedule.build();
  }

  private Optional<Decision> firstPresent(
      List<Formula> parts, Function<Formula, Optional<Decision>> attempt) {
    for (int i = 0; i < Math.min(parts.size(), MOST_DISJUNCTS_TRIED) && !bench.isSpent(); i++) {
      Optional<Decision> decision = attempt.apply(parts.get(i));
      if (decision.isPresent()) {
        return decision;
      }
    }
    return Optional.empty();
  }

  static List<StepFunction> localsOf(List<Formula> parts) {
    return parts.stream()
        .filter(Formula.Local.class::isInstance)
        .map(part -> ((Formula.Local) part).holds())
        .toList();
  }
}
