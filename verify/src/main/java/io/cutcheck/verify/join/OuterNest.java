package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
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
import io.cutcheck.verify.formula.Projection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Finds the cases in which all conjuncts of an outermost block are true. Once all names are bound,
 * the order between processes is brought in. A case is then closed if a conjunct is surely false or
 * it has no cut. It is <em>decided</em> if all are surely true and each value that is asked for is
 * single. Otherwise it is halved.
 */
final class OuterNest extends LoopNest {

  private final CaseCuts cuts;
  private final ConjunctFilter filter;
  private final List<Evaluator> values;
  private final int[] kept;
  private Bisection halving;

  /** Ends the join, at a case that has a cut and in which all conjuncts are surely true. */
  private static final class Found extends RuntimeException {
    private final int[] leastStates;

    Found(int[] leastStates) {
      super(null, null, false, false);
      this.leastStates = leastStates;
    }
  }

  private OuterNest(BlockContext context, JoinPlan plan, Block block, List<JoinFormula> asked) {
    super(context, plan, block);
    Set<Name> names =
        new LinkedHashSet<>(
            BindingOrder.withNamedProcesses(this.block, BindingOrder.of(this.block, plan)));
    asked.forEach(value -> names.addAll(value.names()));
    context.outerNames = List.copyOf(names);
    this.values = Lists.map(asked, compiler::compile);
    this.cuts = new CaseCuts(context);
    this.filter = newFilter(conjuncts);
    this.kept = new int[context.sizes.batch()];
  }

  /** A cut of the context's box at which the block is true, or nothing if there is none. */
  static Optional<int[]> trueCut(BlockContext context, JoinPlan plan, Block block) {
    if (Lists.any(block.conjuncts(), it -> ValueCombinations.refute(context, it))
        || ValueDomain.refutes(context, plan, block)) {
      return Optional.empty();
    }
    var nest = new OuterNest(context, plan, block, List.of());
    try {
      nest.run(
          (_, row) -> {
            if (nest.cuts.mayHaveCut(row, true)) {
              throw new Found(nest.cuts.leastStates(row));
            }
          });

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

  /** Lists what a projection yields for one of the blocks whose bindings are together its own. */
  static void list(
      BlockContext context, Block block, Projection projection, Consumer<YieldedRow> action) {
    var nest = new OuterNest(context, JoinPlan.AS_WRITTEN, block, projection.values());
    var yielded = new YieldedRow(projection.areText());
    nest.run(
        (batch, row) -> {
          yielded.become(batch, row, nest.values, context);
          action.accept(yielded);
        });
  }

  /** A decided case may have no cut. */
  private void run(ObjIntConsumer<RowBatch> decided) {
    halving =
        new Bisection(context, batch -> examine(batch, decided))
            .cuttingAt(this::ownReads, compiler);
    try {
      pipeline(context.outerNames, Constant.TRUE, halving).push(start(context.unit()));
    } catch (TableJoin.NoMatches _) {
      // The cases that were still to come are closed too.
    }
  }

  /** Those of one name only, since cutting two would pair all their pieces. */
  private List<JoinFormula.Read> ownReads() {
    Name first =
        context.outerNames.stream().filter(Name.States.class::isInstance).findFirst().orElse(null);
    return JoinFormula.any(block)
        .flattened()
        .filter(
            it ->
                it instanceof JoinFormula.Read read
                    && read.state().name().equals(first)
                    && context.outerNames.containsAll(it.names())
                    && !it.hasAggregate())
        .map(JoinFormula.Read.class::cast)
        .distinct()
        .toList();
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

  /** The exact order is dear, so it waits while halving can still tell a name's values apart. */
  private long[] examine(RowBatch batch, ObjIntConsumer<RowBatch> decided) {
    if (!context.fixedMessages.isEmpty()) {
      cuts.keepThoseOnSchedule(batch);
    }
    narrow(batch);
    filter.accept(batch);
    values.forEach(value -> value.evaluate(batch));
    cuts.load(batch);
    int[] open = batch.members(slot);
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      long hint = filter.hints[row];
      boolean isDecided = open[row] == 0;
      for (int i = 0; i < values.size(); i++) {
        Evaluator value = values.get(i);
        if (value.low[row] != value.high[row]) {
          isDecided = false;
          hint = Math.max(hint, value.hints[row]);
        }
      }
      if (isDecided) {
        decided.accept(batch, row);
      } else if (SplitHint.isOwnValue(hint) || cuts.mayHaveCut(row, true)) {
        if (hint == SplitHint.NONE) {
          throw new ArithmeticException("a value varies, but nothing that it reads does");
        }
        filter.hints[count] = hint;
        kept[count++] = row;
      }
    }
    batch.keep(kept, count);
    return filter.hints;
  }

  private void narrow(RowBatch batch) {
    batch.ordered = true;
    int limits = 0;
    for (RangeSlot range : batch.ranges) {
      limits += range.kind() == RangeSlot.Kind.NAME ? 0 : 1;
    }
    // A whole range has nothing to tell the others, until they have narrowed it. So it comes last.
    boolean backwards = batch.ranges.length > 1 && isWhole(batch, batch.ranges[0].slot());
    for (int i = 0; i < batch.ranges.length && batch.ranges.length > 1; i++) {
      RangeSlot range = batch.ranges[backwards ? batch.ranges.length - 1 - i : i];
      if (range.kind() == RangeSlot.Kind.NAME) {
        cuts.narrow(batch, range.slot(), halving.halved(batch));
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

  /** Going by the first row. */
  private boolean isWhole(RowBatch batch, int range) {
    return batch.to(range)[0] - batch.from(range)[0] == context.box.width(batch.members(range)[0]);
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
