package io.cutcheck.check;

import io.cutcheck.query.Cause;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the causes with which a failed {@code possibly} holds besides that of its witness, so that
 * a known bug does not hide another in the same run. It asks the question again without the causes
 * that it has, on the allowance that any budget has.
 *
 * <p>A bad state may last while the value of its cause changes, as {@code label(p)} does with each
 * event. So a value counts only where the failure begins.
 */
record FurtherCauses(Checker checker, Question question, CheckOptions options) {
  private static final int MOST_QUESTIONS = 8;

  /** Their keys. It gives up at the first question that is too much work. */
  List<String> besides(StatedCause.Value first) {
    if (question.query().modality() != Modality.POSSIBLY || isConstant(first.reading())) {
      return List.of();
    }
    var excluded = new ArrayList<>(List.of(first));
    var keys = new ArrayList<String>();
    try {
      while (excluded.size() <= MOST_QUESTIONS) {
        Question rest = without(excluded);
        Verdict verdict = checker.decide(rest, options.withCertify(false).withProofs(false));
        if (!(verdict.outcome() instanceof Outcome.Held held)) {
          break;
        }
        WitnessExplainer explainer = checker.explainer(rest, options.safePoint());
        WitnessMinimizer.Witness witness =
            explainer.minimize(
                held.witness().cut(), at -> at.isTrue(explainer.query().predicate()));
        WitnessValues values = explainer.valuesOfFacts(witness.cut());
        Optional<StatedCause.Value> found =
            new StatedCause(rest, explainer, List.of()).value(values);
        if (found.isEmpty() || Lists.any(excluded, it -> it.key().equals(found.get().key()))) {
          break;
        }
        excluded.add(found.get());
        if (begins(witness, values.evaluator(), found.get().reading())) {
          keys.add(found.get().key());
        }
      }
    } catch (QueryError | OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return keys;
    }
    return keys;
  }

  private static boolean isConstant(Cause.Reading reading) {
    return reading.value().values().stream().allMatch(Expr.StringLiteral.class::isInstance);
  }

  /** Whether each of its last events makes the predicate true, or true of more members. */
  private boolean begins(WitnessMinimizer.Witness witness, CutEvaluator at, Cause.Reading reading) {
    Expr predicate = checker.explainer(question, options.safePoint()).query().predicate();
    List<Expr> counts =
        Cause.binders(predicate).stream()
            .filter(it -> reading.binder().equals(Optional.of(it.span())))
            .<Expr>map(
                it -> new Expr.Aggregate(Expr.Fold.COUNT, it.body(), it.clauses(), it.span()))
            .toList();
    for (int event : witness.tipping()) {
      int[] cut = witness.cut().clone();
      cut[checker.trace().events().processOf(event)]--;
      CutEvaluator before = at.at(cut);
      if (before.isTrue(predicate)
          && !Lists.any(counts, it -> before.value(it, List.of()) < at.value(it, List.of()))) {
        return false;
      }
    }
    return !witness.tipping().isEmpty();
  }

  /** The cause's text joins the query's, so that all spans lie within that. */
  private Question without(List<StatedCause.Value> excluded) {
    Query query = question.query();
    Expr predicate = query.predicate();
    var text = new StringBuilder(query.text());
    for (Cause.Reading reading : question.notes().cause().orElseThrow().readings()) {
      List<Expr> items = reading.values(question.skew());
      Span span = reading.binder().orElse(predicate.span());
      List<Expr> differences = Lists.map(excluded, it -> differs(items, it.literals(), span));
      predicate =
          reading.binder().isEmpty()
              ? both(predicate, differences)
              : within(predicate, span, differences);
      text.append(' ').append(reading.text());
    }
    return question
        .withBudget(0)
        .withQuery(
            new Query(
                text.toString(),
                Modality.POSSIBLY,
                predicate,
                query.source(),
                query.contradictions(),
                query.marks(),
                query.prepared()));
  }

  private static Expr within(Expr expr, Span binder, List<Expr> conditions) {
    return switch (expr) {
      case Expr.Aggregate it when it.span().equals(binder) ->
          new Expr.Aggregate(it.fold(), both(it.body(), conditions), it.clauses(), it.span());
      case Expr.And _, Expr.Or _ -> expr.mapChildren(it -> within(it, binder, conditions));
      default -> expr;
    };
  }

  private static Expr both(Expr expr, List<Expr> more) {
    List<Expr> own = expr instanceof Expr.And it ? it.operands() : List.of(expr);
    return new Expr.And(Lists.concat(own, more), expr.span());
  }

  private static Expr differs(List<Expr> items, List<Expr> literals, Span span) {
    List<Expr> ways = new ArrayList<>();
    for (int at = 0; at < items.size(); at++) {
      ways.add(new Expr.Comparison(Relation.NOT_EQUAL, items.get(at), literals.get(at), span));
    }
    return ways.size() == 1 ? ways.getFirst() : new Expr.Or(ways, span);
  }
}
