package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Operation.Weighted;
import io.cutcheck.verify.term.Term.Binary;
import io.cutcheck.verify.term.Term.Choice;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Extreme;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Sum;
import io.cutcheck.verify.term.Term.Threshold;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Builds boolean terms. Negations are pushed in, and a comparison with a minimum, maximum or
 * conditional becomes "and" and "or" of simpler ones, unless there would be too many.
 */
public final class TermBuilder extends ArithmeticBuilder {
  private static final int MAX_LIFTED_PARTS = 3;
  private static final long MAX_LIFTED_SIZE = 1 << 20;

  private final Map<Term, Term> negations = new IdentityHashMap<>(2);

  public TermBuilder(Meter meter) {
    super(meter);
  }

  public Term and(Term a, Term b) {
    return extreme(false, List.of(a, b));
  }

  public Term or(Term a, Term b) {
    return extreme(true, List.of(a, b));
  }

  public Term not(Term term) {
    return switch (term) {
      case Constant _, Local _ -> combine(new Weighted(-1, 1), term, Term.ONE);
      case Threshold it -> new Threshold(it.term(), it.bound(), !it.reached());
      case Extreme it -> {
        if (!negations.containsKey(it)) {
          negations.put(
              it, extreme(!it.greatest(), it.operands().stream().map(this::not).toList()));
        }
        yield negations.get(it);
      }
      default -> new Threshold(term, 1, false);
    };
  }

  Term choice(Term condition, Term then, Term otherwise) {
    if (condition instanceof Constant) {
      return condition.min() != 0 ? then : otherwise;
    }
    long min = Math.min(then.min(), otherwise.min());
    long max = Math.max(then.max(), otherwise.max());
    if (min == max) {
      return then;
    }
    if (StepFunctions.canCombine(condition, then)
        && StepFunctions.canCombine(condition, otherwise)) {
      return combine(
          new Weighted(1, 1),
          combine(Basic.MULTIPLY, condition, then),
          combine(Basic.MULTIPLY, not(condition), otherwise));
    }
    if (min == 0 && max == 1) {
      return or(and(condition, then), and(not(condition), otherwise));
    }
    made(3);
    return new Choice(condition, then, otherwise, min, max);
  }

  Term equal(Term a, Term b) {
    Term atLeast = atLeast(a, b);
    return atLeast.max() == 0 ? atLeast : and(atLeast, atLeast(b, a));
  }

  Term atLeast(Term a, Term b) {
    if (a.min() >= b.max() || a.max() < b.min()) {
      return a.min() >= b.max() ? Term.ONE : Term.ZERO;
    }
    if (StepFunctions.canCombine(a, b)) {
      return combine(Basic.AT_LEAST, a, b);
    }
    try {
      return atLeast(sum(0, List.of(new Part(1, a), new Part(-1, b))), 0);
    } catch (ArithmeticException _) {
      // Two values can fit 64 bits while their difference does not.
      return binary(Basic.AT_LEAST, a, b);
    }
  }

  public Term atLeast(Term term, long bound) {
    if (term.min() >= bound || term.max() < bound) {
      return term.min() >= bound ? Term.ONE : Term.ZERO;
    }
    return switch (term) {
      case Local _ -> combine(Basic.AT_LEAST, term, new Constant(bound));
      case Threshold _ -> term;
      case Extreme _, Choice _ -> lift(term, true, operand -> atLeast(operand, bound));
      case Binary it when it.operation() == Basic.DIVIDE ->
          atLeast(it.left(), Math.multiplyExact(bound, it.right().min()));
      case Sum sum -> sumAtLeast(sum, bound);
      default -> new Threshold(term, bound, true);
    };
  }

  private Term sumAtLeast(Sum sum, long bound) {
    if (sum.parts().size() == 1) {
      Part part = sum.parts().getFirst();
      long needed = Math.subtractExact(bound, sum.constant());
      return part.factor() > 0
          ? atLeast(part.term(), Math.ceilDivExact(needed, part.factor()))
          : not(
              atLeast(part.term(), Math.incrementExact(Math.floorDivExact(needed, part.factor()))));
    }
    int index = partToLift(sum);
    if (index < 0) {
      return new Threshold(sum, bound, true);
    }
    Part lifted = sum.parts().get(index);
    return lift(
        lifted.term(),
        lifted.factor() > 0,
        operand -> {
          List<Part> parts = new ArrayList<>(sum.parts());
          parts.set(index, new Part(lifted.factor(), operand));
          return atLeast(sum(sum.constant(), parts), bound);
        });
  }

  /** Applies a test that rises, or falls, with its operand to each value that the term may take. */
  private Term lift(Term term, boolean rising, UnaryOperator<Term> test) {
    if (term instanceof Choice it) {
      return choice(it.condition(), test.apply(it.then()), test.apply(it.otherwise()));
    }
    return extreme(
        ((Extreme) term).greatest() == rising, term.operands().stream().map(test).toList());
  }

  private static int partToLift(Sum sum) {
    int found = -1;
    int count = 0;
    long size = sum.parts().size();
    for (int index = 0; index < sum.parts().size(); index++) {
      Term term = sum.parts().get(index).term();
      if (term instanceof Extreme || term instanceof Choice) {
        found = index;
        size *= term.operands().size();
        if (++count > MAX_LIFTED_PARTS || size > MAX_LIFTED_SIZE) {
          return -1;
        }
      }
    }
    return found;
  }
}
