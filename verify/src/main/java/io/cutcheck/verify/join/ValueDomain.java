package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A weaker form of a block whose one name only gives a value to its aggregates, as in "the sum over
 * those that are in the same window as p". A new name stands for each value that the variable ever
 * has. So the aggregates are bounded once for each value, and not for each process too.
 *
 * @param block true at each cut at which the given one is
 * @param size how many values its name numbers
 */
record ValueDomain(Block block, int size) {
  /** It is worth trying if a value comes so often, on average. */
  private static final int MANY_REPEATS = 8;

  private static final long STEPS = 100_000;
  private static final long STEPS_AN_EVENT = 2;

  /**
   * Whether the block has such a form, and a short try shows it false throughout the context's box.
   */
  static boolean refutes(BlockContext context, JoinPlan plan, Block block) {
    ValueDomain weaker = of(block, context).orElse(null);
    if (weaker == null) {
      return false;
    }
    BlockContext trial =
        context.within(
            Math.min(context.meter.remaining() / 4, STEPS + STEPS_AN_EVENT * context.run.events()));
    trial.domainSizes = Map.of(weaker.block.names().getFirst(), weaker.size);
    try {
      return OuterNest.trueCut(trial, plan, weaker.block).isEmpty();
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return false;
    }
  }

  private static Optional<ValueDomain> of(Block block, BlockContext context) {
    if (block.names().size() != 1) {
      return Optional.empty();
    }
    Name name = block.names().getFirst();
    JoinFormula kept =
        JoinFormula.junction(
            JoinFormula.Operator.AND, Lists.filter(block.conjuncts(), JoinFormula::hasAggregate));
    Optional<JoinFormula> first =
        kept.flattened()
            .filter(it -> it instanceof Read own && own.state().name().equals(name))
            .findFirst();
    if (!(first.orElse(null) instanceof Read read && read.table().isVariable())
        || replaced(kept, read, JoinFormula.Constant.FALSE).names().contains(name)) {
      return Optional.empty();
    }
    int most = read.table().steps() / MANY_REPEATS;
    long[] values = ValueCombinations.valuesOf(read.table(), most, context);
    if (values.length > most) {
      return Optional.empty();
    }
    Name index = new Name.Keys(context.newSlot(), null, null);
    JoinFormula weaker = replaced(kept, read, new JoinFormula.Attribute(index, it -> values[it]));
    return Optional.of(
        new ValueDomain(
            new Block(List.of(index), weaker.parts(JoinFormula.Operator.AND)), values.length));
  }

  private static JoinFormula replaced(JoinFormula formula, Read read, JoinFormula value) {
    return formula.rewritten(
        it ->
            it instanceof Aggregate(JoinFormula.Fold fold, Block members, JoinFormula body)
                ? new Aggregate(
                    fold,
                    new Block(
                        members.names(),
                        Lists.map(members.conjuncts(), part -> replaced(part, read, value))),
                    replaced(body, read, value))
                : it.equals(read) ? value : it);
  }
}
