package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes out aggregates over processes and over pairs of them. */
final class ProcessAggregates {
  private static final int WORK_PER_MEMBER = 20;

  private final Translator translator;

  ProcessAggregates(Translator translator) {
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
    private final int[] processes;
    private final Scope.Slot first;
    private final Scope.Slot second;

    /** The one name that a process must have in order to matter, if it is demanded. */
    private final Supplier<Term> wanted;

    Members(Expr.Aggregate aggregate) {
      Expr.Domain domain = aggregate.domain();
      Glob glob;
      if (domain instanceof Expr.Domain.ProcessPairs pairs) {
        glob = pairs.glob();
        first = translator.scope.enter(pairs.first());
        second = translator.scope.enter(pairs.second());
      } else {
        Expr.Domain.Processes singles = (Expr.Domain.Processes) domain;
        glob = singles.glob();
        first = translator.scope.enter(singles.name());
        second = null;
      }
      List<String> names = translator.trace.processNames();
      processes =
          IntStream.range(0, names.size()).filter(p -> glob.matches(names.get(p))).toArray();
      wanted =
          Equality.demandedBy(aggregate).stream()
              .filter(choices -> choices.size() == 1)
              .flatMap(choices -> Stream.of(choices.getFirst(), choices.getFirst().exchanged()))
              .filter(equality -> second == null && namesMember(equality))
              .findFirst()
              .map(equality -> translator.term(equality.other()))
              .orElse(null);
    }

    private boolean namesMember(Equality equality) {
      return equality.side() instanceof Expr.NameOf(Expr.StateRef.Bound(String name), _)
          && name.equals(first.name)
          && equality.other() instanceof Expr.EnvelopeOf;
    }

    /** A query reaches a message's sender or receiver only by looking for it among them all. */
    private int[] candidates() {
      if (wanted != null && wanted.get() instanceof Term.Constant(long code)) {
        int process = translator.values.processNamed(code);
        return Arrays.binarySearch(processes, process) < 0 ? new int[0] : new int[] {process};
      }
      return processes;
    }

    void leave() {
      translator.scope.leave();
      if (second != null) {
        translator.scope.leave();
      }
    }

    /** The visitor says whether the member added anything. */
    void forEach(BooleanSupplier visitor) {
      for (int process : candidates()) {
        first.bind(process);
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
        second.bind(other);
        if (other != process && !visitor.getAsBoolean() && !second.wasConsulted()) {
          return;
        }
      }
    }
  }
}
