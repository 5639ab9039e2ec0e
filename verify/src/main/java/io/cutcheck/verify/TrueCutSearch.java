package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.formula.FormulaBuilder;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.SearchTooLong;
import io.cutcheck.verify.rules.GroundChecker;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Looks for a cut at which a predicate is true, in the hope that there is none. It replays the
 * steps that are about the query's text, and gives what they leave to the join rule or to
 * grounding. Either can settle any predicate, so if the one that suits it gives up, the other gets
 * what is left of {@code usualSteps}: a larger budget goes only to what the proof describes.
 */
record TrueCutSearch(
    JoinChecker joins, GroundChecker ground, ClockSkew skew, long usualSteps, Meter meter) {
  private interface Attempt extends Function<Meter, Optional<int[]>> {}

  /** Among all consistent cuts. */
  Optional<int[]> anywhere(Expr predicate, Optional<Derivation> derivation) {
    return anywhere(
        predicate,
        derivation.orElseGet(
            () ->
                isRelational(predicate)
                    ? Derivation.JOIN_AS_WRITTEN
                    : new Derivation.Induction(Derivation.BOUNDS)));
  }

  private Optional<int[]> anywhere(Expr predicate, Derivation step) {
    return switch (step) {
      case Derivation.Alternatives(List<Derivation> steps)
          when predicate instanceof Expr.Or(List<Expr> operands, _)
              && operands.size() == steps.size() -> {
        Optional<int[]> cut = Optional.empty();
        for (int i = 0; i < steps.size() && cut.isEmpty(); i++) {
          cut = anywhere(operands.get(i), steps.get(i));
        }
        yield cut;
      }
      case Derivation.SolvedWindows it -> ground.trueCut(predicate, it, meter);
      default -> {
        JoinPlan plan = step instanceof Derivation.Join join ? join.plan() : JoinPlan.AS_WRITTEN;

        Attempt joining = share -> joins.trueCut(predicate, joins.allCuts(skew), plan, share);
        Attempt grounding = share -> ground.trueCut(predicate, step, share);
        yield step instanceof Derivation.Join
            ? either(joining, grounding)
            : either(grounding, joining);
      }
    };
  }

  /** Among the cuts of a schedule that is known to be one of this run. */
  Optional<int[]> on(Schedule schedule, Expr predicate) {
    Attempt joining = share -> joins.trueCutOn(predicate, skew, schedule, share);
    Attempt grounding = share -> ground.trueCutOn(predicate, schedule, share);
    return isRelational(predicate) && !isFlat(predicate)
        ? either(joining, grounding)
        : either(grounding, joining);
  }

  private Optional<int[]> either(Attempt first, Attempt second) {
    try {
      return first.apply(meter.share(meter.remaining() / 8 * 7));
    } catch (OutOfSteps | SearchTooLong _) {
      return second.apply(meter.share(usualSteps / 8));
    } catch (CheckerLimitReached | ArithmeticException _) {
      return second.apply(meter.share(Math.max(usualSteps / 8, usualSteps - meter.used())));
    }
  }

  /**
   * Whether it joins pairs, keys, earlier states or several clauses, which grounding writes out at
   * length.
   */
  private boolean isRelational(Expr predicate) {
    return new FormulaBuilder(joins.columns(), meter)
        .of(predicate)
        .contains(
            it ->
                it instanceof JoinFormula.Before
                    || it instanceof JoinFormula.Aggregate any
                        && any.fold() == JoinFormula.Fold.ANY
                        && !isOfTheCut(any.members().names()));
  }

  /**
   * Whether each aggregate is a single loop over processes or messages. Grounding then takes one
   * pass, where the join would meet all members again in each stretch of a schedule.
   */
  private static boolean isFlat(Expr expr) {
    if (!(expr instanceof Expr.Aggregate it)) {
      return !(expr instanceof Expr.Before)
          && expr.children().stream().allMatch(TrueCutSearch::isFlat);
    }
    Domain domain = it.clauses().getFirst().domain();
    return it.clauses().size() == 1
        && (domain instanceof Domain.Processes || domain instanceof Domain.MessageSet)
        && it.children().stream()
            .flatMap(Expr::descendants)
            .noneMatch(part -> part instanceof Expr.Aggregate || part instanceof Expr.Before);
  }

  private static boolean isOfTheCut(List<Name> names) {
    return names.size() == 1
        && (names.getFirst() instanceof Name.States states && states.isCurrent()
            || names.getFirst() instanceof Name.Messages set
                && set.stage() == MessageStage.IN_FLIGHT);
  }
}
