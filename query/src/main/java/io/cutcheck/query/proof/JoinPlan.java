package io.cutcheck.query.proof;

import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import java.util.List;

/**
 * How the engine joined a predicate's names, so that the checker needs no planner. It holds only
 * what takes a sample of the run to know. Any order of binding covers all tuples, and any groups
 * give a part of the real order, so a wrong plan only costs time.
 *
 * @param loops for each nest of loops, outer or inner, its names in the order of binding
 * @param groups disjoint sets of processes, each ascending, whose vector clocks are worth having
 */
public record JoinPlan(List<List<Name>> loops, List<int[]> groups) {
  /** Leaves all to the checker, which binds the names as they are written. */
  public static final JoinPlan AS_WRITTEN = new JoinPlan(List.of(), List.of());

  /** A name that an aggregate binds, with the place of its domain, since names may be reused. */
  public record Name(String text, Span domain) {
    public Name {
      text = text == null ? null : Renaming.asWritten(text);
    }

    /** The name of the second member, where a count asks for two. */
    public Name second() {
      return new Name(text + "'", domain);
    }
  }
}
