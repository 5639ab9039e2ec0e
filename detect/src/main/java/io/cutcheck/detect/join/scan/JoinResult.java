package io.cutcheck.detect.join.scan;

import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.JoinPlan;
import java.util.List;

/** What a join found. */
public sealed interface JoinResult {
  /**
   * The predicate is true at every consistent cut from the least states to the greatest.
   *
   * @param cut the least such cut, for the earliest match that was found
   * @param tuple what the outer names stand for
   */
  record Match(int[] cut, int[] leastStates, int[] greatestStates, List<Binding> tuple)
      implements JoinResult {}

  /** The predicate is true at no cut. The plan says how that was found. */
  record NoMatch(JoinPlan plan) implements JoinResult {}

  /** The steps ran out, or a case depended on too many processes at once. */
  record Unfinished() implements JoinResult {}
}
