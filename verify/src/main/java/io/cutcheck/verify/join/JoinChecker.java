package io.cutcheck.verify.join;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.BlockExpander;
import io.cutcheck.verify.formula.FormulaBuilder;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.order.CutBox;
import io.cutcheck.verify.order.CutOrder;
import io.cutcheck.verify.order.EventPrecedence;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Settles claims about any predicate of the language that fits one run. Given steps enough, every
 * answer is exact, whatever the plan. Each method may throw {@link
 * io.cutcheck.query.meter.OutOfSteps}, {@link io.cutcheck.verify.limits.CheckerLimitReached} or, on
 * overflow, {@link ArithmeticException}. Safe to share between threads.
 */
public record JoinChecker(RunColumns columns, RunClocks clocks, BlockContext.Sizes sizes) {
  public JoinChecker(Run run) {
    this(new RunColumns(run), new RunClocks(run), BlockContext.Sizes.USUAL);
  }

  /**
   * A cut of the box at which the predicate is true, or nothing if there is none. The box's ends
   * must be consistent cuts.
   *
   * @throws InvalidStep if the plan's groups are malformed
   */
  public Optional<int[]> trueCut(
      CheckedPredicate predicate, CutBox box, JoinPlan plan, Meter meter) {
    return search(predicate, box, Optional.empty(), plan, meter);
  }

  /** The same, among the cuts of a schedule that is known to be one of this run. */
  public Optional<int[]> trueCutOn(CheckedPredicate predicate, Schedule schedule, Meter meter) {
    Run run = clocks.run();
    meter.charge(run.events());
    Optional<ChainLabels> positions = Optional.of(ChainLabels.ofSchedule(run, schedule));
    return search(predicate, CutBox.whole(run), positions, JoinPlan.AS_WRITTEN, meter);
  }

  private Optional<int[]> search(
      CheckedPredicate predicate,
      CutBox box,
      Optional<ChainLabels> schedule,
      JoinPlan plan,
      Meter meter) {
    requireWellFormed(plan.groups());
    var events =
        new EventPrecedence(
            clocks,
            predicate.skew(),
            plan.groups().isEmpty() ? clocks.clusters() : plan.groups(),
            meter);
    var order = new CutOrder(events, schedule, meter);
    var formulas = new FormulaBuilder(clocks.run(), columns, meter);
    for (Block block : new BlockExpander(meter).of(formulas.of(predicate.expr()))) {
      var context = new BlockContext(columns, events, order, sizes, formulas::newNumber, meter);
      context.box = box;
      context.box = BoxRestriction.of(context, block).orElse(null);
      Optional<int[]> cut =
          context.box == null ? Optional.empty() : OuterNest.trueCut(context, plan, block);
      if (cut.isPresent()) {
        return cut;
      }
    }
    return Optional.empty();
  }

  private void requireWellFormed(List<int[]> groups) {
    BitSet seen = new BitSet();
    for (int[] group : groups) {
      for (int member = 0; member < group.length; member++) {
        int process = group[member];
        if (process <= (member == 0 ? -1 : group[member - 1])
            || process >= clocks.run().processes()
            || seen.get(process)) {
          throw new InvalidStep(
              "the plan's groups are not disjoint, ascending sets of the run's processes");
        }
        seen.set(process);
      }
    }
  }
}
