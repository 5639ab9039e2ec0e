package io.cutcheck.verify.join;

import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.CaseCuts;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RangeSlot;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.Projection;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Lists all that an outermost block yields. A case is halved until its conjuncts are surely true
 * and its values are single, unless a conjunct is surely false or it has no cut.
 */
final class YieldingNest extends LoopNest {
  private final CaseCuts cuts;
  private final ConjunctFilter filter;
  private final List<Evaluator> values;
  private final YieldedRow yielded;
  private final Consumer<YieldedRow> action;
  private final int[] kept;

  private YieldingNest(
      BlockContext context, Block block, Projection projection, Consumer<YieldedRow> action) {
    super(context, JoinPlan.AS_WRITTEN, block);
    this.cuts = new CaseCuts(context);
    this.filter = newFilter(conjuncts);
    this.values = projection.values().stream().map(compiler::compile).toList();
    this.yielded = new YieldedRow(projection.areText());
    this.action = action;
    this.kept = new int[context.sizes.batch()];
  }

  /** The block is one of those whose bindings are together the projection's. */
  static void list(
      BlockContext context, Block block, Projection projection, Consumer<YieldedRow> action) {
    var nest = new YieldingNest(context, block, projection, action);
    Set<Name> names =
        new LinkedHashSet<>(
            BindingOrder.withNamedProcesses(
                nest.block, BindingOrder.of(nest.block, JoinPlan.AS_WRITTEN)));
    projection.values().forEach(value -> names.addAll(value.names()));
    context.outerNames = List.copyOf(names);
    nest.pipeline(
            context.outerNames, JoinFormula.Constant.TRUE, new Bisection(context, nest::examine))
        .push(nest.start(context.unit()));
  }

  private long[] examine(RowBatch batch) {
    batch.ordered = true;
    for (RangeSlot range : batch.ranges) {
      if (range.kind() == RangeSlot.Kind.NAME && batch.ranges.length > 1) {
        cuts.narrow(batch, range.slot());
      }
    }
    cuts.load(batch);
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      kept[count] = row;
      count += cuts.mayHaveCut(row, false) ? 1 : 0;
    }
    batch.keep(kept, count);
    filter.accept(batch);
    values.forEach(value -> value.evaluate(batch));
    cuts.load(batch);
    count = 0;
    for (int row = 0; row < batch.size; row++) {
      long hint = filter.hints[row];
      boolean isDecided = batch.members(slot)[row] == 0;
      for (Evaluator value : values) {
        isDecided &= value.low[row] == value.high[row];
        hint =
            Math.max(hint, value.low[row] == value.high[row] ? SplitHint.NONE : value.hints[row]);
      }
      if (isDecided) {
        pass(batch, row);
      } else if (SplitHint.isOwnValue(hint) || cuts.mayHaveCut(row, true)) {
        if (hint == SplitHint.NONE) {
          throw new CheckerLimitReached("the checker's join can't tell a generator's values apart");
        }
        filter.hints[count] = hint;
        kept[count++] = row;
      }
    }
    batch.keep(kept, count);
    return filter.hints;
  }

  private void pass(RowBatch batch, int row) {
    for (int column = 0; column < values.size(); column++) {
      yielded.values[column] = values.get(column).low[row];
    }
    yielded.needed.clear();
    yielded.excluded.clear();
    for (RangeSlot range : batch.ranges) {
      int process = batch.members(range.slot())[row];
      int from = batch.from(range.slot())[row];
      int to = batch.to(range.slot())[row];
      if (from > context.box.lower()[process]) {
        yielded.needed.add(context.first[process] + from - 1);
      }
      if (range.kind() != RangeSlot.Kind.PAST && to < context.box.upper()[process]) {
        yielded.excluded.add(context.first[process] + to);
      }
    }
    action.accept(yielded);
  }

  @Override
  boolean isOutermost() {
    return true;
  }

  @Override
  boolean canSplit(Name name) {
    return name instanceof Name.States;
  }

  @Override
  void keyVaries(RowBatch batch, int row, long hint) {
    throw new ArithmeticException("a key overflows");
  }

  @Override
  Consumer<RowBatch> zonePruner(
      TableSpec spec,
      EvaluatorCompiler zones,
      BiFunction<JoinFormula, Summary.Rollup, Evaluator> rollups) {
    return _ -> {};
  }
}
