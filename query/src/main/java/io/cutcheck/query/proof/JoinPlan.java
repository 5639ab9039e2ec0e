package io.cutcheck.query.proof;

import io.cutcheck.query.Span;
import java.util.List;

/**
 * How the engine joined a predicate's names, so that the checker needs no planner. A join works on
 * a table of cases that covers every cut and tuple at which the predicate is true. Each step keeps
 * that so, in whatever order the steps come, and an empty table is the refutation. A step points at
 * the query's text and brings no formula of its own, so a wrong plan only costs time.
 *
 * @param loops for each nest of loops, outer or inner, the steps that bind its names, in order
 * @param groups disjoint sets of processes, each ascending, whose vector clocks are worth having
 */
public record JoinPlan(List<List<Step>> loops, List<int[]> groups) {
  /** Leaves all to the checker, which binds the names as they are written. */
  public static final JoinPlan AS_WRITTEN = new JoinPlan(List.of(), List.of());

  /** A name that an aggregate binds, with the place of its domain, since names may be reused. */
  public record Name(String text, Span domain) {}

  /** Pairs each case with the rows of a table, which binds one name or two. */
  public sealed interface Step {
    /** The comparisons by whose one side the table is hashed, and by whose other it is probed. */
    List<Span> equalities();

    Pruning pruning();
  }

  /** The table has the members of the name's domain: states, messages or keys. */
  public record Members(Name name, List<Span> equalities, Pruning pruning) implements Step {}

  /**
   * The table has the stretches of states in which a process has a key of a map.
   *
   * @param entry a read such as {@code p.txn[k]} or {@code k in p.txn}, or the domain {@code p.txn}
   * @param names those that the step binds: the entry's state, its key, or both. The table is also
   *     hashed by the process or the key that is known already
   */
  public record Holders(Span entry, List<Name> names, List<Span> equalities, Pruning pruning)
      implements Step {}

  /** How much of a bucket was worth ruling out before its rows were paired with a case. */
  public enum Pruning {
    /** Each case meets all rows of its bucket. */
    NONE,

    /** The conditions are first tested on the least and greatest values of the whole bucket. */
    SUMMARY,

    /** Large buckets are also put in order of time and halved, with a summary for each half. */
    ZONES
  }
}
