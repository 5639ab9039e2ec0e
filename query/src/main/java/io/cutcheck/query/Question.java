package io.cutcheck.query;

import java.util.Map;
import java.util.OptionalLong;

/**
 * A named query with what a suite says about it.
 *
 * @param budget the search's limit in steps, where the suite gives one
 * @param unset the variables and fields that a healthy run may lack, with their types
 * @param skew the nearest setting: the query's own, the command line's or the suite's
 */
public record Question(
    String name,
    Query query,
    Status expect,
    OptionalLong budget,
    Map<String, UnsetType> unset,
    ClockSkew skew) {
  public Question {
    unset = Map.copyOf(unset);
  }

  /** A question with every default. */
  public static Question of(String name, Query query) {
    Status expect = query.modality() == Modality.POSSIBLY ? Status.NEVER_HELD : Status.HELD;
    return new Question(name, query, expect, OptionalLong.empty(), Map.of(), ClockSkew.UNBOUNDED);
  }

  /**
   * A question that is asked outside any suite.
   *
   * @throws QueryError if the text is not a query
   */
  public static Question adHoc(String text) {
    return of("query", Queries.parse(text));
  }

  public Question withBudget(long steps) {
    return new Question(name, query, expect, OptionalLong.of(steps), unset, skew);
  }

  public Question withSkew(ClockSkew newSkew) {
    return new Question(name, query, expect, budget, unset, newSkew);
  }
}
