package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Writes out aggregates over processes and over pairs of them. Where it can, it visits only the one
 * process whose name is asked for, or the {@link KeyHolders}.
 */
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
          },
          () -> false,
          (others, _) -> parts.add(all ? translator.formulas.not(others.guard()) : others.guard()));
      if (nests) {
        Set<Formula> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        parts.removeIf(part -> !seen.add(part));
      }
      return translator.formulas.join(all, parts);
    };
  }

  Supplier<Term> term(Expr.Aggregate aggregate) {
    boolean greatest = aggregate.fold() == Expr.Fold.MAX;
    boolean extreme = greatest || aggregate.fold() == Expr.Fold.MIN;
    Members members = new Members(aggregate);
    Supplier<Formula> filter = translator.filter(aggregate);
    Supplier<Term> body = translator.term(aggregate.body());
    members.leave();
    TermFactory terms = translator.terms;
    return () -> {
      List<Term.Option> options = new ArrayList<>();
      members.forEach(
          () -> {
            Formula selected = filter.get();
            if (MemberValue.isFalse(selected)) {
              return false;
            }
            translator.formulas.memory().keep(1);
            return options.add(new Term.Option(selected, body.get()));
          },
          () -> !extreme || zeroNeverWins(greatest, options),
          (others, count) ->
              options.add(
                  extreme
                      ? others
                      : new Term.Option(others.guard(), terms.times(count, others.value()))));
      return extreme
          ? terms.extreme(greatest, options)
          : terms.sum(0, options.stream().map(this::addend).toList());
    };
  }

  /** An extreme over nothing is 0 too, so a 0 beside such options changes nothing. */
  private boolean zeroNeverWins(boolean greatest, List<Term.Option> options) {
    return options.stream()
        .map(option -> translator.terms.rangeOf(option.value()))
        .allMatch(range -> greatest ? range.least() >= 0 : range.greatest() <= 0);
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

    /** The name that a member must have; null if none is required. */
    private final Supplier<Term> requiredName;

    private final KeyHolders holders;

    Members(Expr.Aggregate aggregate) {
      domain = aggregate.domain();
      List<BindingScope.Slot> slots = translator.scope.enter(domain);
      first = slots.getFirst();
      if (domain instanceof Expr.Domain.ProcessPairs pairs) {
        second = slots.getLast();
        processes = translator.schema.matching(pairs.glob());
        requiredName = null;
        holders = null;
      } else {
        second = null;
        processes = translator.schema.matching(((Expr.Domain.Processes) domain).glob());
        requiredName = requiredName(aggregate);
        holders = new KeyHolders(translator, aggregate, processes);
      }
    }

    private Supplier<Term> requiredName(Expr.Aggregate aggregate) {
      return RequiredEquality.forLookup(
              aggregate,
              side ->
                  side instanceof Expr.NameOf(Expr.StateRef.Bound(String name), _)
                      && name.equals(first.name))
          .map(equality -> translator.operand(equality.other(), equality.side()))
          .orElse(null);
    }

    void leave() {
      translator.scope.leave(domain);
    }

    /**
     * Goes through the members that can matter.
     *
     * @param visitor binds one member, and says whether it added anything
     * @param zeroIsIdle whether, after those visited so far, one whose value is 0 can be left out
     * @param alike takes what so many members that were not visited each add
     */
    void forEach(
        BooleanSupplier visitor, BooleanSupplier zeroIsIdle, ObjIntConsumer<Term.Option> alike) {
      if (requiredName != null && requiredName.get() instanceof Term.Constant(long code)) {
        int named = translator.values.processNamed(code);
        visit(Arrays.binarySearch(processes, named) < 0 ? new int[0] : new int[] {named}, visitor);
        return;
      }
      int[] few = holders == null ? processes : holders.find().orElse(processes);
      visit(few, visitor);
      if (few.length < processes.length) {
        Optional<Term.Option> others = holders.ofOthers(zeroIsIdle.getAsBoolean());
        if (others.isEmpty()) {
          visit(
              Arrays.stream(processes).filter(it -> Arrays.binarySearch(few, it) < 0).toArray(),
              visitor);
        } else if (!MemberValue.isFalse(others.get().guard())) {
          alike.accept(others.get(), processes.length - few.length);
        }
      }
    }

    private void visit(int[] candidates, BooleanSupplier visitor) {
      for (int process : candidates) {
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
