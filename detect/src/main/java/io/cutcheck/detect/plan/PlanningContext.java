package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What the rules work with for one question: the meter, the formula factories and the driver. */
public final class PlanningContext {
  private static final int STEPS_PER_PROCESS = 16;
  private static final int STEPS_PER_EVALUATED_PART = 4;
  private static final int STEPS_PER_VISITED_PART = 10;

  private final EventOrder whole;
  private final RuleDriver driver;
  private final Map<Class<?>, Object> shared;
  private final Meter meter;
  private final FormulaFactory formulas;
  private final Linearizer linearizer;
  private final Normaliser normaliser;
  private final Map<Expr, Optional<JoinQuery>> joinQueries = new IdentityHashMap<>(2);

  PlanningContext(EventOrder whole, RuleDriver driver, Map<Class<?>, Object> shared, Meter meter) {
    this.whole = whole;
    this.driver = driver;
    this.shared = shared;
    this.meter = meter;
    this.formulas = new FormulaFactory(meter, whole.events().count());
    this.linearizer = new Linearizer(whole.trace(), formulas);
    this.normaliser = new Normaliser(formulas);
  }

  /** Applies the table's rules to a subgoal. */
  public Conclusion solve(Goal goal) {
    return driver.solve(goal, this);
  }

  /**
   * A context with its own formulas and memory limit, which may take at most so many of this one's
   * steps. Its formulas are freed with it.
   */
  public PlanningContext nested(long mostSteps) {
    return new PlanningContext(whole, driver, shared, meter.share(mostSteps));
  }

  /**
   * The run's one instance of a cache. Questions may use it from several threads at once, and
   * neither their conclusions nor their steps may depend on what it holds.
   */
  public <T> T shared(Class<T> type, Supplier<T> create) {
    Object known = shared.get(type);
    if (known == null) {
      shared.putIfAbsent(type, create.get());
    }
    return type.cast(shared.get(type));
  }

  public RunIndexes indexes() {
    return (RunIndexes) shared.get(RunIndexes.class);
  }

  public ClusterClocks clusterClocks() {
    return indexes().clusters();
  }

  public JoinSolver joins() {
    return new JoinSolver(whole, indexes());
  }

  /** The predicate as a join, unless it is too long. Several rules ask. */
  public Optional<JoinQuery> asJoin(Expr predicate) {
    return joinQueries.computeIfAbsent(predicate, _ -> JoinQuery.of(predicate, trace()));
  }

  /** All cuts of the run. */
  public EventOrder wholeRun() {
    return whole;
  }

  public Trace trace() {
    return whole.trace();
  }

  public Meter meter() {
    return meter;
  }

  public FormulaFactory formulas() {
    return formulas;
  }

  public TermFactory terms() {
    return formulas.terms();
  }

  public Normaliser normaliser() {
    return normaliser;
  }

  /** The formula as a linear constraint, if it is one. */
  public Optional<LinearConstraint> linear(Formula formula) {
    return linearizer.of(formula);
  }

  public Linearizer linearizer() {
    return linearizer;
  }

  /** Charges for so many passes over the order's events. */
  public void chargePasses(EventOrder order, int count) {
    Events events = order.events();
    meter.charge(count * (events.count() + (long) STEPS_PER_PROCESS * events.processCount()));
  }

  /** True until the question has taken about so many more passes over the run. */
  public BooleanSupplier withinPasses(int count) {
    long limit = meter.used() + stepsOfPasses(count);
    return () -> meter.used() <= limit;
  }

  public long stepsOfPasses(int count) {
    return (long) count * Math.max(EngineLimits.LEAST_STEPS_PER_PASS, whole.events().count());
  }

  public Formula negation(Formula formula) {
    return normaliser.normalise(formulas.not(formula));
  }

  public boolean isTrue(Formula formula, int[] cut) {
    FormulaEvaluator evaluator = new FormulaEvaluator(trace(), cut);
    boolean value = evaluator.isTrue(formula);
    meter.charge(STEPS_PER_EVALUATED_PART * evaluator.work());
    return value;
  }

  /** The processes that a formula or a term depends on, by which a derivation names it. */
  public int[] processesOf(Object part) {
    BitSet processes = new BitSet();
    for (Object inner : Subformulas.within(part)) {
      meter.charge(STEPS_PER_VISITED_PART);
      if (inner instanceof StepFunction steps) {
        processes.set(steps.process());
      } else if (inner instanceof InFlightSum flight) {
        flight.addEndpoints(trace(), processes);
      }
    }
    return processes.stream().toArray();
  }
}
