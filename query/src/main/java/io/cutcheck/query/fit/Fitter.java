package io.cutcheck.query.fit;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Checks queries against one run: names, types, overflow and skew, and then the signs of a typo
 * that earn a warning. What it learns of the run's columns is kept for later queries. Safe to share
 * between threads.
 */
public final class Fitter {
  private static final String NEEDS_DEFAULT =
      "over nothing this min would be 0, so that what never happened would look early; say what it"
          + " is then, as in min((ts(e) for e in events if e.leader),"
          + " default=1_000_000_000_000_000)";

  private static final int ALLOWANCES_FOR_ALL_RULES = 4;

  private final Trace trace;
  private final ColumnBounds columns;
  private LeastSkew leastSkew;

  public Fitter(Trace trace) {
    this.trace = trace;
    this.columns = new ColumnBounds(trace);
  }

  public Fit fit(Question question) {
    return fit(question, SafePoint.ON_INTERRUPT);
  }

  public Fit fit(Question question, SafePoint safePoint) {
    return fit(question, Decider.NONE, safePoint);
  }

  /** The same, and with the warnings that take an engine. */
  public Fit fit(Question asked, Decider engine, SafePoint safePoint) {
    Question question = asked.on(trace);
    var schema = new RunSchema(trace, question.unset(), question.unseen());
    return fit(question.query(), schema, question.skew(), engine, safePoint);
  }

  /** {@code unset} has the types of the names that the run is allowed to lack. */
  public Fit fit(Query query, Map<String, UnsetType> unset, ClockSkew skew) {
    return fit(query, new RunSchema(trace, unset), skew, Decider.NONE, SafePoint.ON_INTERRUPT);
  }

  private Fit fit(
      Query query, RunSchema schema, ClockSkew skew, Decider engine, SafePoint safePoint) {
    List<String> warnings = new ArrayList<>(query.contradictions().warnings());
    try {
      ValueType type = query.modality().isMeasured() ? ValueType.INTEGER : ValueType.BOOLEAN;
      new TypeChecker(schema, query.text()).require(query.predicate(), type, null);
      if (query.marks().minWithoutDefault().orElse(null) instanceof Span min) {
        throw new QueryError(NEEDS_DEFAULT, min);
      }
      MisnamedMaps.refuse(query, schema);
      OverflowCheck.requireExact(
          query.predicate(), query.modality() == Modality.FINALLY, schema, columns);
      if (skewFault(skew).orElse(null) instanceof String fault) {
        throw new QueryError(fault, query.predicate().span());
      }
      var own = new IntervalEvaluator(schema, columns, 1, safePoint);
      warnings.addAll(QueryWarnings.about(query, schema, own, engine, safePoint));
      var shared = new IntervalEvaluator(schema, columns, ALLOWANCES_FOR_ALL_RULES, safePoint);
      for (DerivedVariable derived : query.additions().derived()) {
        for (Expr rule : derived.rules()) {
          Query asked = query.asking(Modality.POSSIBLY, DerivedFit.atSomeEvent(rule));
          warnings.addAll(QueryWarnings.about(asked, schema, shared, engine, safePoint));
        }
      }
    } catch (QueryError e) {
      return new Fit(query, Optional.of(query.source().locate(e)), List.of());
    }
    if (trace.events().count() == 0) {
      warnings.add("this run has no events, so only its initial state was checked");
    }
    if (skew.isBounded() && !trace.timestamps().any()) {
      warnings.add("skew = " + skew + " orders nothing, because no event of this run has a ts");
    }
    Expr resolved =
        schema.unset().isEmpty() ? query.predicate() : withZeros(query.predicate(), schema);
    return new Fit(
        query.asking(query.modality(), resolved),
        Optional.empty(),
        List.copyOf(new LinkedHashSet<>(warnings)));
  }

  /** Found once. The run's timestamps must all be comparable. */
  public synchronized LeastSkew leastSkew() {
    if (leastSkew == null) {
      leastSkew = LeastSkew.of(trace);
    }
    return leastSkew;
  }

  /** Why the run does not allow this bound, if it does not. */
  public Optional<String> skewFault(ClockSkew skew) {
    if (!skew.isBounded() || !trace.timestamps().any()) {
      return Optional.empty();
    }
    int huge = trace.timestamps().firstIncomparable();
    if (huge >= 0) {
      return Optional.of(
          "the ts at %s has more than %d digits, too many to compare; correct it, or leave skew out"
              .formatted(LeastSkew.placeOf(huge, trace), Timestamps.MOST_DIGITS));
    }
    LeastSkew least = leastSkew();
    if (skew.bound().orElseThrow().compareTo(least.skew()) < 0) {
      return Optional.of(
          "skew = %s contradicts the logs, in which %s; the least skew that this run allows is %s"
              .formatted(skew, least.describe(trace), least.text()));
    }
    return Optional.empty();
  }

  /**
   * Replaces each read of something that the run lacks by its value, and so each aggregate over the
   * keys of such a map. Only generators, which have no value, still name it.
   */
  static Expr withZeros(Expr expr, RunSchema schema) {
    UnaryOperator<Expr> inside = it -> it.mapChildren(child -> withZeros(child, schema));
    if (expr instanceof Tabular.ForEach) {
      return expr.mapChildren(inside);
    }
    if (!schema.isAbsent(expr) && !isOverAbsentKeys(expr, schema)) {
      return inside.apply(expr);
    }
    return switch (schema.typeIn(null, expr)) {
      case INTEGER -> new Expr.IntegerLiteral(0, expr.span());
      case STRING -> new Expr.StringLiteral("", expr.span());
      case BOOLEAN ->
          new Expr.BooleanLiteral(
              expr instanceof Expr.HasKey has && has.negated()
                  || expr instanceof Expr.Aggregate it && it.fold() == Expr.Fold.ALL,
              expr.span());
    };
  }

  private static boolean isOverAbsentKeys(Expr expr, RunSchema schema) {
    if (expr instanceof Tabular.Statistic it) {
      return Lists.any(it.generator().clauses(), clause -> schema.isAbsent(clause.domain()));
    }
    return expr instanceof Expr.Aggregate it
        && !(it.body() instanceof Tabular.Row)
        && it.clauses().stream().anyMatch(clause -> schema.isAbsent(clause.domain()));
  }
}
