package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Span;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.clock.ChainLabels;
import io.cutcheck.verify.clock.EventPrecedence;
import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.clock.RunClocks;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.join.ExistentialBlock.DeclaredName;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import io.cutcheck.verify.witness.CutEvaluator;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Settles claims about any predicate of the language, for one run. Given steps enough, every answer
 * is exact. Each method may throw {@link io.cutcheck.query.meter.OutOfSteps}, {@link
 * io.cutcheck.verify.term.CheckerLimitReached} or, on overflow, {@link ArithmeticException}. Safe
 * to share between threads.
 */
public final class JoinChecker {
  private final Run run;
  private final RunClocks clocks;

  public JoinChecker(Run run) {
    this.run = run;
    this.clocks = new RunClocks(run);
  }

  /** The run's clocks, which the ground rules share. */
  public RunClocks clocks() {
    return clocks;
  }

  /** The ticks of a bound on skew, shared with this checker. */
  public Ticks ticks(BigDecimal skew) {
    return clocks.ticks(skew);
  }

  /**
   * A consistent cut at which the predicate is true, or nothing if there is none.
   *
   * @param order the domains of the names, in the order in which to bind them. It may be empty
   */
  public Optional<int[]> trueCut(CheckedPredicate predicate, List<Span> order, Meter meter) {
    return search(predicate, order, null, new int[run.processes()], run.fullCut(), meter);
  }

  /** The same, among the cuts from one consistent cut to another. */
  public Optional<int[]> trueCutIn(
      CheckedPredicate predicate, int[] lower, int[] upper, Meter meter) {
    return search(predicate, List.of(), null, lower, upper, meter);
  }

  /** The same, among the cuts of a schedule that is known to be one of this run, under the skew. */
  public Optional<int[]> trueCutOn(CheckedPredicate predicate, Schedule schedule, Meter meter) {
    meter.charge(run.events());
    ChainLabels positions = ChainLabels.ofSchedule(run, schedule);
    return search(predicate, List.of(), positions, new int[run.processes()], run.fullCut(), meter);
  }

  private Optional<int[]> search(
      CheckedPredicate predicate,
      List<Span> order,
      ChainLabels schedule,
      int[] lower,
      int[] upper,
      Meter meter) {
    CaseContext context = context(predicate, schedule, lower, upper, meter);
    OrderedBox whole = context.box;
    var compiler = new NodeCompiler(context);
    var expander = new BlockExpander(compiler, compiler.domains, order);
    Expr expr = predicate.expr();
    for (Expr disjunct : expr instanceof Expr.Or or ? or.operands() : List.of(expr)) {
      if (CutTrend.isStable(run, disjunct)) {
        var atEnd =
            new NodeCompiler(context(predicate, null, upper, upper, meter))
                .compile(disjunct, NameScope.EMPTY);
        atEnd.evaluate();
        if (atEnd.min != 0) {
          return Optional.of(upper);
        }
        continue;
      }
      for (ExistentialBlock block : expander.expand(disjunct, true, NameScope.EMPTY)) {
        context.box = whole.start();
        Optional<int[]> cut = new CounterexampleSearch(context, plan(context, block, order)).run();
        if (cut.isPresent()) {
          requireWitness(predicate, cut.get(), meter);
          return cut;
        }
      }
    }
    return Optional.empty();
  }

  /** No verdict is called false before the cut that shows it has been checked by itself. */
  private void requireWitness(CheckedPredicate predicate, int[] cut, Meter meter) {
    Optional<String> fault =
        new CutEvaluator(run, cut, predicate.skew(), meter).witnessFault(predicate.expr());
    if (fault.isPresent()) {
      throw new IllegalStateException("the checker disagrees with itself: " + fault.get());
    }
  }

  private static BindingPlan plan(CaseContext context, ExistentialBlock block, List<Span> order) {
    boolean suggested = block.declared().stream().allMatch(it -> order.contains(it.domain()));
    List<QuantifiedName> names =
        block.declared().stream()
            .sorted(Comparator.comparingInt(it -> suggested ? place(it, block, order) : 0))
            .map(DeclaredName::name)
            .toList();
    return new BindingPlan(context, names, block.compile(), true, suggested);
  }

  /** Of the two names of a pair, the first takes its domain's first mention, the other its last. */
  private static int place(DeclaredName name, ExistentialBlock block, List<Span> order) {
    boolean first =
        block.declared().stream()
                .filter(it -> it.domain().equals(name.domain()))
                .findFirst()
                .orElseThrow()
            == name;
    return first ? order.indexOf(name.domain()) : order.lastIndexOf(name.domain());
  }

  private CaseContext context(
      CheckedPredicate predicate, ChainLabels schedule, int[] lower, int[] upper, Meter meter) {
    var precedence = new EventPrecedence(clocks, predicate.skew(), meter);
    return new CaseContext(
        run, precedence, new OrderedBox(precedence, schedule, lower, upper, meter), meter);
  }
}
