package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.Name;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * An extreme over past states at a single cut. It depends on a case only through some values, such
 * as a term, so cases that have the same share one halving of those states.
 */
final class RememberedExtreme extends Evaluator {
  private static final int MOST_TUPLES = 1 << 18;

  private final Evaluator plain;
  private final Evaluator[] inputs;
  private final BucketIndex tuples;
  private final Int2LongOpenHashMap known = new Int2LongOpenHashMap();
  private final int[] numbers;
  private final int[] missed;
  private final RowBatch misses;

  private RememberedExtreme(BlockContext context, Evaluator plain, Evaluator[] inputs) {
    super(context);
    this.plain = plain;
    this.inputs = inputs;
    this.tuples = new BucketIndex(inputs.length, low.length);
    this.numbers = new int[low.length];
    this.missed = new int[low.length];
    this.misses = context.newBatch();
  }

  /** For any other aggregate, the plain evaluator. */
  static Evaluator around(Evaluator plain, Aggregate aggregate, EvaluatorCompiler compiler) {
    BlockContext context = compiler.context();
    List<JoinFormula> inputs = new ArrayList<>();
    boolean suits =
        (aggregate.fold() == Fold.MIN || aggregate.fold() == Fold.MAX)
            && Arrays.equals(context.box.lower(), context.box.upper())
            && Lists.any(
                aggregate.members().names(), it -> it instanceof Name.States s && !s.isCurrent())
            && Lists.all(aggregate.operands(), it -> addInputs(it, aggregate.names(), inputs));
    return suits && !inputs.isEmpty()
        ? new RememberedExtreme(
            context, plain, inputs.stream().map(compiler::compile).toArray(Evaluator[]::new))
        : plain;
  }

  /**
   * False if it reads an outer name in some other way than through a value of outer names alone.
   */
  private static boolean addInputs(JoinFormula formula, Set<Name> outer, List<JoinFormula> inputs) {
    if (Collections.disjoint(formula.names(), outer)) {
      return true;
    }
    if (outer.containsAll(formula.names()) && !formula.readsCut()) {
      return inputs.add(formula);
    }
    return formula instanceof Operation
        && Lists.all(formula.operands(), it -> addInputs(it, outer, inputs));
  }

  @Override
  public void evaluate(RowBatch batch) {
    for (Evaluator input : inputs) {
      input.evaluate(batch);
    }
    context.charge(4L * batch.size);
    tuples.find(inputs, batch.size, tuples.size() < MOST_TUPLES, numbers);
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      for (Evaluator input : inputs) {
        numbers[row] = input.low[row] == input.high[row] ? numbers[row] : BucketIndex.ABSENT;
      }
      if (known.containsKey(numbers[row])) {
        set(row, known.get(numbers[row]), known.get(numbers[row]), SplitHint.NONE);
      } else {
        missed[count++] = row;
      }
    }
    misses.gather(batch, missed, count);
    plain.evaluate(misses);
    for (int at = 0; at < count; at++) {
      set(missed[at], plain.low[at], plain.high[at], plain.hints[at]);
      if (numbers[missed[at]] != BucketIndex.ABSENT && plain.low[at] == plain.high[at]) {
        known.put(numbers[missed[at]], plain.low[at]);
      }
    }
  }
}
