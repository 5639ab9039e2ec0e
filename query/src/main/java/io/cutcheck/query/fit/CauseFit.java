package io.cutcheck.query.fit;

import io.cutcheck.query.Cause;
import io.cutcheck.query.Expr;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.List;

/** One item of a {@link Cause}, fitted to a run as a query is. */
public record CauseFit(Expr value, ValueType type) {
  /**
   * The question's own query must fit the run.
   *
   * @throws QueryError if the cause does not
   */
  public static List<CauseFit> of(Cause.Reading cause, Question question, Trace trace) {
    RunSchema schema = new RunSchema(trace, question.unset(), question.unseen());
    ScopedName scope = null;
    for (Expr.Domain domain : cause.names()) {
      scope = ScopedName.enter(domain, scope);
    }
    List<CauseFit> items = new ArrayList<>();
    for (Expr value : cause.values(question.skew())) {
      ValueType type = new TypeChecker(schema, cause.text()).check(value, scope);
      items.add(new CauseFit(Fitter.withZeros(value, schema), type));
    }
    return items;
  }
}
