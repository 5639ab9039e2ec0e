package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Refutes an equation in a few variables by trying all combinations of the values that they ever
 * have, anywhere. Intervals can't tell that a product is never a prime, and halving would have to
 * visit every pair of states.
 */
final class ValueCombinations {

  private ValueCombinations() {}

  /** False also if the conjunct is of another kind, or its variables have too many values. */
  static boolean refute(BlockContext context, JoinFormula conjunct) {
    if (!isEquationOfVariables(conjunct)) {
      return false;
    }
    List<JoinFormula> reads =
        conjunct.flattened().filter(Read.class::isInstance).distinct().toList();
    List<long[]> values = new ArrayList<>();
    int combinations = 1;
    for (JoinFormula read : reads) {
      values.add(
          valuesOf(((Read) read).table(), CheckerLimits.MOST_COMBINATIONS / combinations, context));
      combinations *= values.getLast().length;
      if (combinations > CheckerLimits.MOST_COMBINATIONS) {
        return false;
      }
    }
    // A combination is a key whose digits say which value each read has.
    Name key = new Name.Keys(context.newSlot(), null, null);
    JoinFormula tried =
        conjunct.rewritten(
            it -> it instanceof Read ? new Attribute(key, digit(values, reads.indexOf(it))) : it);
    Evaluator outcome = new EvaluatorCompiler(context, _ -> null).compile(tried);
    RowBatch batch = context.newBatch();
    for (int first = 0; first < combinations; first += batch.capacity) {
      int start = first;
      batch.size = Math.min(batch.capacity, combinations - first);
      Arrays.setAll(batch.members(key.number()), row -> start + row);
      outcome.evaluate(batch);
      if (Arrays.stream(outcome.high, 0, batch.size).anyMatch(possibly -> possibly != 0)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isEquationOfVariables(JoinFormula conjunct) {
    return conjunct instanceof Operation(Operator operator, List<JoinFormula> sides)
        && operator == Operator.EQUAL
        && sides.stream().anyMatch(it -> it instanceof Operation && it.names().size() > 1)
        && conjunct
            .flattened()
            .allMatch(
                it ->
                    it instanceof Operation
                        || it instanceof Constant
                        || it instanceof Read read && !read.isEntry());
  }

  /** It stops once there are more than so many. */
  static long[] valuesOf(StepTable table, int most, BlockContext context) {
    var values = new LongOpenHashSet();
    int step = 0;
    for (; step < table.steps() && values.size() <= most; step++) {
      values.add(table.values[step]);
    }
    context.charge(2L * step);
    return values.toLongArray();
  }

  private static IntToLongFunction digit(List<long[]> values, int place) {
    int unit =
        values.subList(0, place).stream().mapToInt(it -> it.length).reduce(1, (a, b) -> a * b);
    long[] own = values.get(place);
    return combination -> own[combination / unit % own.length];
  }
}
