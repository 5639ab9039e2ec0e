package io.cutcheck.detect.join;

import io.cutcheck.query.Span;
import java.util.List;

/** What a join found. */
public sealed interface JoinResult {
  /** A consistent cut at which the predicate is true: the least that shows the earliest match. */
  record Match(int[] cut) implements JoinResult {}

  /** The predicate is true at no cut. {@code order} has the domains, as their names were bound. */
  record NoMatch(List<Span> order) implements JoinResult {}

  /** The steps ran out, or a case depended on too many processes at once. */
  record Unfinished() implements JoinResult {}
}
