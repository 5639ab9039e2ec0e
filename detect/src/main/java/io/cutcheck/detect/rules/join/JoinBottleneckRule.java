package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Looks for a match of the join in which each event that it needs happens before each event that
 * would end it. Every schedule then passes a cut with all of the first and none of the second (Garg
 * and Waldecker's overlapping intervals). Cost: that of the join.
 */
public final class JoinBottleneckRule implements Rule<JoinGoal> {
  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.DEFINITELY) {
      return Optional.empty();
    }
    return context
        .joins()
        .unavoidableMatch(goal.query(), context.meter())
        .map(
            match ->
                new Conclusion.Unavoidable(match.cut(), bottleneck(match, goal.order().events())));
  }

  private static Derivation bottleneck(JoinResult.Match match, Events events) {
    int[] least = match.leastStates();
    int[] greatest = match.greatestStates();
    return new Derivation.Bottleneck(
        IntStream.range(0, least.length)
            .filter(p -> least[p] > 0)
            .map(p -> events.event(p, least[p]))
            .toArray(),
        IntStream.range(0, least.length)
            .filter(p -> greatest[p] < events.countOf(p))
            .map(p -> events.event(p, greatest[p] + 1))
            .toArray(),
        Derivation.JOIN_AS_WRITTEN);
  }
}
