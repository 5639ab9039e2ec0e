package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.InCutNode;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.LogicNodes.AndOrNode;
import io.cutcheck.verify.interval.LogicNodes.ComparisonNode;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SeriesRead;
import io.cutcheck.verify.term.CheckerLimitReached;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * How to find all bindings of some names that satisfy some conjuncts: a step for each name, and
 * each conjunct at the first step that has its names. A set of conjuncts is a mask of bits.
 */
final class BindingPlan {
  private static final int MOST_CONJUNCTS = Long.SIZE - 1;

  final IntervalNode[] conjuncts;
  final BindingStep[] steps;

  /** The conjuncts that need none of the names. */
  final long initial;

  /** The conjuncts that may narrow a case. */
  final long narrowing;

  /** The conjuncts that are evaluated before all others. */
  final long leading;

  /** Whether the loop may narrow the box, which only the outermost one does. */
  final boolean outermost;

  BindingPlan(
      CaseContext context,
      List<QuantifiedName> names,
      List<IntervalNode> given,
      boolean outermost,
      boolean suggested) {
    this.outermost = outermost;
    this.conjuncts = arrange(context, names, given);
    List<QuantifiedName> order =
        new JoinOrdering(List.of(conjuncts), context.processes()).best(names, suggested);
    this.narrowing = where(IntervalNode::narrows);
    this.leading = narrowing | where(BindingPlan::comparesProcesses);
    this.initial = notReading(order);
    this.steps = new BindingStep[order.size()];
    // A step is told about the later ones, so they are made first.
    for (int level = steps.length - 1; level >= 0; level--) {
      steps[level] = new BindingStep(context, this, level, order.subList(level, steps.length));
    }
  }

  long notReading(Collection<QuantifiedName> names) {
    return where(conjunct -> Collections.disjoint(conjunct.names(), names));
  }

  private long where(Predicate<IntervalNode> test) {
    long mask = 0;
    for (int i = 0; i < conjuncts.length; i++) {
      mask |= test.test(conjuncts[i]) ? 1L << i : 0;
    }
    return mask;
  }

  /** Adds that each name is in the cut, merges its own conditions, and puts cheap ones first. */
  private IntervalNode[] arrange(
      CaseContext context, List<QuantifiedName> names, List<IntervalNode> given) {
    List<IntervalNode> arranged = new ArrayList<>();
    List<IntervalNode> rest = new ArrayList<>(given);
    for (QuantifiedName name : names) {
      if (needsInCut(name)) {
        arranged.add(new InCutNode(context, name));
      }
      List<IntervalNode> own = rest.stream().filter(it -> it.owner() == name).toList();
      rest.removeAll(own);
      if (!own.isEmpty()) {
        arranged.add(tabulated(context, allOf(own)));
      }
    }
    rest.replaceAll(conjunct -> tabulated(context, conjunct));
    rest.sort(Comparator.comparingInt(it -> it.readsCut() ? 2 : it.narrows() ? 0 : 1));
    int room = MOST_CONJUNCTS - arranged.size();
    if (room < 1) {
      throw new CheckerLimitReached("an aggregate binds more names than the checker can join");
    }
    if (rest.size() > room) {
      List<IntervalNode> surplus = rest.subList(room - 1, rest.size());
      IntervalNode merged = allOf(surplus);
      surplus.clear();
      rest.add(merged);
    }
    arranged.addAll(rest);
    arranged.sort(Comparator.comparing(it -> !comparesProcesses(it)));
    return arranged.toArray(IntervalNode[]::new);
  }

  /**
   * Such a conjunct goes first. It closes many cases at next to no cost, and it may be what keeps a
   * process from being paired with itself, for which the query's arithmetic need not fit 64 bits.
   */
  private static boolean comparesProcesses(IntervalNode conjunct) {
    return conjunct instanceof ComparisonNode it && it.readsOnlyProcesses();
  }

  private boolean needsInCut(QuantifiedName name) {
    return switch (name.kind) {
      case CURRENT_STATE -> outermost;
      case FIXED_STATE -> name.firstState > 0;
      case MESSAGE -> true;
      case KEY -> false;
    };
  }

  static IntervalNode allOf(List<IntervalNode> conditions) {
    return conditions.size() == 1 ? conditions.getFirst() : new AndOrNode(true, conditions);
  }

  static IntervalNode tabulated(CaseContext context, IntervalNode condition) {
    return condition.owner() != null && condition.owner().isState()
        ? SeriesRead.tabulating(context, condition, true)
        : condition;
  }
}
