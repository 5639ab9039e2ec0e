package io.cutcheck.detect.bind;

import io.cutcheck.detect.bind.InFlightSums.WeightedGroup;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Writes out aggregates over the messages in flight. Messages for which the body comes out the same
 * share one term, so a body that reads only the message leaves a single weighted one.
 */
final class InFlightAggregates {
  private static final int WORDS_PER_OUTCOME = 48;

  private final ExpressionTranslator translator;

  InFlightAggregates(ExpressionTranslator translator) {
    this.translator = translator;
  }

  Supplier<Formula> formula(Expr.Aggregate aggregate) {
    boolean all = aggregate.fold() == Expr.Fold.ALL;
    BindingScope.Slot slot = translator.scope.enter(aggregate.domain()).getFirst();
    MessageMembers members = new MessageMembers(translator, aggregate, slot);
    Supplier<Formula> filter = translator.filter(aggregate);
    Supplier<Formula> body = translator.formula(aggregate.body());
    translator.scope.leave(aggregate.domain());
    return () -> {
      Map<Object, Alike<Formula>> byOutcome = new LinkedHashMap<>();
      members.forEach(
          group -> {
            Formula outcome = translator.verdictOn(all, filter.get(), body);
            if (!(outcome instanceof Formula.Truth(boolean value) && value == all)) {
              byOutcome.computeIfAbsent(OutcomeKey.of(outcome), _ -> charged(outcome)).add(group);
            }
          });
      List<Formula> parts = new ArrayList<>();
      for (Alike<Formula> alike : byOutcome.values()) {
        parts.add(translator.verdictOn(all, anyOf(alike), () -> alike.outcome));
      }
      release(byOutcome.size());
      return translator.formulas.join(all, parts);
    };
  }

  Supplier<Term> term(Expr.Aggregate aggregate) {
    boolean extreme = aggregate.fold() == Expr.Fold.MIN || aggregate.fold() == Expr.Fold.MAX;
    BindingScope.Slot slot = translator.scope.enter(aggregate.domain()).getFirst();
    MessageMembers members = new MessageMembers(translator, aggregate, slot);
    Supplier<Formula> filter = translator.filter(aggregate);
    Supplier<Term> body = translator.term(aggregate.body());
    translator.scope.leave(aggregate.domain());
    return () -> {
      List<WeightedGroup> fixed = new ArrayList<>();
      Map<Object, Alike<Term.Option>> byOutcome = new LinkedHashMap<>();
      members.forEach(
          group -> {
            Formula selected = filter.get();
            if (Formula.FALSE.equals(selected)) {
              return;
            }
            Term value = body.get();
            if (!extreme
                && Formula.TRUE.equals(selected)
                && value instanceof Term.Constant weight) {
              fixed.add(new WeightedGroup(group, weight.value()));
            } else {
              Term.Option outcome = new Term.Option(selected, value);
              byOutcome.computeIfAbsent(OutcomeKey.of(outcome), _ -> charged(outcome)).add(group);
            }
          });
      List<Alike<Term.Option>> varying = List.copyOf(byOutcome.values());
      Term whole =
          extreme ? extreme(aggregate.fold() == Expr.Fold.MAX, varying) : sum(fixed, varying);
      release(varying.size());
      return whole;
    };
  }

  private <T> Alike<T> charged(T outcome) {
    translator.formulas.memory().keep(WORDS_PER_OUTCOME);
    return new Alike<>(outcome);
  }

  private void release(int outcomes) {
    translator.formulas.memory().release((long) WORDS_PER_OUTCOME * outcomes);
  }

  private Term extreme(boolean greatest, List<Alike<Term.Option>> outcomes) {
    List<Term.Option> options = new ArrayList<>();
    for (Alike<Term.Option> alike : outcomes) {
      Formula guard = translator.formulas.and(anyOf(alike), alike.outcome.guard());
      options.add(new Term.Option(guard, alike.outcome.value()));
    }
    return translator.terms.extreme(greatest, options);
  }

  private Term sum(List<WeightedGroup> fixed, List<Alike<Term.Option>> varying) {
    List<Term.Addend> addends = new ArrayList<>(List.of(new Term.Addend(1, flight(fixed))));
    for (Alike<Term.Option> alike : varying) {
      Term each =
          translator.terms.choice(alike.outcome.guard(), alike.outcome.value(), TermFactory.ZERO);
      addends.add(new Term.Addend(1, translator.terms.product(flight(alike.groups), each)));
    }
    return translator.terms.sum(0, addends);
  }

  private Formula anyOf(Alike<?> alike) {
    return translator.formulas.compare(Relation.AT_LEAST, flight(alike.groups), 1);
  }

  private Term flight(List<WeightedGroup> groups) {
    return translator.flights.of(groups, translator.formulas.memory());
  }

  /** The groups of messages for which the body is this outcome. */
  private static final class Alike<T> {
    final T outcome;
    final List<WeightedGroup> groups = new ArrayList<>(1);

    Alike(T outcome) {
      this.outcome = outcome;
    }

    void add(MessageGroup group) {
      groups.add(new WeightedGroup(group, 1));
    }
  }
}
