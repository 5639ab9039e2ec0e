package io.cutcheck.query;

import io.cutcheck.trace.Trace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * A named query with what a suite says about it.
 *
 * @param budget the search's limit in steps, where the suite gives one
 * @param tolerance for a peak, how near to it is near enough
 * @param unset the variables and fields that a healthy run may lack, with their types
 * @param unseen the strings that a healthy run may lack
 * @param skew the nearest setting: the query's own, the command line's or the suite's
 */
public record Question(
    String name,
    Query query,
    Expectation expect,
    OptionalLong budget,
    Tolerance tolerance,
    Map<String, UnsetType> unset,
    Set<String> unseen,
    ClockSkew skew,
    Notes notes) {
  /**
   * What a suite says of a question that bears on no verdict's status. A text that it does not give
   * is empty.
   *
   * @param failsOn the runs on which the question must fail
   * @param followsFrom the questions whose failures explain this one's
   */
  public record Notes(
      String description,
      String owner,
      List<Path> failsOn,
      Optional<Cause> cause,
      List<String> followsFrom) {
    static final Notes NONE = new Notes("", "", List.of(), Optional.empty(), List.of());

    /** The texts that it has, by their keys in a suite and in a verdict. */
    Map<String, String> texts() {
      if (description.isEmpty() && owner.isEmpty()) {
        return Map.of();
      }
      Map<String, String> texts = new TreeMap<>(Map.of("description", description, "owner", owner));
      texts.values().removeIf(String::isEmpty);
      return texts;
    }
  }

  public Question {
    query = query.under(skew);
    unset = Map.copyOf(query.additions().declaredIn(unset));
    unseen = Set.copyOf(unseen);
  }

  /** A question with every default. */
  public static Question of(String name, Query query) {
    Expectation usual = Expectation.suiting(query).getFirst();
    return new Question(
        name,
        query,
        usual,
        OptionalLong.empty(),
        Tolerance.NONE,
        Map.of(),
        Set.of(),
        ClockSkew.UNSTATED,
        Notes.NONE);
  }

  /**
   * A question that is asked outside any suite.
   *
   * @throws QueryError if the text is not a query
   */
  public static Question adHoc(String text) {
    return of("query", Queries.parse(text));
  }

  public Question withQuery(Query newQuery) {
    return new Question(name, newQuery, expect, budget, tolerance, unset, unseen, skew, notes);
  }

  public Question withExpect(Expectation newExpect) {
    return new Question(name, query, newExpect, budget, tolerance, unset, unseen, skew, notes);
  }

  public Question withBudget(long steps) {
    return withBudget(OptionalLong.of(steps));
  }

  public Question withBudget(OptionalLong steps) {
    return new Question(name, query, expect, steps, tolerance, unset, unseen, skew, notes);
  }

  public Question withTolerance(Tolerance share) {
    return new Question(name, query, expect, budget, share, unset, unseen, skew, notes);
  }

  public Question withUnset(Map<String, UnsetType> newUnset) {
    return new Question(name, query, expect, budget, tolerance, newUnset, unseen, skew, notes);
  }

  /** As it is asked of this run, whose own bound on skew counts where no other is set. */
  public Question on(Trace run) {
    return skew.isStated() ? this : withSkew(skew.in(run));
  }

  public Question withSkew(ClockSkew newSkew) {
    return new Question(name, query, expect, budget, tolerance, unset, unseen, newSkew, notes);
  }

  public Question withUnseen(Set<String> strings) {
    return new Question(name, query, expect, budget, tolerance, unset, strings, skew, notes);
  }

  /** For a suite that keeps only some of its questions. */
  Question followingOnly(Set<String> kept) {
    List<String> leaders = Lists.filter(notes.followsFrom, kept::contains);
    var fewer = new Notes(notes.description, notes.owner, notes.failsOn, notes.cause, leaders);
    return new Question(name, query, expect, budget, tolerance, unset, unseen, skew, fewer);
  }

  /**
   * As the engines before 4.0 read it, whose final verdicts stay: a {@code min} without {@code
   * default=} is 0 over nothing.
   */
  public Question asDecidedEarlier() {
    return withQuery(query.withBareMinAllowed());
  }
}
