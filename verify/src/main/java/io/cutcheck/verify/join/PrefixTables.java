package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.Name;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Makes the table that has, at each state, a fold over its process's states up to that one. */
final class PrefixTables {
  private final BlockContext context;
  private final Fold fold;
  private final Name.States name;
  private final Evaluator test;
  private final Evaluator value;
  private final RowBatch batch;

  /** The test and the value read only the name's state. */
  PrefixTables(
      BlockContext context, Fold fold, Name.States name, JoinFormula test, JoinFormula value) {
    var compiler = new EvaluatorCompiler(context, _ -> null);
    this.context = context;
    this.fold = fold;
    this.name = name;
    this.test = compiler.compile(test);
    this.value = compiler.compile(value);
    this.batch = context.newBatch();
  }

  StepTable build() {
    return context.columns.derived(this::ofProcess, context.meter);
  }

  private long[] ofProcess(int process) {
    long[] totals = new long[context.run.length(process) + 1];
    if (IntStream.of(name.processes()).noneMatch(it -> it == process)) {
      return totals;
    }
    boolean isEmpty = true;
    long total = 0;
    int state = name.tense() == Name.Tense.EVENT ? 1 : 0;
    while (state < totals.length) {
      evaluate(process, state, Math.min(batch.capacity, totals.length - state));
      for (int row = 0; row < batch.size; row++) {
        if (test.low[row] != 0) {
          total = isEmpty ? value.low[row] : Totals.fold(fold, total, value.low[row]);
          isEmpty = false;
        }
        totals[state++] = total;
      }
    }
    return totals;
  }

  private void evaluate(int process, int first, int count) {
    batch.size = count;
    Arrays.fill(batch.members(name.number()), process);
    Arrays.setAll(batch.from(name.number()), row -> first + row);
    Arrays.setAll(batch.to(name.number()), row -> first + row);
    test.evaluate(batch);
    value.evaluate(batch);
    if (!test.isExact(count) || !value.isExact(count)) {
      throw new ArithmeticException("a value of one state overflows");
    }
  }
}
