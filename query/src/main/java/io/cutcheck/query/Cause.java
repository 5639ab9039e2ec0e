package io.cutcheck.query;

import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A question's {@code cause}: an expression whose value at the witness says which bug a failure is.
 * It may use the names of the query's outermost {@code any}, or of its leading {@code for}. Where
 * {@code and} or {@code or} join several, each that binds all its names gives a reading.
 */
public record Cause(String written, List<Reading> readings) {
  /** The key of a verdict's details under which its value lies, as a text. */
  public static final String DETAIL = "cause";

  /** The same, for a list of the other values with which the question fails in that run. */
  public static final String FURTHER = "further_causes";

  /** The key under which a batch counts the fingerprints beyond its limit. No cause has it. */
  public static final String OTHER_REASONS = "other reasons";

  private static final int MOST_BINDERS = 16;

  /**
   * The expression, under the names of one aggregate.
   *
   * @param binder the place of that aggregate in the query; empty if no name of the query is read
   * @param text what the spans of the value point into
   */
  public record Reading(
      Optional<Span> binder,
      List<Domain> names,
      Tabular.NodeExpr value,
      String text,
      QueryMarks marks,
      SourceMap source) {
    /** The items of the tuple, or the one value, as they read under this bound on the clocks. */
    public List<Expr> values(ClockSkew skew) {
      return Lists.map(value.values(), it -> marks.withTimed(it, skew.isBounded()));
    }
  }

  /**
   * @param failsAtAWitness whether the question fails by being {@code held}
   * @throws QueryError if the text is no expression, or reads a name that nothing binds for it
   */
  static Cause parse(String written, Query query, boolean failsAtAWitness) {
    if (written.length() > Queries.MAX_LENGTH) {
      throw Queries.tooLong();
    }
    Definitions definitions = query.source().definitions();
    QueryError error;
    try {
      return new Cause(written, List.of(read(written, Optional.empty(), definitions)));
    } catch (QueryError withoutNames) {
      error = withoutNames;
    }
    List<Reading> readings = new ArrayList<>();
    boolean hasBindings = failsAtAWitness != query.predicate() instanceof Tabular.ForEach;
    for (Aggregate binder : hasBindings ? binders(query.predicate()) : List.<Aggregate>of()) {
      try {
        readings.add(read(written, Optional.of(binder), definitions));
      } catch (QueryError e) {
        error = e;
      }
    }
    if (readings.isEmpty()) {
      throw error;
    }
    return new Cause(written, List.copyOf(readings));
  }

  /** The aggregates of a query whose names a cause may use. */
  public static List<Aggregate> binders(Expr predicate) {
    return switch (predicate) {
      case Tabular.ForEach form -> List.of(form.bindings());
      case Aggregate it when it.fold() == Expr.Fold.ANY -> List.of(it);
      case Expr.And _, Expr.Or _ ->
          predicate.children().stream()
              .flatMap(operand -> binders(operand).stream())
              .limit(MOST_BINDERS)
              .toList();
      default -> List.of();
    };
  }

  private static Reading read(String written, Optional<Aggregate> binder, Definitions definitions) {
    List<Domain> domains =
        binder.map(it -> Lists.map(it.clauses(), Clause::domain)).orElse(List.of());
    Expander.Expansion expansion =
        Expander.expandUnder(Lists.flatMap(domains, Domain::names), written, definitions);
    try {
      TokenCursor tokens = new TokenCursor(Lexer.split(expansion.text()));
      OperatorParser parser = new OperatorParser(tokens);
      domains.forEach(parser.references()::enter);
      Tabular.NodeExpr value = parser.tabular().node();
      tokens.expect(Token.Kind.END, "an operator or the end; a tuple needs parentheses");
      value.values().forEach(it -> Queries.requireSmall(it, tokens));
      return new Reading(
          binder.map(Aggregate::span),
          domains,
          value,
          expansion.text(),
          parser.marks(),
          expansion.source());
    } catch (QueryError e) {
      throw expansion.source().locate(e);
    }
  }

  /** The characters of all its readings, once they are expanded. */
  long length() {
    return readings.stream().mapToLong(it -> it.text().length()).sum();
  }

  /** What it keeps in memory, in the units of {@link SuiteReader#parts}. */
  long parts() {
    return readings.stream().mapToLong(it -> it.source().parts()).sum();
  }
}
