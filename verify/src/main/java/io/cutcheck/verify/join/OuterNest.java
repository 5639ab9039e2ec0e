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
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.Name;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Looks for a cut and a binding at which all conjuncts of an outermost block are true. Once all
 * names are bound, the order between processes is brought in. A case is then closed if a conjunct
 * is surely false or it has no cut, and is halved otherwise.
 */
final class OuterNest extends LoopNest {
  private final CaseCuts cuts;
  private final ConjunctFilter filter;
  private final int[] kept;

  /** Ends the join, at a case that has a cut and in which all conjuncts are surely true. */
  private static final class Found extends RuntimeException {
    private final int[] leastStates;

    Found(int[] leastStates) {
      super(null, null, false, false);
      this.leastStates = leastStates;
    }
  }

  private OuterNest(BlockContext context, JoinPlan plan, Block block) {
    super(context, plan, block);
    this.cuts = new CaseCuts(context);
    this.filter = newFilter(conjuncts);
    this.kept = new int[context.sizes.batch()];
  }

  /** A cut of the context's box at which the block is true, or nothing if there is none. */
  static Optional<int[]> trueCut(BlockContext context, JoinPlan plan, Block block) {
    if (block.conjuncts().stream().anyMatch(it -> ValueCombinations.refute(context, it))) {
      return Optional.empty();
    }
    var nest = new OuterNest(context, plan, block);
    context.outerNames =
        BindingOrder.withNamedProcesses(nest.block, BindingOrder.of(nest.block, plan));
    try {
      nest.pipeline(context.outerNames, Constant.TRUE, new Bisection(context, nest::examine))
          .push(nest.start(context.unit()));
      return Optional.empty();
    } catch (Found found) {
      return Optional.of(
          context
              .box
              .between(found.leastStates, context.box.upper(), context.meter)
              .orElseThrow()
              .lower());
    }
  }

  @Override
  Sink byOrder(List<Conjunct> tests, Sink next) {
    return Sink.of(
        batch -> {
          if (batch.ranges.length > 1) {
            narrow(batch);
          }
        },
        filter(tests, next));
  }

  private long[] examine(RowBatch batch) {
    narrow(batch);
    filter.accept(batch);
    dropExactly(batch, filter.hints);
    return filter.hints;
  }

  private void narrow(RowBatch batch) {
    batch.ordered = true;
    int limits = 0;
    for (RangeSlot range : batch.ranges) {
      if (range.kind() != RangeSlot.Kind.NAME) {
        limits++;
      } else if (batch.ranges.length > 1) {
        cuts.narrow(batch, range.slot());
      }
    }
    if (limits > 1) {
      cuts.load(batch);
      int count = 0;
      for (int row = 0; row < batch.size; row++) {
        kept[count] = row;
        count += cuts.mayHaveCut(row, false) ? 1 : 0;
      }
      batch.keep(kept, count);
    }
  }

  /** The exact order is dear, so it waits while halving can still tell a name's values apart. */
  private void dropExactly(RowBatch batch, long[] hints) {
    cuts.load(batch);
    int[] open = batch.members(slot);
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      if (SplitHint.isOwnValue(hints[row]) || cuts.mayHaveCut(row, true)) {
        if (open[row] == 0) {
          throw new Found(cuts.leastStates(row));
        }
        if (hints[row] == SplitHint.NONE) {
          throw new ArithmeticException("a value varies, but nothing that it reads does");
        }
        hints[count] = hints[row];
        kept[count++] = row;
      }
    }
    batch.keep(kept, count);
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
