package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.Projection;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate of several names whose only conjunct with outer ones is an inequality, in a box of
 * one cut. Each member has a <em>rank</em>, its side of that inequality. The members are listed
 * once, and folded up to each rank.
 */
final class RankedMembers extends Evaluator {
  private static final int STEPS_PER_ROW = 16;

  private final Evaluator bound;
  private final boolean isStrict;

  /** -1 if members must be above the bound, and complementing both makes that below. Else 0. */
  private final long flip;

  private final boolean isCount;
  private final long[] ranks;

  /** The fold over none of the ranks, over the first, and so on. */
  private final long[] folds;

  private RankedMembers(
      EvaluatorCompiler compiler,
      Aggregate aggregate,
      Operation test,
      int side,
      Long2LongMap byRank) {
    super(compiler.context());
    this.bound = compiler.compile(test.operands().get(1 - side));
    this.isStrict = test.operator() == Operator.LESS;
    this.flip = -side;
    this.isCount = aggregate.value().equals(JoinFormula.Constant.TRUE);
    this.ranks = byRank.keySet().toLongArray();
    Arrays.sort(ranks);
    this.folds = new long[ranks.length + 1];
    for (int at = 0; at < ranks.length; at++) {
      long own = byRank.get(ranks[at]);
      folds[at + 1] = at == 0 ? own : Totals.fold(aggregate.fold(), folds[at], own);
    }
  }

  /** Nothing for any other aggregate, nor if its members can't be listed. */
  static Optional<Evaluator> of(EvaluatorCompiler compiler, Aggregate aggregate) {
    BlockContext context = compiler.context();
    List<Name> names = aggregate.members().names();
    List<JoinFormula> inner = new ArrayList<>(aggregate.members().conjuncts());
    List<JoinFormula> outer = Lists.filter(inner, it -> !names.containsAll(it.names()));
    inner.removeAll(outer);
    if (names.size() < 2
        || !context.hasOneCut()
        || !names.containsAll(aggregate.value().names())
        || outer.size() != 1
        || !(outer.getFirst() instanceof Operation test)
        || test.operator() != Operator.LESS && test.operator() != Operator.AT_MOST) {
      return Optional.empty();
    }
    int side = names.containsAll(test.operands().getFirst().names()) ? 0 : 1;
    JoinFormula rank = test.operands().get(side);
    if (!names.containsAll(rank.names())
        || !Collections.disjoint(names, test.operands().get(1 - side).names())) {
      return Optional.empty();
    }
    try {
      Long2LongMap byRank = list(context, aggregate, new Block(names, inner), rank, -side);
      return Optional.of(new RankedMembers(compiler, aggregate, test, side, byRank));
    } catch (CheckerLimitReached | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** Asking for the number of each earlier state makes it a row of its own. */
  private static Long2LongMap list(
      BlockContext context, Aggregate aggregate, Block members, JoinFormula rank, long flip) {
    List<JoinFormula> values = new ArrayList<>(List.of(rank, aggregate.value()));
    for (Name name : members.names()) {
      if (name instanceof Name.States) {
        values.add(new JoinFormula.Position(StatePath.of(name), JoinFormula.Axis.STATE));
      }
    }
    Fold fold = aggregate.fold();
    var byRank = new Long2LongOpenHashMap();
    long[] room = {CheckerLimits.RANKED_MEMBERS};
    OuterNest.list(
        context.within(context.meter.remaining()),
        members,
        new Projection(members, values, Collections.nCopies(values.size(), false)),
        row -> {
          context.meter.charge(STEPS_PER_ROW);
          if (--room[0] < 0) {
            throw new CheckerLimitReached("an aggregate has too many members to rank");
          }
          byRank.mergeLong(row.values[0] ^ flip, row.values[1], (a, b) -> Totals.fold(fold, a, b));
        });
    return byRank;
  }

  @Override
  public void evaluate(RowBatch batch) {
    bound.evaluate(batch);
    context.charge((long) STEPS_PER_ROW * batch.size);
    for (int row = 0; row < batch.size; row++) {
      int one = ranksWithin(bound.low[row] ^ flip);
      int other = ranksWithin(bound.high[row] ^ flip);
      if (one == other || isCount) {
        set(row, folds[Math.min(one, other)], folds[Math.max(one, other)], bound.hints[row]);
      } else {
        set(row, Long.MIN_VALUE, Long.MAX_VALUE, bound.hints[row]);
      }
    }
  }

  private int ranksWithin(long most) {
    int found = Arrays.binarySearch(ranks, most);
    return found < 0 ? ~found : isStrict ? found : found + 1;
  }
}
