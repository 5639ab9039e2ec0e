package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns formulas and terms into nodes. "All" and "any" become sums that count. The step functions
 * and messages in flight of one sum may become one input, so that a move changes it with one
 * addition.
 */
public final class FormulaCompiler {
  /** Makes the nodes for step functions and messages in flight, which are the <em>leaves</em>. */
  public interface Inputs {
    /** Whether this leaf of a sum is to be in one input with the others. Asked for each use. */
    boolean merges(Term leaf);

    /** Whether all uses of this leaf that are not merged are to have one node. */
    boolean shares(StepFunction leaf);

    /** The node of a single leaf, or of merged ones plus a constant. */
    int add(long constant, List<Addend> leaves);
  }

  private static final int STEPS_PER_PART = 20;

  /** Numbers up to this can be moved to the other side of a comparison. */
  private static final long MOST_MOVED = 1L << 61;

  private final ProgramNodes.Builder nodes;
  private final Inputs inputs;
  private final Map<Object, Integer> compiled = new IdentityHashMap<>();
  private final Long2IntOpenHashMap constants = new Long2IntOpenHashMap();
  private final Meter meter;

  /** The meter is polled, and not charged. */
  public FormulaCompiler(ProgramNodes.Builder nodes, Inputs inputs, Meter meter) {
    this.nodes = nodes;
    this.inputs = inputs;
    this.meter = meter;
  }

  /** A node for the term, the last so far, that no other term shares. */
  public int newSum(Term term) {
    Addends addends = new Addends();
    TermFactory.addends(term).forEach(addend -> addends.add(addend.factor(), addend.term()));
    return addends.plus(TermFactory.constantOf(term));
  }

  /** The node of a formula or a term. */
  int node(Object part) {
    meter.poll(STEPS_PER_PART);
    boolean shared =
        part instanceof StepFunction steps
            ? inputs.shares(steps)
            : !(part instanceof Formula.Local || part instanceof Term.Constant);
    int node = shared ? compiled.getOrDefault(part, -1) : -1;
    if (node < 0) {
      node = part instanceof Formula formula ? formula(formula) : term((Term) part);
      if (shared) {
        compiled.put(part, node);
      }
    }
    return node;
  }

  private int formula(Formula formula) {
    return switch (formula) {
      case Formula.Truth truth -> constant(truth.value() ? 1 : 0);
      case Formula.Local local -> node(local.holds());
      case Formula.Compare compare -> compare(withoutOffset(compare));
      case Formula.All all -> atLeast(all.parts().size(), all.parts());
      case Formula.Any any -> atLeast(1, any.parts());
    };
  }

  /** Makes {@code 7 - x > 0} into {@code 7 > x}, so that many such comparisons use one node. */
  private static Formula.Compare withoutOffset(Formula.Compare compare) {
    boolean onLeft = compare.right() instanceof Term.Constant;
    if ((onLeft ? compare.left() : compare.right()) instanceof Term.Sum(long offset, var addends)
        && (onLeft ? compare.right() : compare.left()) instanceof Term.Constant(long bound)
        && addends.size() == 1
        && Math.abs(addends.getFirst().factor()) == 1
        && Math.abs((double) offset) + Math.abs((double) bound) < MOST_MOVED) {
      Term bare = addends.getFirst().term();
      long sign = addends.getFirst().factor();
      Term number = new Term.Constant(sign * (bound - offset));
      return onLeft == sign > 0
          ? new Formula.Compare(compare.relation(), bare, number)
          : new Formula.Compare(compare.relation(), number, bare);
    }
    return compare;
  }

  private int compare(Formula.Compare compare) {
    int left = node(compare.left());
    int right = node(compare.right());
    return switch (compare.relation()) {
      case EQUAL -> nodes.add(NodeOperator.EQUAL, 0, left, right);
      case NOT_EQUAL -> nodes.add(NodeOperator.NOT_EQUAL, 0, left, right);
      case LESS -> nodes.add(NodeOperator.LESS, 0, left, right);
      case AT_MOST -> nodes.add(NodeOperator.AT_MOST, 0, left, right);
      case GREATER -> nodes.add(NodeOperator.LESS, 0, right, left);
      case AT_LEAST -> nodes.add(NodeOperator.AT_MOST, 0, right, left);
    };
  }

  private int atLeast(int wanted, List<Formula> parts) {
    Addends count = new Addends();
    for (Formula part : parts) {
      count.add(1, part instanceof Formula.Local local ? local.holds() : part);
    }
    return nodes.add(NodeOperator.AT_MOST, 0, constant(wanted), count.plus(0));
  }

  private int term(Term term) {
    return switch (term) {
      case Term.Constant constant -> constant(constant.value());
      case StepFunction _, InFlightSum _ -> inputs.add(0, List.of(new Addend(1, term)));
      case Term.Sum sum -> newSum(sum);
      case Term.Product product ->
          nodes.add(NodeOperator.PRODUCT, 0, node(product.left()), node(product.right()));
      case Term.Quotient quotient ->
          nodes.add(NodeOperator.QUOTIENT, quotient.divisor(), node(quotient.dividend()));
      case Term.Remainder remainder ->
          nodes.add(NodeOperator.REMAINDER, remainder.divisor(), node(remainder.dividend()));
      case Term.Choice choice ->
          choice(node(choice.condition()), node(choice.then()), node(choice.otherwise()));
      case Term.Extreme extreme -> extreme(extreme);
    };
  }

  private int extreme(Term.Extreme extreme) {
    if (extreme.options().isEmpty()) {
      return constant(0);
    }
    List<Formula> guards = extreme.options().stream().map(Term.Option::guard).toList();
    int best = tournament(extreme.greatest(), extreme.options());
    return guards.contains(Formula.TRUE) ? best : choice(atLeast(1, guards), best, constant(0));
  }

  /** A balanced tree, so that a change to one option costs a logarithm. */
  private int tournament(boolean greatest, List<Term.Option> options) {
    if (options.size() > 1) {
      int half = options.size() / 2;
      int left = tournament(greatest, options.subList(0, half));
      int right = tournament(greatest, options.subList(half, options.size()));
      return nodes.add(greatest ? NodeOperator.GREATEST : NodeOperator.LEAST, 0, left, right);
    }
    Term.Option option = options.getFirst();
    int value = node(option.value());
    return Formula.TRUE.equals(option.guard())
        ? value
        : choice(node(option.guard()), value, constant(greatest ? Long.MIN_VALUE : Long.MAX_VALUE));
  }

  private int choice(int condition, int then, int otherwise) {
    return nodes.add(NodeOperator.CHOICE, 0, condition, then, otherwise);
  }

  private int constant(long value) {
    return constants.computeIfAbsent(value, (long _) -> nodes.input(value, Range.of(value)));
  }

  /** A sum in the making. */
  private final class Addends {
    private final List<Addend> leaves = new ArrayList<>();
    private final IntArrayList others = new IntArrayList();
    private final LongArrayList factors = new LongArrayList();

    void add(long factor, Object part) {
      if ((part instanceof StepFunction || part instanceof InFlightSum)
          && inputs.merges((Term) part)) {
        leaves.add(new Addend(factor, (Term) part));
      } else {
        others.add(node(part));
        factors.add(factor);
      }
    }

    int plus(long constant) {
      if (others.isEmpty()) {
        return inputs.add(constant, leaves);
      }
      if (!leaves.isEmpty()) {
        others.add(inputs.add(0, leaves));
        factors.add(1);
      }
      return nodes.sum(constant, others, factors);
    }
  }
}
