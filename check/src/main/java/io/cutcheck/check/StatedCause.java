package io.cutcheck.check;

import io.cutcheck.query.Cause;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Json;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.CauseFit;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Gives a failure the key that its question's {@code cause} states. That is evaluated at the
 * witness, or at the full cut if there is none. It never changes a status: a cause that can't be
 * evaluated leaves the default key, and a warning.
 *
 * @param binding what the names of a leading {@code for} stand for, if the query has one
 */
record StatedCause(Question question, WitnessExplainer explainer, List<BoundMember> binding) {
  /** What a cause comes to at one cut, as a key and item by item. */
  record Value(Cause.Reading reading, String key, List<Expr> literals) {}

  Verdict addTo(Verdict verdict) {
    return addTo(verdict, _ -> List.of());
  }

  /** {@code further} gives the keys of the run's other causes. */
  Verdict addTo(Verdict verdict, Function<Value, List<String>> further) {
    if (!verdict.isUnexpected() || question.notes().cause().isEmpty()) {
      return verdict;
    }
    int[] cut =
        verdict
            .outcome()
            .anyWitness()
            .map(Outcome.Witness::cut)
            .orElseGet(explainer.trace().events()::fullCut);
    try {
      return value(explainer.valuesOfFacts(cut))
          .map(it -> withFurther(withKey(verdict, it.key), further.apply(it)))
          .orElse(verdict);
    } catch (QueryError e) {
      return warned(verdict, "does not fit this run: " + e.getMessage());
    } catch (OutOfSteps | CheckerLimitReached _) {
      return warned(verdict, "is too much work to evaluate; simplify it");
    } catch (ArithmeticException _) {
      return warned(verdict, "passes 64 bits");
    }
  }

  /** Empty if the witness makes true no {@code any} whose names the cause reads. */
  Optional<Value> value(WitnessValues values) {
    CutEvaluator evaluator = values.evaluator();
    for (Cause.Reading reading : question.notes().cause().orElseThrow().readings()) {
      Optional<List<BoundMember>> names = namesFor(reading, evaluator);
      if (names.isPresent()) {
        List<CauseFit> items = CauseFit.of(reading, question, explainer.trace());
        boolean isTuple = reading.value().isTuple();
        List<Expr> literals = Lists.map(items, it -> literal(it, values, names.get()));
        String text = String.join(", ", Lists.map(literals, it -> spell(it, isTuple)));
        return Optional.of(
            new Value(reading, CauseKeys.stated(isTuple ? "(" + text + ")" : text), literals));
      }
    }
    return Optional.empty();
  }

  private Optional<List<BoundMember>> namesFor(Cause.Reading reading, CutEvaluator evaluator) {
    Expr predicate = explainer.query().predicate();
    if (reading.binder().isEmpty()) {
      return Optional.of(List.of());
    } else if (predicate instanceof Tabular.ForEach) {
      return Optional.of(binding);
    }
    List<List<BoundMember>> found = new ArrayList<>();
    for (Expr.Aggregate binder : Cause.binders(predicate)) {
      if (binder.span().equals(reading.binder().get())) {
        evaluator.forEachMemberWith(true, binder, List.of(), (names, _) -> found.add(names.get()));
      }
    }
    return found.stream().findFirst();
  }

  private static Expr literal(CauseFit item, WitnessValues values, List<BoundMember> names) {
    CutEvaluator evaluator = values.evaluator();
    Expr value = item.value();
    return switch (item.type()) {
      case BOOLEAN -> new Expr.BooleanLiteral(evaluator.value(value, names) != 0, value.span());
      case INTEGER ->
          new Expr.IntegerLiteral(Long.parseLong(evaluator.keyText(value, names)), value.span());
      case STRING ->
          new Expr.StringLiteral(evaluator.keyText(values.branchOf(value), names), value.span());
    };
  }

  private static String spell(Expr literal, boolean quoted) {
    return switch (literal) {
      case Expr.StringLiteral(String text, _) ->
          quoted || needsQuotes(text) ? Json.quote(text) : text;
      case Expr.IntegerLiteral(long value, _) -> Long.toString(value);
      default -> Boolean.toString(((Expr.BooleanLiteral) literal).value());
    };
  }

  private static Verdict withFurther(Verdict verdict, List<String> keys) {
    return keys.isEmpty() ? verdict : verdict.withDetail(Cause.FURTHER, Json.strings(keys));
  }

  /** Bare, it would look like no key, like a batch's overflow, or like one of those in quotes. */
  private static boolean needsQuotes(String text) {
    return text.isBlank() || Cause.OTHER_REASONS.equals(text) || text.startsWith("\"");
  }

  private static Verdict withKey(Verdict verdict, String key) {
    Verdict stated = verdict.withDetail(Cause.DETAIL, Json.string(key));
    return Reason.in(verdict)
        .map(reason -> stated.withDetail(Reason.DETAIL, reason.withKey(key)))
        .orElse(stated);
  }

  private static Verdict warned(Verdict verdict, String why) {
    return verdict.withWarning("its cause " + why);
  }
}
