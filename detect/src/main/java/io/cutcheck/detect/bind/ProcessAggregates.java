package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Terms;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes out aggregates over processes and over pairs of them. */
final class ProcessAggregates {
  private static final int WORK_PER_MEMBER = 20;

  private final Binder binder;

  ProcessAggregates(Binder binder) {
    this.binder = binder;
  }

  Supplier<Formula> formula(Expr.Aggregate aggregate) {
    boolean all = aggregate.fold() == Expr.Fold.ALL;
    Members members = new Members(aggregate.domain());
    Supplier<Formula> filter = binder.filter(aggregate);
    Supplier<Formula> body = binder.formula(aggregate.body());
    members.leave();
    return () -> {
      List<Formula> parts = new ArrayList<>();
      members.forEach(
          () -> {
            Formula part = binder.verdictOn(all, filter.get(), body);
            if (!(part instanceof Formula.Truth(boolean value) && value == all)) {
              parts.add(part);
            }
          });
      return binder.formulas.join(all, parts);
    };
  }

  Supplier<Term> term(Expr.Aggregate aggregate) {
    Members members = new Members(aggregate.domain());
    Supplier<Formula> filter = binder.filter(aggregate);
    Supplier<Term> body = binder.term(aggregate.body());
    members.leave();
    return () -> {
      List<Term.Option> options = new ArrayList<>();
      members.forEach(
          () -> {
            Formula selected = filter.get();
            if (!(selected instanceof Formula.Truth(boolean value) && !value)) {
              binder.formulas.allowance().keep(1);
              options.add(new Term.Option(selected, body.get()));
            }
          });
      return switch (aggregate.fold()) {
        case MIN, MAX -> binder.terms.extreme(aggregate.fold() == Expr.Fold.MAX, options);
        default -> binder.terms.sum(0, options.stream().map(this::addend).toList());
      };
    };
  }

  private Term.Addend addend(Term.Option option) {
    return new Term.Addend(1, binder.terms.choice(option.guard(), option.value(), Terms.ZERO));
  }

  /** A domain, with its names in scope until {@link #leave}. */
  private final class Members {
    private final int[] processes;
    private final Scope.Slot first;
    private final Scope.Slot second;

    Members(Expr.Domain domain) {
      Glob glob;
      if (domain instanceof Expr.Domain.Pairs pairs) {
        glob = pairs.glob();
        first = binder.scope.enter(pairs.first());
        second = binder.scope.enter(pairs.second());
      } else {
        Expr.Domain.Processes singles = (Expr.Domain.Processes) domain;
        glob = singles.glob();
        first = binder.scope.enter(singles.name());
        second = null;
      }
      List<String> names = binder.trace.processNames();
      processes =
          IntStream.range(0, names.size()).filter(p -> glob.matches(names.get(p))).toArray();
    }

    void leave() {
      binder.scope.leave();
      if (second != null) {
        binder.scope.leave();
      }
    }

    void forEach(Runnable visitor) {
      for (int process : processes) {
        first.value = process;
        binder.formulas.allowance().work(WORK_PER_MEMBER * (second == null ? 1 : processes.length));
        if (second == null) {
          visitor.run();
        } else {
          forEachOther(visitor);
        }
      }
    }

    private void forEachOther(Runnable visitor) {
      for (int other : processes) {
        if (other != first.value) {
          second.value = other;
          visitor.run();
        }
      }
    }
  }
}
