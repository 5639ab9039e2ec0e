package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Flight;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Formulas;
import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.order.Order;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Decides a whole disjunction of two-sided cases at once, however many pairs it has. */
public final class Pairs {
  private static final long CLOCK_BYTES = 128L << 20;

  public sealed interface Result {}

  public record Found(int[] cut) implements Result {}

  public enum Absent implements Result {
    BY_CHAIN,
    BY_SWEEP,
    NOT_KNOWN
  }

  /** When to turn from walks to clocks, and how much memory those may take. */
  record Limits(long walkSteps, long clockBytes) {}

  private final Order order;
  private final Formulas formulas;
  private final Limits limits;

  public Pairs(Order order, Formulas formulas) {
    this(order, formulas, new Limits(order.openCount(), CLOCK_BYTES));
  }

  Pairs(Order order, Formulas formulas, Limits limits) {
    this.order = order;
    this.formulas = formulas;
    this.limits = limits;
  }

  public Result find(List<TwoSided> cases) {
    if (guardsExcludeEachOther(cases)) {
      return Absent.BY_CHAIN;
    }
    Thresholds thresholds = new Thresholds(order);
    Relations relations = new Relations(order);
    for (TwoSided twoSided : cases) {
      switch (twoSided) {
        case TwoSided.Plain(Formula first, Formula second) ->
            thresholds.link(halfOf(first, thresholds), halfOf(second, thresholds), false);
        case TwoSided.Related related -> add(related, thresholds, relations);
      }
    }
    Result result = new Sweep(thresholds).run(limits);
    if (result instanceof Found || relations.valuesNeverMatch()) {
      return result;
    }
    Result related = new Sweep(relations).run(limits);
    return related == Absent.BY_SWEEP ? result : related; // either sweep may have given up
  }

  /** If no two guards ever hold at once, it doesn't matter what else the cases ask. */
  private boolean guardsExcludeEachOther(List<TwoSided> cases) {
    Set<Steps> locals = new LinkedHashSet<>();
    Set<Formula> messages = new LinkedHashSet<>();
    for (TwoSided twoSided : cases) {
      if (twoSided instanceof TwoSided.Related related) {
        if (related.firstGuard() == null || related.secondGuard() == null) {
          return false;
        }
        locals.add(related.firstGuard());
        locals.add(related.secondGuard());
      } else if (twoSided instanceof TwoSided.Plain(Formula first, Formula second)) {
        if (first.equals(second)) {
          return false; // one message would do for both
        }
        for (Formula guard : List.of(first, second)) {
          if (guard instanceof Formula.Local(Steps holds)) {
            locals.add(holds);
          } else {
            messages.add(guard);
          }
        }
      }
    }
    Intervals intervals = new Intervals(order);
    List<Formula> guards = new ArrayList<>(messages);
    locals.forEach(holds -> guards.add(new Formula.Local(holds)));
    Formula any = formulas.any(guards); // a case never has two guards of one process
    if (any instanceof Formula.Truth) {
      return false;
    }
    Formulas.disjuncts(any).forEach(intervals::add);
    return Chain.cutInTwo(intervals).isEmpty();
  }

  private static Thresholds.Half halfOf(Formula guard, Thresholds thresholds) {
    return guard instanceof Formula.Local(Steps holds)
        ? thresholds.states(holds, null, true)
        : thresholds.messages(Flight.someIn(guard));
  }

  private void add(TwoSided.Related related, Thresholds thresholds, Relations relations) {
    if (related.relations().size() == 1
        && related.relations().getFirst()
            instanceof Formula.Compare(Relation relation, Steps left, Steps right)
        && relation != Relation.EQUAL
        && relation != Relation.NOT_EQUAL) {
      boolean leftHigh = relation == Relation.GREATER || relation == Relation.AT_LEAST;
      thresholds.link(
          thresholds.states(related.firstGuard(), left, leftHigh),
          thresholds.states(related.secondGuard(), right, !leftHigh),
          relation == Relation.GREATER || relation == Relation.LESS);
    } else {
      relations.link(
          side(related, related.first(), related.firstGuard(), relations),
          side(related, related.second(), related.secondGuard(), relations),
          formulas.all(related.relations()));
    }
  }

  private static int side(TwoSided.Related related, int process, Steps guard, Relations relations) {
    List<Steps> values =
        related.values().stream().filter(value -> value.process() == process).distinct().toList();
    for (Formula part : related.relations()) {
      if (part instanceof Formula.Compare(Relation relation, Steps left, Steps right)
          && relation == Relation.EQUAL) {
        return relations.side(process, guard, values, left.process() == process ? left : right);
      }
    }
    return relations.side(process, guard, values, null);
  }
}
