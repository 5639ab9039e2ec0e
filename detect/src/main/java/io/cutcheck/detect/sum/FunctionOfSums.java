package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * A formula seen as a function of a few linear sums, and evaluated by interval arithmetic on ranges
 * of their weights. False is 0 and true is 1.
 */
public final class FunctionOfSums {
  /** Leaves room for the factors of a mix. */
  private static final double GREATEST_VARIATION = 0x1p40;

  private static final Range EITHER = new Range(0, 1);

  private interface Node {
    Range over(SumBox box);
  }

  /** The formula has too many sums or parts, or its sums are too large. */
  private static final class Unsuitable extends RuntimeException {
    Unsuitable() {
      super(null, null, false, false);
    }
  }

  final List<WeightedSum> sums = new ArrayList<>();

  private final LongArrayList least = new LongArrayList();
  private final LongArrayList greatest = new LongArrayList();
  private final Map<Term, Node> linearTerms = new IdentityHashMap<>();
  private final EventOrder order;
  private final FormulaFactory formulas;
  private final Linearizer linearizer;
  private Node root;
  private int nodes;
  private int uses;
  private boolean hasNarrowSum;

  private FunctionOfSums(EventOrder order, FormulaFactory formulas, Linearizer linearizer) {
    this.order = order;
    this.formulas = formulas;
    this.linearizer = linearizer;
  }

  /** Empty unless the formula is small once its linear sums are taken as variables. */
  public static Optional<FunctionOfSums> of(
      Formula formula, EventOrder order, FormulaFactory formulas, Linearizer linearizer) {
    FunctionOfSums function = new FunctionOfSums(order, formulas, linearizer);
    try {
      function.root = function.compile(formula);
      return Optional.of(function);
    } catch (Unsuitable _) {
      return Optional.empty();
    }
  }

  /**
   * Whether it has several sums over more than two processes each, and compares them in many
   * combinations.
   */
  public boolean repeatsItsSums() {
    return sums.size() > 2 && uses > 2 * sums.size() && !hasNarrowSum;
  }

  /** What one evaluation costs. */
  int size() {
    return nodes;
  }

  /** The weights that the sums can have if all processes are free of each other. */
  SumBox domain() {
    return new SumBox(least.toLongArray(), greatest.toLongArray());
  }

  boolean isFalseThroughout(SumBox box) {
    return root.over(box).greatest() == 0;
  }

  boolean isTrueThroughout(SumBox box) {
    return root.over(box).least() == 1;
  }

  private Node compile(Object part) {
    if (++nodes > EngineLimits.BLENDED_NODES) {
      throw new Unsuitable();
    }
    return switch (part) {
      case Formula.Truth truth -> constant(truth.value() ? 1 : 0);
      case Formula.Local local -> compile(local.holds());
      case Formula.Compare(Relation relation, Term left, Term right) ->
          combine(compile(left), compile(right), (a, b) -> a.compared(relation, b));
      case Formula.All all -> fold(all.parts(), Range::min);
      case Formula.Any any -> fold(any.parts(), Range::max);
      case Term.Constant constant -> constant(constant.value());
      case StepFunction _, InFlightSum _ -> linear((Term) part);
      case Term.Sum sum -> sum(sum);
      case Term.Product product ->
          combine(compile(product.left()), compile(product.right()), Range::times);
      case Term.Quotient(Term dividend, long divisor) ->
          combine(compile(dividend), constant(divisor), (a, _) -> a.dividedBy(divisor));
      case Term.Choice choice ->
          choice(compile(choice.condition()), compile(choice.then()), compile(choice.otherwise()));
      case Term.Extreme(boolean max, List<Term.Option> options)
          when options.stream().allMatch(it -> it.guard() instanceof Formula.Truth) ->
          fold(options.stream().map(Term.Option::value).toList(), max ? Range::max : Range::min);
      default -> throw new Unsuitable();
    };
  }

  private Node sum(Term.Sum sum) {
    List<Term.Addend> linear = sum.addends().stream().filter(Linearizer::isLinear).toList();
    if (linear.size() == sum.addends().size()) {
      return linear(sum);
    }
    Node total = compile(formulas.terms().sum(sum.constant(), linear));
    for (Term.Addend addend : sum.addends()) {
      if (!Linearizer.isLinear(addend)) {
        total = combine(total, compile(addend.term()), (a, b) -> a.plus(b.times(addend.factor())));
      }
    }
    return total;
  }

  private Node linear(Term term) {
    uses++;
    return linearTerms.computeIfAbsent(term, this::variable);
  }

  /** The term is its value at the empty cut plus a multiple of one sum's weight. */
  private Node variable(Term term) {
    LinearConstraint linear =
        linearizer
            .of(new Formula.Compare(Relation.AT_LEAST, term, TermFactory.ZERO))
            .filter(it -> WeightedSum.variesLessThan(it, GREATEST_VARIATION))
            .orElseThrow(Unsuitable::new);
    WeightedSum sum = new WeightedSum(linear, order.events());
    long start = linear.sumAt(new int[order.events().processCount()]) - linear.bound();
    hasNarrowSum |= linear.parts().size() <= 2;
    Range range = formulas.terms().rangeOf(term);
    formulas.meter().charge(sum.changes());
    int index = 0;
    while (index < sums.size() && !sums.get(index).hasWeightsOf(sum)) {
      index++;
    }
    if (index == EngineLimits.BLENDED_SUMS) {
      throw new Unsuitable();
    }
    if (index == sums.size()) {
      sums.add(sum);

      least.add(-(long) GREATEST_VARIATION);
      greatest.add((long) GREATEST_VARIATION);
    }
    int place = index;
    long unit = sum.unit();
    least.set(place, Math.max(least.getLong(place), Math.ceilDiv(range.least() - start, unit)));
    greatest.set(
        place, Math.min(greatest.getLong(place), Math.floorDiv(range.greatest() - start, unit)));
    return box ->
        new Range(start + unit * box.least()[place], start + unit * box.greatest()[place]);
  }

  private Node fold(List<?> parts, BinaryOperator<Range> operator) {
    return parts.stream()
        .map(this::compile)
        .reduce((a, b) -> combine(a, b, operator))
        .orElseThrow();
  }

  private static Node constant(long value) {
    Range range = new Range(value, value);
    return _ -> range;
  }

  private static Node combine(Node left, Node right, BinaryOperator<Range> operator) {
    return box -> operator.apply(left.over(box), right.over(box));
  }

  private static Node choice(Node condition, Node then, Node otherwise) {
    return box -> {
      Range truth = condition.over(box);
      return truth.equals(EITHER)
          ? then.over(box).join(otherwise.over(box))
          : (truth.least() == 1 ? then : otherwise).over(box);
    };
  }
}
