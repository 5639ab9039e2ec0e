package io.cutcheck.verify.batch;

import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Time;
import io.cutcheck.verify.formula.KeyLookup;
import io.cutcheck.verify.formula.KeyTranslation;
import io.cutcheck.verify.formula.MessageField;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.run.FieldValues;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/** The evaluators that only look something up. */
final class SimpleEvaluators {
  private SimpleEvaluators() {}

  static Evaluator of(BlockContext context, Attribute attribute) {
    IntToLongFunction function =
        attribute.function() instanceof MessageField field ? field.values() : attribute.function();
    return new Evaluator(context) {
      @Override
      public void evaluate(RowBatch batch) {
        int[] members = batch.members(attribute.name().number());
        read(function, members, batch.size, low);
        System.arraycopy(low, 0, high, 0, batch.size);
        context.charge(batch.size);
      }
    };
  }

  /** The commonest functions have loops of their own, in which they are not virtual calls. */
  private static void read(IntToLongFunction function, int[] members, int count, long[] values) {
    if (function instanceof FieldValues field) {
      field.read(members, count, values);
    } else if (function instanceof KeyTranslation translation) {
      for (int row = 0; row < count; row++) {
        values[row] = translation.applyAsLong(members[row]);
      }
    } else {
      for (int row = 0; row < count; row++) {
        values[row] =
            function == JoinFormula.ITSELF ? members[row] : function.applyAsLong(members[row]);
      }
    }
  }

  static Evaluator of(BlockContext context, Position position) {
    StateLocator state = context.locator(position.state());
    return new Evaluator(context) {
      @Override
      public void evaluate(RowBatch batch) {
        state.locate(batch);
        int[] from = position.axis() == Axis.PROCESS ? state.processes : state.from;
        int[] to = position.axis() == Axis.PROCESS ? state.processes : state.to;
        boolean areSingle = Arrays.equals(from, 0, batch.size, to, 0, batch.size);
        if (areSingle) {
          copy(from, batch.size, low);
          System.arraycopy(low, 0, high, 0, batch.size);
          Arrays.fill(hints, 0, batch.size, SplitHint.NONE);
        }
        for (int row = 0; !areSingle && row < batch.size; row++) {
          int width = to[row] - from[row];
          long hint = width == 0 ? 0 : state.hint(row, to[row] - width / 2, width, false);
          set(row, from[row], to[row], hint);
        }
        context.charge(batch.size);
      }
    };
  }

  private static void copy(int[] numbers, int count, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = numbers[row];
    }
  }

  static Evaluator of(BlockContext context, Time time) {
    StateLocator state = context.locator(time.state());
    return new Evaluator(context) {
      @Override
      public void evaluate(RowBatch batch) {
        state.locate(batch);
        ChainLabels chain = time.order().chains()[time.chain()];
        for (int row = 0; row < batch.size; row++) {
          low[row] = chain.past().at(state.processes[row], state.from[row]);
          high[row] = chain.future().at(state.processes[row], state.to[row]);
        }
        context.charge(2L * batch.size);
      }
    };
  }

  /**
   * Whether a state of a history comes no later than the last one. Halving would walk down the
   * diagonal, so its hint is to part first the states that surely do from the others.
   */
  static Evaluator inHistory(BlockContext context, Name name, Evaluator state, Evaluator last) {
    Evaluator atMost = new OperationEvaluator(context, Operator.AT_MOST, state, last);
    int dimension = SplitHint.dimensionOf(name);
    return new Evaluator(context) {
      @Override
      public void evaluate(RowBatch batch) {
        atMost.evaluate(batch);
        for (int row = 0; row < batch.size; row++) {
          long parting =
              SplitHint.of(
                  SplitHint.Rank.OWN_POSITION,
                  SplitHint.HEAVIEST,
                  dimension,
                  (int) last.low[row] + 1);
          set(
              row,
              atMost.low[row],
              atMost.high[row],
              state.low[row] <= last.low[row] && last.low[row] >= 0 ? parting : atMost.hints[row]);
        }
      }
    };
  }

  static Evaluator of(BlockContext context, Apply apply, Evaluator operand) {
    LongUnaryOperator function = apply.function();
    return new Evaluator(context) {
      @Override
      public void evaluate(RowBatch batch) {
        operand.evaluate(batch);
        context.charge(batch.size);
        if (operand.isExact(batch.size)) {
          apply(function, operand.low, batch.size, low);
          System.arraycopy(low, 0, high, 0, batch.size);
          Arrays.fill(hints, 0, batch.size, SplitHint.NONE);
          return;
        }
        for (int row = 0; row < batch.size; row++) {
          if (operand.low[row] == operand.high[row]) {
            long result = function.applyAsLong(operand.low[row]);
            set(row, result, result, SplitHint.NONE);
          } else {
            set(row, apply.least(), apply.greatest(), operand.hints[row]);
          }
        }
      }
    };
  }

  private static void apply(LongUnaryOperator function, long[] values, int count, long[] results) {
    if (function instanceof ValueTest test) {
      test.apply(values, 0, count, results);
      return;
    }
    for (int row = 0; row < count; row++) {
      results[row] =
          function instanceof KeyLookup keys
              ? keys.applyAsLong(values[row])
              : function.applyAsLong(values[row]);
    }
  }
}
