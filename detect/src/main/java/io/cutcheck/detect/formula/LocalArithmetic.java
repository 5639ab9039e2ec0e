package io.cutcheck.detect.formula;

import io.cutcheck.query.meter.Meter;
import java.util.HashMap;
import java.util.Map;

/**
 * Arithmetic on terms about at most one process. Results are remembered, so that the same local
 * condition is one object wherever it occurs, and is worked out once and not for every pair.
 */
final class LocalArithmetic {
  /** The {@link #processOf} a constant. */
  static final int NONE = -1;

  /** The {@link #processOf} all that is not about a single process. */
  static final int SEVERAL = -2;

  /** The most steps that a result is worked out from, if it may be forgotten. */
  private static final int SMALL = 16;

  /** A function that is tested for more values than this gets an index. */
  private static final int FEW_VALUES = 8;

  private record Key(Operation operation, StepFunction left, StepFunction right, long constant) {
    // Written out because the generated ones are slow until the compiler has warmed up.
    @Override
    public int hashCode() {
      int operands = left.hashCode() * 31 + (right == null ? 0 : right.hashCode());
      return (operands * 31 + Long.hashCode(constant)) * 31 + operation.ordinal();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && operation == key.operation
          && left == key.left
          && right == key.right
          && constant == key.constant;
    }
  }

  private final Map<Key, Term> results = new HashMap<>();
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Map<StepFunction, Integer> valuesAsked = new HashMap<>();
  private final Map<StepFunction, StepsByValue> indexes = new HashMap<>();
  private final MemoryLimit memory;

  private final Meter meter;
  private boolean forgetting;

  LocalArithmetic(MemoryLimit memory, Meter meter) {
    this.meter = meter;
    this.memory = memory;
  }

  static int processOf(Term term) {
    return term instanceof StepFunction steps
        ? steps.process()
        : term instanceof Term.Constant ? NONE : SEVERAL;
  }

  static int processOf(Formula formula) {
    return formula instanceof Formula.Local local
        ? local.holds().process()
        : formula instanceof Formula.Truth ? NONE : SEVERAL;
  }

  /** The process of something made from parts about these two. */
  static int shared(int process, int other) {
    return process == NONE ? other : other == NONE || other == process ? process : SEVERAL;
  }

  static boolean canCombine(Term left, Term right) {
    return shared(processOf(left), processOf(right)) != SEVERAL;
  }

  Term apply(Operation operation, Term left, Term right) {
    if (!(left instanceof StepFunction steps)) {
      return right instanceof Term.Constant(long value)
          ? new Term.Constant(operation.applyAsLong(((Term.Constant) left).value(), value))
          : apply(operation.exchanged(), right, left);
    }
    if (forgetting
        && (steps.size() + (right instanceof StepFunction other ? other.size() : 0) <= SMALL
            || isThreshold(operation, steps, right))) {
      return TermFactory.of(combine(operation, steps, right));
    }
    if (operation == Operation.EQUAL
        && steps.size() > SMALL
        && !steps.neverFalls()
        && right instanceof Term.Constant(long value)
        && !results.containsKey(new Key(operation, steps, null, value))
        && valuesAsked.merge(steps, 1, Integer::sum) > FEW_VALUES) {
      return lookUp(steps, value);
    }
    Key key =
        right instanceof Term.Constant(long value)
            ? new Key(operation, steps, null, value)
            : new Key(operation, steps, (StepFunction) right, 0);
    Term result = results.get(key);
    if (result == null) {
      StepFunction combined = combine(operation, steps, right);
      memory.keep(24 + combined.size());
      result = TermFactory.of(combined);
      results.put(key, result);
    }
    return result;
  }

  private Term lookUp(StepFunction steps, long value) {
    StepsByValue index =
        indexes.computeIfAbsent(
            steps,
            _ -> {
              meter.charge((long) FEW_VALUES * steps.size());
              memory.keep(2L * steps.size());
              return new StepsByValue(steps);
            });
    StepFunction equal = index.equalTo(value, builder);
    meter.charge(SMALL + equal.size());
    if (equal.size() > 1) {
      memory.keep(24 + equal.size());
      results.put(new Key(Operation.EQUAL, steps, null, value), equal);
    }
    return TermFactory.of(equal);
  }

  private StepFunction combine(Operation operation, StepFunction left, Term right) {
    if (right instanceof StepFunction steps) {
      StepFunction few = left.size() < steps.size() ? left : steps;
      StepFunction many = few == left ? steps : left;
      if (many.size() / SMALL > few.size()
          && (operation == Operation.PRODUCT
              || operation == Operation.LEAST && many.range().least() >= 0)) {
        return skippingZeros(operation, few, many);
      }
      if (left.size() / SMALL > steps.size() && operation.isComparison() && left.neverFalls()) {
        return crossings(operation, left, steps);
      }
      meter.charge(left.size() + steps.size());
      return left.with(steps, operation, builder);
    }
    long value = ((Term.Constant) right).value();
    if (isThreshold(operation, left, right)) {
      meter.charge(Math.min(left.size(), SMALL));
      return left.comparedWith(value, operation, builder);
    }
    meter.charge(left.size());
    return left.with(value, operation, builder);
  }

  /** For a symmetric operation whose result is 0 wherever the short function is. */
  private StepFunction skippingZeros(Operation operation, StepFunction few, StepFunction many) {
    builder.start(few.process(), few.size() + many.size());
    long visited = 0;
    for (int step = 0; step < few.size(); step++) {
      long value = few.value(step);
      int other = many.stepAt(few.start(step));
      builder.set(few.start(step), operation.applyAsLong(value, many.value(other)));
      for (; value != 0 && many.end(other) < few.end(step); other++, visited++) {
        builder.set(many.end(other), operation.applyAsLong(value, many.value(other + 1)));
      }
    }
    meter.charge((long) SMALL * few.size() + visited);
    return builder.build();
  }

  /**
   * Compares a function that never falls with each value of a far shorter one, by binary search.
   */
  private StepFunction crossings(Operation comparison, StepFunction rising, StepFunction few) {
    meter.charge((long) SMALL * few.size());
    var result = new StepFunction.Builder().start(few.process(), 3 * few.size());
    for (int step = 0; step < few.size(); step++) {
      StepFunction holds = rising.comparedWith(few.value(step), comparison, builder);
      for (int state = few.start(step);
          state < few.end(step);
          state = holds.end(holds.stepAt(state))) {
        result.set(state, holds.valueAt(state));
      }
    }
    return result.build();
  }

  private static boolean isThreshold(Operation operation, StepFunction left, Term right) {
    return operation.isComparison() && left.neverFalls() && right instanceof Term.Constant;
  }

  void account(StepFunction steps) {
    if (!forgetting || steps.size() > SMALL) {
      memory.keep(12 + steps.size());
    }
  }

  void forgettingSmallResults(Runnable work) {
    boolean before = forgetting;
    forgetting = true;
    try {
      work.run();
    } finally {
      forgetting = before;
    }
  }
}
