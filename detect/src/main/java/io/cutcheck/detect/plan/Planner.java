package io.cutcheck.detect.plan;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.bind.Shallow;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Takes a query as far as the fast methods go. A plan depends on the run and the query alone: what
 * is kept from one query to the next saves time and changes nothing.
 */
public final class Planner {
  private final Trace trace;
  private final EventOrder order;

  /** Caches that no question is using. A question takes one out, and so holds no lock. */
  private final Deque<Caches> idle = new ConcurrentLinkedDeque<>();

  private record Caches(Binder binder, SumSolver sums) {}

  public Planner(Trace trace) {
    this.trace = trace;
    this.order = EventOrder.of(trace);
  }

  public Plan plan(Query query, Meter meter) {
    try {
      return attempt(query, meter, null).get();
    } catch (MemoryLimit.Exceeded | OutOfSteps _) {
      // Too large to bind, or to compile for the schedules that precede a search.
      return Shallow.of(query.predicate())
          .flatMap(weaker -> ruledOut(new Query(query.text(), query.modality(), weaker), meter))
          .<Plan>map(Plan.Decided::new)
          .orElse(new Plan.TooLarge());
    }
  }

  /** What is never true, or can be avoided, makes the same so of all that implies it. */
  private Optional<Decision> ruledOut(Query weaker, Meter meter) {
    String by = Method.SHALLOW + "+";
    return switch (plan(weaker, meter)) {
      case Plan.Decided(Decision.NeverHeld(String method, String coverage, var proof)) ->
          Optional.of(new Decision.NeverHeld(by + method, coverage, proof));
      case Plan.Decided(Decision.Avoidable(String method, var schedule)) ->
          Optional.of(new Decision.Avoidable(by + method, schedule));
      default -> Optional.empty();
    };
  }

  /** What comes back may still try schedules. By then the workbench's memory is free for them. */
  private Supplier<Plan> attempt(Query query, Meter meter, List<Flow> flows) {
    Caches caches =
        Objects.requireNonNullElseGet(
            idle.poll(), () -> new Caches(new Binder(trace), new SumSolver()));
    try {
      Workbench bench = new Workbench(trace, caches.sums, flows != null, meter);
      Supplier<Plan> plan = attempt(query, caches.binder, bench);
      if (flows != null) {
        flows.addAll(bench.flows);
      }
      return plan;
    } finally {
      idle.push(caches);
    }
  }

  private Supplier<Plan> attempt(Query query, Binder binder, Workbench bench) {
    SafePoint safePoint = bench.formulas.meter().safePoint();
    Formula bound = binder.bind(query.predicate(), bench.formulas);
    try {
      return query.modality() == Modality.POSSIBLY
          ? possibly(query, bound, bench)
          : done(definitely(query, bound, bench));
    } catch (MemoryLimit.Exceeded | OutOfSteps _) {
      return () ->
          leftOver(query.modality(), order, bound, "it has too many separate cases", safePoint);
    }
  }

  private static Supplier<Plan> done(Plan plan) {
    return () -> plan;
  }

  private Supplier<Plan> possibly(Query query, Formula bound, Workbench bench) {
    return switch (new Possibly(order, bench).findFromTheTop(bench.normaliser.normalise(bound))) {
      case Finding.Witness witness ->
          done(new Plan.Decided(new Decision.Held(Method.names(witness.methods()), witness.cut())));
      case Finding.Refuted refuted ->
          done(
              new Plan.Decided(
                  new Decision.NeverHeld(
                      Method.names(refuted.methods()),
                      Method.coverage(refuted.methods()),
                      () ->
                          refuted.methods().contains(Method.SUM)
                              ? flowsOf(query)
                              : Proof.UNAIDED)));
      case Finding.Open(EventOrder within, Formula left, String obstacle) -> {
        // Normalising can square a formula's size, and a search pays for size at every cut.
        Formula smaller =
            Subformulas.within(left).size() > 2 * Subformulas.within(bound).size() ? bound : left;
        SafePoint safePoint = bench.formulas.meter().safePoint();
        yield () -> leftOver(Modality.POSSIBLY, within, smaller, obstacle, safePoint);
      }
    };
  }

  private Plan definitely(Query query, Formula bound, Workbench bench) {
    return Definitely.atEitherEnd(order, bench, bound)
        .or(() -> new Definitely(order, bench, bound, bench.normaliser.normalise(bound)).decide())
        .<Plan>map(decision -> new Plan.Decided(withFlows(query, decision)))
        .orElse(
            new Plan.NeedsSearch(
                order,
                bound,
                "none of the schedules tried avoids it, and it fills none of the bottlenecks"
                    + " tried"));
  }

  /** That the predicate is true throughout a gate may rest on flows. */
  private Decision withFlows(Query query, Decision decision) {
    return decision instanceof Decision.Held(String method, int[] cut, Supplier<Proof> proof)
            && Set.of("gate", "first", "crossing").contains(method)
        ? new Decision.Held(
            method, cut, () -> new Proof(flowsOf(query).flows(), proof.get().gates(), null))
        : decision;
  }

  private static Plan leftOver(
      Modality modality, EventOrder within, Formula formula, String obstacle, SafePoint safePoint) {
    ScheduleTrials trials =
        new ScheduleTrials(within, formula, Meter.of(Long.MAX_VALUE, safePoint));
    Optional<? extends Decision> tried =
        modality == Modality.POSSIBLY ? trials.witness() : trials.avoid();
    return tried.isPresent()
        ? new Plan.Decided(tried.get())
        : new Plan.NeedsSearch(within, formula, obstacle);
  }

  /** A line for each of the methods that a decision names. */
  public static List<String> describe(String methods) {
    return Arrays.stream(methods.split("\\+"))
        .map(name -> name + ": " + Method.valueOf(name.toUpperCase(Locale.ROOT)).what)
        .toList();
  }

  /** Plans the query again, and this time keeps the flows. */
  public Proof flowsOf(Query query) {
    List<Flow> flows = new ArrayList<>();
    attempt(query, Budget.of(trace, Budget.DEFAULT_STEPS).planning(), flows);
    return Proof.byFlows(flows);
  }
}
