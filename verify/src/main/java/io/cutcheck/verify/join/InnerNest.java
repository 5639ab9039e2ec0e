package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds an aggregate's members for each case of a batch, and adds each to that case's total once.
 * It leaves the cases as they are: whether the cut has a member is one more conjunct, and only its
 * own names' ranges are divided.
 */
final class InnerNest extends LoopNest {
  private final Fold fold;
  private final JoinFormula value;
  private final Totals totals;
  private final List<Name> pastNames;

  /** The mask of the conjuncts that say that the cut has a member. */
  private final int presence;

  private final ConjunctFilter filter;

  /** Tests the others first, where a member counts only once. Otherwise null. */
  private final ConjunctFilter beforePresence;

  private final Evaluator values;
  private final RowBatch cases;
  private final int[] kept;
  private final Sink pipeline;

  InnerNest(
      BlockContext context, JoinPlan plan, Aggregate aggregate, Block members, Totals totals) {
    super(context, plan, withPresence(context, Presence.ofHistories(members, aggregate.value())));
    this.fold = aggregate.fold();
    this.value = aggregate.value();
    this.totals = totals;
    this.pastNames =
        Lists.filter(members.names(), it -> it instanceof Name.States s && !s.isCurrent());
    this.presence =
        Conjunct.mask(
            Lists.filter(
                conjuncts,
                it ->
                    it.formula() instanceof Reached || it.formula().negated() instanceof Reached));
    boolean takesFirst = fold == Fold.ANY && presence != 0 && !pastNames.isEmpty();
    this.beforePresence =
        takesFirst
            ? newFilter(
                Lists.filter(
                    conjuncts, it -> (it.bit() & presence) == 0 && !it.formula().hasAggregate()))
            : null;
    this.filter = newFilter(conjuncts);
    this.values = compiler.compile(value);
    this.cases = context.newBatch();
    this.kept = new int[cases.capacity];
    this.pipeline =
        pipeline(BindingOrder.of(block, plan), value, new Bisection(context, this::examine));
  }

  private static Block withPresence(BlockContext context, Block members) {
    List<JoinFormula> present =
        Lists.flatMap(
            Lists.filter(members.names(), name -> !isOneRow(context, members, name)),
            name -> Presence.of(name));
    return members.and(new Block(List.of(), present));
  }

  /**
   * Whether the name is for processes that are one row each. If only equalities with values that
   * change lead to them, they are a row for each stretch of states instead, and the cut has one.
   */
  private static boolean isOneRow(BlockContext context, Block members, Name name) {
    if (!(name instanceof Name.States states && states.isCurrent())) {
      return false;
    }
    Set<Name> alone = Set.of(name);
    Predicate<JoinFormula> readsMap =
        it -> it instanceof Read read && read.isEntry() && read.state().name().equals(name);
    Predicate<JoinFormula> changes =
        it -> it instanceof Read read && !read.table().isSteadyOn(states.processes());
    List<JoinFormula> keys =
        members.conjuncts().stream()
            .filter(it -> it instanceof Operation link && link.operator() == Operator.EQUAL)
            .filter(link -> link.names().size() > 1 && !link.hasAggregate())
            .flatMap(link -> link.operands().stream())
            .filter(side -> side.names().equals(alone))
            .toList();
    return keys.isEmpty()
        || !Lists.all(keys, key -> key.contains(changes))
        || Lists.any(members.conjuncts(), it -> it.contains(readsMap))
        || Arrays.equals(context.box.lower(), context.box.upper());
  }

  void addMembers(RowBatch batch) {
    cases.copy(batch);
    int[] owners = owners(cases);
    for (int row = 0; row < batch.size; row++) {
      owners[row] = row;
    }
    pipeline.push(start(cases));
  }

  /** By row, the case that it is a member for. */
  private int[] owners(RowBatch batch) {
    return batch.column(slot, 1);
  }

  /** If all states of a range would do, a cut has one of them exactly if it has the first. */
  private void keepFirstStates(RowBatch batch) {
    beforePresence.accept(batch);
    int[] open = batch.members(slot);
    for (Name name : pastNames) {
      int[] from = batch.from(name.number());
      int[] to = batch.to(name.number());
      for (int row = 0; row < batch.size; row++) {
        to[row] = (open[row] & ~presence) == 0 ? from[row] : to[row];
      }
    }
  }

  private long[] examine(RowBatch batch) {
    if (beforePresence != null) {
      keepFirstStates(batch);
    }
    filter.accept(batch);
    values.evaluate(batch);
    long[] hints = filter.hints;
    int[] open = batch.members(slot);
    int[] owners = owners(batch);
    if (fold == Fold.MIN || fold == Fold.MAX) {
      addWhatIsCertain(batch);
    }
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      long hint = Math.max(hints[row], values.hints[row]);
      if (totals.ignores(owners[row], values.low[row], values.high[row])) {
        continue;
      }
      if (isOwn(SplitHint.slot(hint))) {
        hints[count] = hint;
        kept[count++] = row;
      } else {
        long members = fold == Fold.SUM ? Totals.multiplicity(pastNames, batch, row) : 1;
        totals.add(owners[row], open[row] == 0, values.low[row], values.high[row], members, hint);
      }
    }
    context.charge(2L * batch.size);
    batch.keep(kept, count);
    return hints;
  }

  /**
   * An extreme is at least as far out as the weakest value of a sure range, before that is halved.
   */
  private void addWhatIsCertain(RowBatch batch) {
    int[] open = batch.members(slot);
    int[] owners = owners(batch);
    long[] weakest = fold == Fold.MAX ? values.low : values.high;
    for (int row = 0; row < batch.size; row++) {
      if (open[row] == 0) {
        totals.add(owners[row], true, weakest[row], weakest[row], 1, SplitHint.NONE);
      }
    }
  }

  private boolean isOwn(int number) {
    for (int i = 0; number >= 0 && i < pastNames.size(); i++) {
      if (pastNames.get(i).number() == number) {
        return true;
      }
    }
    return false;
  }

  @Override
  boolean isOutermost() {
    return false;
  }

  @Override
  boolean canSplit(Name name) {
    return name instanceof Name.States
        && block.names().contains(name)
        && !isOneRow(context, block, name);
  }

  @Override
  void keyVaries(RowBatch batch, int row, long hint) {
    totals.addUnknown(owners(batch)[row], hint);
  }

  /** Skips the zones that can't change a total, and adds at once those whose rows all count. */
  @Override
  Consumer<RowBatch> zonePruner(
      TableSpec spec,
      EvaluatorCompiler zones,
      BiFunction<JoinFormula, Summary.Rollup, Evaluator> rollups) {
    Access access = spec.access();
    JoinFormula inTable = access.inTable().apply(value);
    if (!spec.isLast()) {
      return _ -> {};
    }
    boolean hasRollup =
        access.proves()
            && access.restriction().equals(Constant.TRUE)
            && access.names().containsAll(inTable.names())
            && access.names().containsAll(pastNames)
            && !inTable.readsCut();
    Evaluator hull = zones.compile(inTable);
    Evaluator rollup =
        !hasRollup
            ? null
            : fold == Fold.ANY ? hull : rollups.apply(inTable, Summary.Rollup.valueOf(fold.name()));
    int[] rows = new int[kept.length];
    return batch -> pruneZones(batch, hull, rollup, rows);
  }

  private void pruneZones(RowBatch batch, Evaluator hull, Evaluator rollup, int[] rows) {
    // Without the order, a closer look could hardly tell which members the cut has.
    int tolerated = batch.ordered ? 0 : presence;
    int[] open = batch.members(slot);
    int[] owners = owners(batch);
    boolean isRolledUp = false;
    int count = 0;
    hull.evaluate(batch);
    for (int row = 0; row < batch.size; row++) {
      boolean isDone = totals.ignores(owners[row], hull.low[row], hull.high[row]);
      if (!isDone && rollup != null && (open[row] & ~tolerated) == 0) {
        if (!isRolledUp) {
          rollup.evaluate(batch);
          isRolledUp = true;
        }
        isDone = addZone(owners[row], open[row] == 0, !batch.ordered, hull, rollup, row);
      }
      rows[count] = row;
      count += isDone ? 0 : 1;
    }
    batch.keep(rows, count);
  }

  /**
   * Returns whether it has added the zone. It gives no hint, so an interval that is more than one
   * value will only do for a first look.
   */
  private boolean addZone(
      int owner, boolean sure, boolean isFirstLook, Evaluator hull, Evaluator rollup, int row) {
    Evaluator total = sure || fold == Fold.SUM ? rollup : hull;
    boolean hasOneSign = hull.low[row] >= 0 || hull.high[row] <= 0;
    boolean fits =
        isFirstLook ? sure || fold != Fold.SUM || hasOneSign : total.low[row] == total.high[row];
    if (fits) {
      totals.add(owner, sure, total.low[row], total.high[row], 1, SplitHint.NONE);
    }
    return fits;
  }
}
