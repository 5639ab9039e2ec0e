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

/**
 * Gives a failure the key that its question's {@code cause} states. That is evaluated at the
 * witness, or at the full cut if there is none. It never changes a status: a cause that can't be
 * evaluated leaves the default key, and a warning.
 *
 * @param binding what the names of a leading {@code for} stand for, if the query has one
 */
record StatedCause(Question question, WitnessExplainer explainer, List<BoundMember> binding) {
  Verdict addTo(Verdict verdict) {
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
      return key(explainer.valuesOfFacts(cut)).map(key -> withKey(verdict, key)).orElse(verdict);
    } catch (QueryError e) {
      return warned(verdict, "does not fit this run: " + e.getMessage());
    } catch (OutOfSteps | CheckerLimitReached _) {
      return warned(verdict, "is too much work to evaluate; simplify it");
    } catch (ArithmeticException _) {
      return warned(verdict, "passes 64 bits");
    }
  }

  /** Empty if the witness makes true no {@code any} whose names the cause reads. */
  private Optional<String> key(WitnessValues values) {
    CutEvaluator evaluator = values.evaluator();
    for (Cause.Reading reading : question.notes().cause().orElseThrow().readings()) {
      Optional<List<BoundMember>> names = namesFor(reading, evaluator);
      if (names.isPresent()) {
        List<CauseFit> items = CauseFit.of(reading, question, explainer.trace());
        boolean isTuple = reading.value().isTuple();
        String text =
            String.join(", ", Lists.map(items, it -> spell(it, isTuple, values, names.get())));
        return Optional.of(CauseKeys.stated(isTuple ? "(" + text + ")" : text));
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

  private static String spell(
      CauseFit item, boolean quoted, WitnessValues values, List<BoundMember> names) {
    CutEvaluator evaluator = values.evaluator();
    return switch (item.type()) {
      case BOOLEAN -> Boolean.toString(evaluator.value(item.value(), names) != 0);
      case INTEGER -> evaluator.keyText(item.value(), names);
      case STRING -> {
        String text = evaluator.keyText(values.branchOf(item.value()), names);
        yield quoted || needsQuotes(text) ? Json.quote(text) : text;
      }
    };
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
