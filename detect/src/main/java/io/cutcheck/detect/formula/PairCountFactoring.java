package io.cutcheck.detect.formula;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Factors a sum of many products of two local conditions. Take the conditions as the nodes of a
 * graph, and the products as its edges. If a component is a clique with one weight, it counts the
 * pairs among its n true conditions: n(n - 1) / 2. If it is complete between two sides, but for
 * pairs on one process, it is the product of the sides' counts, less those pairs.
 */
public final class PairCountFactoring {
  private static final int LEAST_PRODUCTS = 6;
  private static final int STEPS_PER_PRODUCT = 40;
  private static final long GREATEST_WEIGHT = 1L << 30;

  private final TermFactory terms;

  /** In the order of the sum. Step functions are equal only if they are the same object. */
  private final Map<StepFunction, Map<StepFunction, Long>> weights = new LinkedHashMap<>();

  private final List<Term.Addend> addends = new ArrayList<>();

  private PairCountFactoring(TermFactory terms) {
    this.terms = terms;
  }

  /** Empty unless all that is not linear in the sum can be factored. */
  public static Optional<Term> of(Term.Sum sum, FormulaFactory formulas) {
    PairCountFactoring factoring = new PairCountFactoring(formulas.terms());
    for (Term.Addend addend : sum.addends()) {
      formulas.meter().charge(STEPS_PER_PRODUCT);
      if (!factoring.add(addend)) {
        return Optional.empty();
      }
    }
    boolean factored =
        sum.addends().size() - factoring.addends.size() >= LEAST_PRODUCTS
            && formulas.terms().rangeOf(sum).magnitude() < 0x1p56
            && factoring.factorAll();
    return factored
        ? Optional.of(formulas.terms().sum(sum.constant(), factoring.addends))
        : Optional.empty();
  }

  private boolean add(Term.Addend addend) {
    if (addend.term()
            instanceof
            Term.Choice(
                Formula.All(List<Formula> both),
                Term.Constant(long then),
                Term.Constant(long otherwise))
        && otherwise == 0
        && both.size() == 2
        && both.getFirst() instanceof Formula.Local(StepFunction one)
        && both.getLast() instanceof Formula.Local(StepFunction other)
        && Math.abs((double) addend.factor() * then) < GREATEST_WEIGHT) {
      weights
          .computeIfAbsent(one, _ -> new LinkedHashMap<>())
          .merge(other, addend.factor() * then, Long::sum);
      weights
          .computeIfAbsent(other, _ -> new LinkedHashMap<>())
          .merge(one, addend.factor() * then, Long::sum);
      return true;
    }
    return Linearizer.isLinear(addend) && addends.add(addend);
  }

  private boolean factorAll() {
    Set<StepFunction> done = new HashSet<>();
    for (StepFunction start : weights.keySet()) {
      if (!done.contains(start)) {
        Map<StepFunction, Boolean> sides = component(start);
        done.addAll(sides.keySet());
        long weight = weights.get(start).values().iterator().next();
        if (!addClique(List.copyOf(sides.keySet()), weight) && !addProduct(sides, weight)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The component's conditions, each with whether its distance from the start is even. */
  private Map<StepFunction, Boolean> component(StepFunction start) {
    Map<StepFunction, Boolean> sides = new LinkedHashMap<>(Map.of(start, true));
    Deque<StepFunction> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      StepFunction next = queue.remove();
      for (StepFunction other : weights.get(next).keySet()) {
        if (sides.putIfAbsent(other, !sides.get(next)) == null) {
          queue.add(other);
        }
      }
    }
    return sides;
  }

  private boolean addClique(List<StepFunction> all, long weight) {
    if (!all.stream()
        .allMatch(it -> weights.get(it).size() == all.size() - 1 && isJoinedTo(it, all, weight))) {
      return false;
    }
    Term count = count(all);
    Term orderedPairs = terms.product(count, terms.plus(count, new Term.Constant(-1)));
    return addends.add(
        weight % 2 == 0
            ? new Term.Addend(weight / 2, orderedPairs)
            : new Term.Addend(weight, terms.quotient(orderedPairs, 2)));
  }

  private boolean addProduct(Map<StepFunction, Boolean> sides, long weight) {
    List<StepFunction> left = sides.keySet().stream().filter(sides::get).toList();
    List<StepFunction> right = sides.keySet().stream().filter(it -> !sides.get(it)).toList();
    if (!left.stream().allMatch(it -> isJoinedTo(it, right, weight))
        || !right.stream().allMatch(it -> isJoinedTo(it, left, weight))) {
      return false;
    }
    for (StepFunction one : left) {
      right.stream()
          .filter(it -> it.process() == one.process())
          .forEach(it -> addends.add(new Term.Addend(-weight, terms.product(one, it))));
    }
    return addends.add(new Term.Addend(weight, terms.product(count(left), count(right))));
  }

  /**
   * Whether it has an edge of this weight to each of those on another process, and no other edge.
   */
  private boolean isJoinedTo(StepFunction condition, List<StepFunction> others, long weight) {
    Map<StepFunction, Long> edges = weights.get(condition);
    List<StepFunction> wanted =
        others.stream().filter(it -> it.process() != condition.process()).toList();
    return edges.size() == wanted.size()
        && wanted.stream().allMatch(it -> Long.valueOf(weight).equals(edges.get(it)));
  }

  private Term count(List<StepFunction> conditions) {
    return terms.sum(0, conditions.stream().map(it -> new Term.Addend(1, it)).toList());
  }
}
