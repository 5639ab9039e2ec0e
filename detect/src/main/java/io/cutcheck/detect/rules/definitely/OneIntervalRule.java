package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Messages;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Every schedule passes each state of a process, and has each message in flight for a while
 * (Charron-Bost et al. 1995). So a disjunct that one state or one message makes true is
 * unavoidable.
 */
public final class OneIntervalRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    for (Formula disjunct : FormulaFactory.disjuncts(goal.formula())) {
      if (disjunct instanceof Formula.Local(StepFunction holds)) {
        return Optional.of(OverlapRule.decide(goal, List.of(holds), context));
      }
      if (disjunct
              instanceof
              Formula.Compare(Relation relation, InFlightSum sum, Term.Constant(long least))
          && relation == Relation.AT_LEAST
          && sum.lightest() > 0
          && sum.heaviest() >= least) {
        int entry =
            IntStream.range(0, sum.size())
                .filter(it -> sum.weight(it) >= least)
                .findFirst()
                .orElseThrow();
        Passage passage = whileInFlight(sum.message(entry), context.trace().messages());
        return Optional.of(goal.trueThroughout(passage, Derivation.BOUNDS));
      }
    }
    return Optional.empty();
  }

  private static Passage whileInFlight(int message, Messages messages) {
    int receive = messages.receiveEvent(message);
    return new Passage(
        List.of(messages.sendEvent(message)),
        receive == Messages.LOST ? List.of() : List.of(receive));
  }
}
