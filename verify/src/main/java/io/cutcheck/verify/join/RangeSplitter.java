package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.ReadEvaluator;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts a name's ranges of states at each change of something that is read from them. */
final class RangeSplitter {
  private RangeSplitter() {}

  /** Where the read's key is not one value, the range stays whole. */
  static Sink at(Read read, EvaluatorCompiler compiler, Sink next) {
    int slot = read.state().name().number();
    int back = read.state().back();
    int[] states = read.table().states;
    int[] origins = read.table().origins;
    ReadEvaluator steps = compiler.read(read);
    var buffer = new RowBuffer(compiler.context(), slot, true, next);
    Sink splitting =
        buffer.filledBy(
            batch -> {
              int[] processes = batch.members(slot);
              int[] from = batch.from(slot);
              int[] to = batch.to(slot);
              for (int row = 0; row < batch.size; row++) {
                int start = from[row];
                int shift = back - origins[processes[row]];
                for (int step = steps.firstStep[row] + 1; step <= steps.lastStep[row]; step++) {
                  buffer.add(row, processes[row], start, states[step] + shift - 1);
                  start = states[step] + shift;
                }
                buffer.add(row, processes[row], start, to[row]);
              }
            });
    return batch -> {
      steps.evaluate(batch);
      boolean isSteady =
          Arrays.equals(steps.firstStep, 0, batch.size, steps.lastStep, 0, batch.size);
      (isSteady ? next : splitting).push(batch);
    };
  }

  /** All that the formula reads of ranges of states, each after what its key reads. */
  static List<Read> readsIn(JoinFormula formula, BlockContext context) {
    List<Read> reads = new ArrayList<>();
    formula.operands().forEach(operand -> reads.addAll(readsIn(operand, context)));
    if (formula instanceof Read read && read.state().name() instanceof Name.States) {
      reads.add(read);
    } else if (formula instanceof Position(StatePath state, Axis axis)
        && axis == Axis.STATE
        && state.name() instanceof Name.States) {
      StepTable numbers = context.columns.property(Expr.Property.SEQ, context.meter);
      reads.add(new Read(state, numbers, Constant.FALSE));
    }
    return reads;
  }
}
