package io.cutcheck.verify.join;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.BlockExpander;
import io.cutcheck.verify.formula.FormulaBuilder;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.Projection;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Settles claims about any predicate of the language that fits one run. Given steps enough, every
 * answer is exact, whatever the plan. Each method may throw {@link
 * io.cutcheck.query.meter.OutOfSteps}, {@link io.cutcheck.verify.limits.CheckerLimitReached} or, on
 * overflow, {@link ArithmeticException}. Safe to share between threads.
 */
public record JoinChecker(RunColumns columns, RunClocks clocks, BlockContext.Sizes sizes) {
  public JoinChecker(Run run) {
    this(new RunColumns(run), new RunClocks(run), BlockContext.Sizes.of(run));
  }

  /**
   * A cut of the box at which the predicate is true, or nothing if there is none.
   *
   * @throws InvalidStep if the plan's groups are malformed
   */
  public Optional<int[]> trueCut(Expr predicate, CutInterval box, JoinPlan plan, Meter meter) {
    var order = new Precedence(box.order(), plan.groups(), meter);
    return search(predicate, box, order, order, plan, meter);
  }

  /**
   * Lists what a generator yields at the cuts of a box. It may read no name from outside, and have
   * no generator inside. A row may come more than once.
   */
  public void list(
      Expr.Aggregate generator, CutInterval box, Meter meter, Consumer<YieldedRow> action) {
    list(
        formulas ->
            formulas.project(generator.clauses(), ((Tabular.Row) generator.body()).columns()),
        false,
        box,
        meter,
        action);
  }

  /**
   * The same for the {@linkplain FormulaBuilder#projectNames bindings} of a {@code for}. Its
   * messages are bound once and for all, so a cut need not have them. It may leave out cases that
   * some schedule avoids.
   */
  public void listBindings(
      List<Expr.Clause> clauses, CutInterval box, Meter meter, Consumer<YieldedRow> action) {
    list(formulas -> formulas.projectNames(clauses), true, box, meter, action);
  }

  /** The bindings that the clauses have at the full cut, with the same values. */
  public void listAtTheEnd(
      List<Expr.Clause> clauses, HappenedBefore order, Meter meter, Consumer<YieldedRow> action) {
    int[] full = CutInterval.whole(order).upper();
    list(
        formulas -> formulas.projectNames(clauses),
        false,
        new CutInterval(order, full, full),
        meter,
        action);
  }

  private void list(
      Function<FormulaBuilder, Projection> source,
      boolean fixesMessages,
      CutInterval box,
      Meter meter,
      Consumer<YieldedRow> action) {
    var order = new Precedence(box.order(), List.of(), meter);
    var formulas = new FormulaBuilder(columns, meter);
    Projection projection = source.apply(formulas);
    for (Block block :
        new BlockExpander(formulas::newNumber, meter).of(JoinFormula.any(projection.members()))) {
      var context = new BlockContext(columns, order, order, sizes, formulas::newNumber, meter);
      context.box = box;
      context.fixedMessages = fixesMessages ? projection.members().names() : List.of();
      OuterNest.list(context, block, projection, action);
    }
  }

  /**
   * The value at a consistent cut of an expression that reads no name from outside, and has no
   * generator.
   */
  public long valueAt(Expr expr, ClockSkew skew, int[] cut, Meter meter) {
    long[] value = new long[1];
    list(
        formulas -> formulas.project(List.of(), List.of(expr)),
        false,
        only(cut, skew, meter).orElseThrow(),
        meter,
        row -> value[0] = row.values[0]);
    return value[0];
  }

  /** The box of just this cut, if it is consistent. */
  public Optional<CutInterval> only(int[] cut, ClockSkew skew, Meter meter) {
    CutInterval all = allCuts(skew);
    // These have one more entry, for the ticks of a bound on skew.
    int[] lower = all.lower().clone();
    int[] upper = all.upper().clone();
    System.arraycopy(cut, 0, lower, 0, cut.length);
    System.arraycopy(cut, 0, upper, 0, cut.length);
    return Arrays.equals(upper, all.upper())
        ? Optional.of(new CutInterval(all.order(), upper, upper))
        : all.between(lower, upper, meter);
  }

  /** All consistent cuts under a bound on skew, which the run must allow. */
  public CutInterval allCuts(ClockSkew skew) {
    return CutInterval.whole(clocks.order(skew));
  }

  /** A cut of a faultless schedule at which the predicate is true, or nothing if there is none. */
  public Optional<int[]> trueCutOn(Expr predicate, ClockSkew skew, Schedule schedule, Meter meter) {
    HappenedBefore order = clocks.order(skew);
    meter.charge(order.run().events());
    CutInterval cuts = CutInterval.whole(order.along(schedule));
    var ofEvents = new Precedence(order, List.of(), meter);
    var ofCuts = new Precedence(cuts.order(), List.of(), meter);
    return search(predicate, cuts, ofEvents, ofCuts, JoinPlan.AS_WRITTEN, meter);
  }

  private Optional<int[]> search(
      Expr predicate,
      CutInterval box,
      Precedence events,
      Precedence cuts,
      JoinPlan plan,
      Meter meter) {
    var formulas = new FormulaBuilder(columns, meter);
    Function<Block, Optional<int[]>> join =
        block -> {
          var context = new BlockContext(columns, events, cuts, sizes, formulas::newNumber, meter);
          context.box = box;
          context.box = BoxRestriction.of(context, block).orElse(null);
          return context.box == null
              ? Optional.empty()
              : OuterNest.trueCut(
                  context, plan, CountersAtSends.in(new PrefixFolds(context).in(block)));
        };
    var expander = new BlockExpander(formulas::newNumber, meter);
    for (Block block : expander.of(formulas.of(predicate))) {
      boolean lacksTuples =
          Stream.concat(
                  block.conjuncts().stream().flatMap(it -> countedTuples(it).stream()),
                  Stream.concat(
                      firstPair(block, plan).stream(), withoutLooseHistory(block).stream()))
              .anyMatch(
                  tuples -> expander.of(tuples).stream().map(join).allMatch(Optional::isEmpty));
      Optional<int[]> cut = lacksTuples ? Optional.empty() : join.apply(block);
      if (cut.isPresent()) {
        return Optional.of(Arrays.copyOf(cut.get(), box.run().processes()));
      }
    }
    return Optional.empty();
  }

  /**
   * Of three or more past states, one that no value links to the others would only multiply their
   * open cases.
   */
  private static Optional<Block> withoutLooseHistory(Block block) {
    List<Name> past =
        Lists.filter(block.names(), it -> it instanceof Name.States s && !s.isCurrent());
    return past.stream()
        .filter(
            name -> past.size() > 2 && Lists.none(block.conjuncts(), it -> linksByValue(it, name)))
        .findFirst()
        .map(
            name ->
                new Block(
                    Lists.filter(block.names(), it -> !it.equals(name)),
                    Lists.filter(block.conjuncts(), it -> !it.names().contains(name))));
  }

  private static boolean linksByValue(JoinFormula conjunct, Name name) {
    return conjunct instanceof JoinFormula.Operation it
        && it.operator() == JoinFormula.Operator.EQUAL
        && it.names().size() > 1
        && it.names().contains(name)
        && !Lists.all(it.operands(), JoinFormula.Position.class::isInstance);
  }

  /** Of three or more processes, the first two, if an equality links them. They may never meet. */
  private static Optional<Block> firstPair(Block block, JoinPlan plan) {
    List<Name> order = BindingOrder.of(block, plan);
    if (order.size() < 3 || !Lists.all(order, it -> it instanceof Name.States s && s.isCurrent())) {
      return Optional.empty();
    }
    List<Name> pair = order.subList(0, 2);
    List<JoinFormula> own =
        Lists.filter(block.conjuncts(), it -> pair.containsAll(it.names()) && !it.hasAggregate());
    return Optional.of(new Block(pair, own))
        .filter(
            _ ->
                Lists.any(
                    own,
                    it ->
                        it instanceof Operation link
                            && link.operator() == Operator.EQUAL
                            && link.names().size() == 2));
  }

  /** The tuples of which the conjunct needs some, by their count. One is far easier to look for. */
  private static Optional<Block> countedTuples(JoinFormula conjunct) {
    return conjunct instanceof Operation(Operator operator, List<JoinFormula> sides)
            && (operator == Operator.LESS || operator == Operator.AT_MOST)
            && sides.getFirst() instanceof Constant(long bound)
            && bound > 0
            && sides.getLast() instanceof Aggregate count
            && count.members().names().size() > 1
            && count.names().isEmpty()
        ? Optional.of(count.members())
        : Optional.empty();
  }
}
