package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.order.CutInterval;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Shrinks the box by the conjuncts that ask something of every process alone, as {@code ended}
 * does: each process lies between the first and the last of its states that may meet the condition.
 */
final class BoxRestriction {
  private final BlockContext context;
  private final Name.States name;
  private final Evaluator condition;
  private final int[] least;
  private final int[] greatest;
  private final int[] kept;

  private BoxRestriction(BlockContext context, Name.States name, JoinFormula condition) {
    this.context = context;
    this.name = name;
    this.condition = new EvaluatorCompiler(context, _ -> null).compile(condition);
    this.least = new int[context.run.processes()];
    this.greatest = new int[least.length];
    this.kept = new int[context.sizes.batch()];
    Arrays.fill(least, Integer.MAX_VALUE);
  }

  /** A box that has all of the context's cuts at which the block may be true, if there are any. */
  static Optional<CutInterval> of(BlockContext context, Block block) {
    int[] lower = context.box.lower().clone();
    int[] upper = context.box.upper().clone();
    for (JoinFormula conjunct : block.conjuncts()) {
      if (conjunct.negated() instanceof Aggregate(Fold fold, Block members, _)
          && fold == Fold.ANY
          && members.names().size() == 1
          && members.names().getFirst() instanceof Name.States name
          && name.isCurrent()
          && conjunct.names().isEmpty()
          && Lists.none(members.conjuncts(), JoinFormula::hasAggregate)) {
        JoinFormula condition = JoinFormula.junction(Operator.AND, members.conjuncts()).negated();
        new BoxRestriction(context, name, condition).restrict(lower, upper);
      }
    }
    if (IntStream.range(0, lower.length).anyMatch(process -> lower[process] > upper[process])) {
      return Optional.empty();
    }
    int[] full = context.box.upper();
    if (Arrays.equals(lower, 0, context.run.processes(), full, 0, context.run.processes())) {
      return Optional.of(new CutInterval(context.box.order(), full, full));
    }
    boolean isSame = Arrays.equals(lower, context.box.lower()) && Arrays.equals(upper, full);
    return isSame ? Optional.of(context.box) : context.box.between(lower, upper, context.meter);
  }

  private void restrict(int[] lower, int[] upper) {
    Sink halving = new Bisection(context, this::examine);
    Scans.members(context, name, Presence.assume(context, name, halving)).push(context.unit());
    for (int process : name.processes()) {
      lower[process] = Math.max(lower[process], least[process]);
      upper[process] = Math.min(upper[process], greatest[process]);
    }
  }

  private long[] examine(RowBatch batch) {
    condition.evaluate(batch);
    int[] processes = batch.members(name.number());
    int[] from = batch.from(name.number());
    int[] to = batch.to(name.number());
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      int process = processes[row];
      if (condition.high[row] == 0 || from[row] >= least[process] && to[row] <= greatest[process]) {
        continue;
      }
      if (condition.hints[row] == SplitHint.NONE) {
        least[process] = Math.min(least[process], from[row]);
        greatest[process] = Math.max(greatest[process], to[row]);
      } else {
        condition.hints[count] = condition.hints[row];
        kept[count++] = row;
      }
    }
    batch.keep(kept, count);
    return condition.hints;
  }
}
