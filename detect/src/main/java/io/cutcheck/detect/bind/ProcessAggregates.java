package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Writes out aggregates over processes and over pairs of them. */
final class ProcessAggregates {
  private static final int WORK_PER_MEMBER = 20;

  private final ExpressionTranslator translator;

  ProcessAggregates(ExpressionTranslator translator) {
    this.translator = translator;
  }

  Supplier<Formula> formula(Expr.Aggregate aggregate) {
    boolean all = aggregate.fold() == Expr.Fold.ALL;
    boolean nests = OuterReads.hasAggregate(aggregate.body());
    Members members = new Members(aggregate);
    Supplier<Formula> filter = translator.filter(aggregate);
    Supplier<Formula> body = translator.formula(aggregate.body());
    members.leave();
    return () -> {
      List<Formula> parts = new ArrayList<>();
      members.forEach(
          () -> {
            Formula part = translator.verdictOn(all, filter.get(), body);
            return !(part instanceof Formula.Truth(boolean value) && value == all)
                && parts.add(part);
          });
      if (nests) {
        Set<Formula> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        parts.removeIf(part -> !seen.add(part));
      }
      return translator.formulas.join(all, parts);
    };
  }

  Supplier<Term> term(Expr.Aggregate aggregate) {
    Members members = new Members(aggregate);
    Supplier<Formula> filter = translator.filter(aggregate);
    Supplier<Term> body = translator.term(aggregate.body());
    members.leave();
    return () -> {
      List<Term.Option> options = new ArrayList<>();
      members.forEach(
          () -> {
            Formula selected = filter.get();
            if (selected instanceof Formula.Truth(boolean value) && !value) {
              return false;
            }
            translator.formulas.memory().keep(1);
            return options.add(new Term.Option(selected, body.get()));
          });
      return switch (aggregate.fold()) {
        case MIN, MAX -> translator.terms.extreme(aggregate.fold() == Expr.Fold.MAX, options);
        default -> translator.terms.sum(0, options.stream().map(this::addend).toList());
      };
    };
  }

  private Term.Addend addend(Term.Option option) {
    return new Term.Addend(
        1, translator.terms.choice(option.guard(), option.value(), TermFactory.ZERO));
  }

  /** A domain, with its names in scope until {@link #leave}. */
  private final class Members {
    private final Expr.Domain domain;
    private final BindingScope.Slot first;
    private final BindingScope.Slot second;
    private final int[] processes;
    private final Supplier<int[]> candidates;

    Members(Expr.Aggregate aggregate) {
      domain = aggregate.domain();
      List<BindingScope.Slot> slots = translator.scope.enter(domain);
      first = slots.getFirst();
      if (domain instanceof Expr.Domain.ProcessPairs pairs) {
        second = slots.getLast();
        processes = translator.schema.matching(pairs.glob());
        candidates = () -> processes;
      } else {
        second = null;
        processes = translator.schema.matching(((Expr.Domain.Processes) domain).glob());
        candidates = ProcessLookup.of(translator, aggregate, processes);
      }
    }

    void leave() {
      translator.scope.leave(domain);
    }

    /** The visitor says whether the member added anything. */
    void forEach(BooleanSupplier visitor) {
      for (int process : candidates.get()) {
        first.bind(BoundState.current(process), process);
        translator
            .formulas
            .meter()
            .charge(WORK_PER_MEMBER * (second == null ? 1 : processes.length));
        if (second == null) {
          visitor.getAsBoolean();
        } else {
          forEachOther(process, visitor);
        }
      }
    }

    private void forEachOther(int process, BooleanSupplier visitor) {
      for (int other : processes) {
        second.bind(BoundState.current(other), other);
        if (other != process && !visitor.getAsBoolean() && !second.wasConsulted()) {
          return;
        }
      }
    }
  }
}
