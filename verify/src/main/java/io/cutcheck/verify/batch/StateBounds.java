package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Time;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.order.Precedence;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the states that a term means lie in the order of events. For a bound name they are a range
 * on one process. For a zone of a table they may be on many, and then only their times are known.
 *
 * @param times for each of the order's chains, an evaluator of {@link JoinFormula.Time}
 */
record StateBounds(Evaluator process, Evaluator state, List<Evaluator> times) {
  static StateBounds of(StatePath term, Precedence order, EvaluatorCompiler compiler) {
    return new StateBounds(
        compiler.compile(new Position(term, Axis.PROCESS)),
        compiler.compile(new Position(term, Axis.STATE)),
        IntStream.range(0, order.chainCount())
            .mapToObj(chain -> compiler.compile(new Time(term, order, chain)))
            .toList());
  }

  /** Returns whether some row is on several processes, so that times will be needed. */
  boolean locate(RowBatch batch) {
    process.evaluate(batch);
    state.evaluate(batch);
    return !process.isExact(batch.size);
  }

  void date(RowBatch batch) {
    times.forEach(time -> time.evaluate(batch));
  }

  boolean isOnOneProcess(int row) {
    return process.low[row] == process.high[row];
  }

  int process(int row) {
    return (int) process.low[row];
  }

  int from(int row) {
    return (int) state.low[row];
  }

  int to(int row) {
    return (int) state.high[row];
  }
}
