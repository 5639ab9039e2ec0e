package io.cutcheck.verify.term;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Operation.Weighted;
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

  private final Map<GroundTerm, GroundTerm> negations = new IdentityHashMap<>(2);

  private boolean liftsFromSums = true;

  public TermBuilder(Meter meter) {
    super(meter, CheckerLimits.MAX_SIZE);
  }

  /** For a pass whose terms grow with the run. */
  public TermBuilder(Run run, Meter meter) {
    super(meter, CheckerLimits.scaled(CheckerLimits.MAX_SIZE, run));
  }

  /** From now on, compared sums stay whole. That is much smaller, and as good for bounds. */
  public void keepSumsWhole() {
    liftsFromSums = false;
  }

  public GroundTerm and(GroundTerm a, GroundTerm b) {
    if (a instanceof Constant || b instanceof Constant) {
      return a.max() == 0 || b.min() == 1 ? a : b;
    }
    if (StepFunctions.canCombine(a, b)) {
      return combine(Basic.MIN, a, b);
    }
    if (!(a instanceof Local || b instanceof Local)) {
      return extreme(false, List.of(a, b));
    }
    // A local goes straight to its place, since loops add their conjuncts one by one.
    Local local = (Local) (b instanceof Local ? b : a);
    List<GroundTerm> others = (local == b ? a : b).conjuncts();
    int place = 0;
    while (place < others.size() && process(others.get(place)) < local.process()) {
      place++;
    }
    boolean merges = place < others.size() && process(others.get(place)) == local.process();
    List<GroundTerm> all = new ArrayList<>(others.size() + 1);
    for (int at = 0; at <= others.size(); at++) {
      if (at == place) {
        all.add(merges ? combine(Basic.MIN, others.get(at++), local) : local);
      }
      if (at < others.size()) {
        all.add(others.get(at));
      }
    }
    return extreme(false, all);
  }

  public GroundTerm or(GroundTerm a, GroundTerm b) {
    return extreme(true, List.of(a, b));
  }

  public GroundTerm not(GroundTerm term) {
    return switch (term) {
      case Constant _, Local _ -> combine(new Weighted(-1, 1), term, Constant.ONE);
      case Threshold it -> new Threshold(it.term(), it.bound(), !it.reached());
      case Extreme it -> {
        GroundTerm negation = negations.get(it);
        if (negation == null) {
          negation = extreme(!it.greatest(), map(it.operands(), this::not));
          // An "and" or "or" of locals alone is quicker to negate again than to keep.
          if (!(it.operands().getLast() instanceof Local)) {
            negations.put(it, negation);
          }
        }
        yield negation;
      }
      default -> new Threshold(term, 1, false);
    };
  }

  public GroundTerm choice(GroundTerm condition, GroundTerm then, GroundTerm otherwise) {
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
      GroundTerm met = combine(Basic.MULTIPLY, condition, then);
      return Constant.ZERO.equals(otherwise)
          ? met
          : combine(new Weighted(1, 1), met, combine(Basic.MULTIPLY, not(condition), otherwise));
    }
    if (min == 0 && max == 1) {
      return or(and(condition, then), and(not(condition), otherwise));
    }
    made(3);
    return new Choice(condition, then, otherwise, min, max);
  }

  /** Both halves of an equality share one difference, so that work on it is done once. */
  public GroundTerm equal(GroundTerm a, GroundTerm b) {
    if (a.max() < b.min() || b.max() < a.min()) {
      return Constant.ZERO;
    }
    if (StepFunctions.canCombine(a, b)) {
      return combine(Basic.EQUAL, a, b);
    }
    try {
      GroundTerm difference = difference(a, b);
      return and(atLeast(difference, 0), not(atLeast(difference, 1)));
    } catch (ArithmeticException _) {
      return and(atLeast(a, b), atLeast(b, a));
    }
  }

  public GroundTerm difference(GroundTerm a, GroundTerm b) {
    return sum(0, List.of(new Part(1, a), new Part(-1, b)));
  }

  public GroundTerm atLeast(GroundTerm a, GroundTerm b) {
    if (a.min() >= b.max() || a.max() < b.min()) {
      return a.min() >= b.max() ? Constant.ONE : Constant.ZERO;
    }
    if (StepFunctions.canCombine(a, b)) {
      return combine(Basic.AT_LEAST, a, b);
    }
    try {
      if (a instanceof Constant || b instanceof Constant) {
        return b instanceof Constant ? atLeast(a, b.min()) : below(b, a.min() + 1);
      }
      return atLeast(difference(a, b), 0);
    } catch (ArithmeticException _) {
      // Two values can fit 64 bits while their difference does not.
      return binary(Basic.AT_LEAST, a, b);
    }
  }

  public GroundTerm atLeast(GroundTerm term, long bound) {
    if (term.min() >= bound || term.max() < bound) {
      return term.min() >= bound ? Constant.ONE : Constant.ZERO;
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

  private GroundTerm below(GroundTerm term, long bound) {
    if (term instanceof Local) {
      return term.min() >= bound
          ? Constant.ZERO
          : combine(Basic.AT_LEAST, new Constant(bound - 1), term);
    }
    return term instanceof Extreme && !term.isBoolean()
        ? lift(term, false, operand -> below(operand, bound))
        : not(atLeast(term, bound));
  }

  private GroundTerm sumAtLeast(Sum sum, long bound) {
    if (sum.parts().size() == 1) {
      Part part = sum.parts().getFirst();
      long needed = Math.subtractExact(bound, sum.constant());
      return part.factor() > 0
          ? atLeast(part.term(), Math.ceilDivExact(needed, part.factor()))
          : not(
              atLeast(part.term(), Math.incrementExact(Math.floorDivExact(needed, part.factor()))));
    }
    if (bound == sum.min() + 1 && isOfLocals(sum)) {
      return extreme(true, sum.parts().stream().map(this::isAboveLeast).toList());
    }
    if (liftsFromSums
        && Lists.all(
            sum.parts(),
            it -> it.factor() == 1 && it.term().isBoolean() && it.term() instanceof Extreme)
        && bound == Math.addExact(sum.constant(), sum.parts().size())) {
      return extreme(false, sum.operands());
    }
    int index = liftsFromSums ? partToLift(sum) : -1;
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

  /** Whether the part is above its least value. */
  private GroundTerm isAboveLeast(Part part) {
    return part.factor() > 0
        ? atLeast(part.term(), part.term().min() + 1)
        : not(atLeast(part.term(), part.term().max()));
  }

  /** Whether its parts are locals, and its bounds are theirs. */
  private static boolean isOfLocals(Sum sum) {
    long least = sum.constant();
    for (Part part : sum.parts()) {
      if (!(part.term() instanceof Local)) {
        return false;
      }
      least += part.min();
    }
    return least == sum.min();
  }

  /** Applies a test that rises, or falls, with its operand to each value that the term may take. */
  private GroundTerm lift(GroundTerm term, boolean rising, UnaryOperator<GroundTerm> test) {
    if (term instanceof Choice it) {
      return choice(it.condition(), test.apply(it.then()), test.apply(it.otherwise()));
    }
    return extreme(((Extreme) term).greatest() == rising, map(term.operands(), test));
  }

  private static List<GroundTerm> map(List<GroundTerm> operands, UnaryOperator<GroundTerm> change) {
    List<GroundTerm> changed = new ArrayList<>(operands.size());
    for (int at = 0; at < operands.size(); at++) {
      changed.add(change.apply(operands.get(at)));
    }

    return changed;
  }

  /**
   * The part to lift out of the sum; negative if there is none, or if too many sums would result.
   */
  private int partToLift(Sum sum) {
    int found = -1;
    int count = 0;
    long size = sum.parts().size();
    for (int index = 0; index < sum.parts().size(); index++) {
      GroundTerm term = sum.parts().get(index).term();
      if (term instanceof Extreme || term instanceof Choice) {
        found = index;
        size *= term.operands().size();
        if (++count > CheckerLimits.MAX_LIFTED_PARTS
            || size
                > (count == 1 ? CheckerLimits.MAX_LIFTED_SIZE : CheckerLimits.MAX_LIFTED_PRODUCT)) {
          return -1;
        }
      }
    }
    long most = count == 1 ? CheckerLimits.MAX_LIFTED_SIZE : CheckerLimits.MAX_LIFTED_NESTED;
    return found >= 0 && cases(sum, most) <= most ? found : -1;
  }

  /** How many values lifting would tell apart, at all depths. It stops counting above the limit. */
  private long cases(GroundTerm term, long limit) {
    if (!(term instanceof Sum || term instanceof Extreme || term instanceof Choice)) {
      return 1;
    }
    long cases = term instanceof Sum ? 1 : 0;
    List<GroundTerm> operands = term.operands();
    meter.charge(operands.size());
    for (int i = 0; i < operands.size() && cases <= limit; i++) {
      long own = cases(operands.get(i), limit);
      cases = term instanceof Sum ? cases * own : cases + own;
    }
    return Math.min(cases, limit + 1);
  }
}
