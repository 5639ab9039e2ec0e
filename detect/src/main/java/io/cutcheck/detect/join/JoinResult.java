package io.cutcheck.detect.join;

import io.cutcheck.query.Span;
import java.util.List;

/** What a join found. */
public sealed interface JoinResult {
  /**
   * The predicate is true at every consistent cut from the least states to the greatest.
   *
   * @param cut the least such cut, for the earliest match that was found
   */
  record Match(int[] cut, int[] leastStates, int[] greatestStates) implements JoinResult {}

  /** The predicate is true at no cut. {@code order} has the domains, as their names were bound. */
  record NoMatch(List<Span> order) implements JoinResult {}

  /** The steps ran out, or a case depended on too many processes at once. */
  record Unfinished() implements JoinResult {}
}
