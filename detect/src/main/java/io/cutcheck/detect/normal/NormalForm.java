package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.PreparedForms;
import io.cutcheck.query.Query;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import java.util.List;

/**
 * Rebuilds a predicate from its leaves up, with constructors that simplify. The result has the same
 * value at every cut. Each sum in it is a part of one that was written, so it can't overflow
 * either. Its domains keep their spans, by which a proof names them.
 */
public final class NormalForm {
  /**
   * Comparing parts takes time that is more than linear. So of a longer expression, only the parts
   * are rebuilt.
   */
  private static final int MOST_PARTS = 400;

  private static final PreparedForms.Form<Expr> PREPARED = NormalForm::of;

  private NormalForm() {}

  /** That of a query's predicate, which is worked out once for all runs. */
  public static Expr preparedFor(Query query) {
    return query.prepared().get(PREPARED, query.predicate());
  }

  /** The predicate must fit a run, and have no form with generators. */
  public static Expr of(Expr predicate) {

    try {
      return Folds.withSizes(rebuilt(Renaming.distinct(predicate)));
    } catch (ArithmeticException _) {
      // Its literals overflow by themselves, as they may beside a factor that is always 0.
      return predicate;
    }
  }

  private static Expr rebuilt(Expr written) {
    if (written.descendants().skip(MOST_PARTS).findAny().isPresent()) {
      return written.mapChildren(NormalForm::rebuilt);
    }
    Span span = written.span();
    return switch (written.mapChildren(NormalForm::rebuilt)) {
      case Expr.Not it -> Connectives.not(it.operand());
      case Expr.And it -> Connectives.and(it.operands(), span);
      case Expr.Or it -> Connectives.or(it.operands(), span);
      case Expr.Conditional it ->
          Connectives.choice(it.condition(), it.then(), it.otherwise(), span);
      case Expr.Comparison it -> Comparisons.of(it.relation(), it.left(), it.right(), span);
      case Expr.Arithmetic it -> Addends.simplified(it);
      case Expr.Negate it -> Addends.simplified(it);
      case Expr.Extreme(boolean greatest, List<Expr> both, _)
          when greatest
              && both.size() == 2
              && Addends.of(both.getFirst()).plus(1, both.getLast()).isZero() ->
          new Expr.Abs(both.getFirst(), span);
      case Expr.NameOf(StateRef.Sender(String message), _) ->
          new Expr.EnvelopeOf(message, Expr.Envelope.SRC, span);
      case Aggregate it -> folded(it.fold(), Comprehension.ofClauses(it), it.body());
      case Expr it -> it;
    };
  }

  private static Expr folded(Fold fold, Comprehension members, Expr body) {
    return switch (fold) {
      case ANY -> Quantifiers.any(members.where(body));
      case ALL -> Connectives.not(Quantifiers.any(members.where(Connectives.not(body))));
      case COUNT -> Folds.sum(members.where(body), new Expr.IntegerLiteral(1, members.span()));
      case SUM -> Folds.sum(members, body);
      case MIN, MAX -> Folds.extreme(fold == Fold.MAX, members, body);
    };
  }
}
