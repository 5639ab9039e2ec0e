package io.cutcheck.query;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What {@code select} asks of each run.
 *
 * @param suite a self-contained suite, whose first question lends the generator its names, {@code
 *     unset}, {@code skew} and budget; or null
 */
public record SelectRequest(String select, String suite) {
  /** A query for a suite that is only to lend its names. */
  public static final String PLACEHOLDER = "finally 0";

  /**
   * @throws QueryError if it is no generator. That points into {@link #written}
   */
  public Question question(long mostParts) throws SuiteError {
    Question lender =
        suite == null
            ? Question.adHoc(PLACEHOLDER)
            : new SuiteReader(Suite.Overrides.NONE, mostParts)
                .read(suite, null)
                .questions()
                .getFirst();
    return lender.withQuery(Queries.selection(select, lender.query()));
  }

  public String written() {
    return Queries.inParentheses(select);
  }

  /** The text of each value that a selection yields. */
  public static List<String> columnsOf(Question selection) {
    Query query = selection.query();
    return Lists.map(
        ((Expr.Aggregate) query.predicate()).body().children(), it -> query.quote(it.span()));
  }

  /** A row of Longs, Booleans and Strings, as an array. */
  public static String toJson(List<Object> row) {
    return row.stream()
        .map(it -> it instanceof String text ? Json.quote(text) : it.toString())
        .collect(Collectors.joining(",", "[", "]"));
  }
}
