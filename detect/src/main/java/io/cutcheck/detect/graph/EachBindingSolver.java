package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.loops.LoopEvaluator;
import io.cutcheck.detect.order.CutSchedules;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides {@code for ...: definitely P}. One join at the full cut lists the bindings for which P is
 * false there; the others hold, since every schedule ends at that cut. Another finds those whose
 * true cuts every schedule must pass. Each that is left is a question of its own.
 */
public final class EachBindingSolver {
  private static final String METHOD = "each";

  /** What a question costs before its rules count anything. */
  private static final int STEPS_PER_BINDING = 2_000;

  private static final int STEPS_PER_MATCH = 40;

  /**
   * Up to so many get their bottlenecks as steps, in case the checker's join does not find them.
   */
  private static final int FEW_BINDINGS = 4096;

  private final Query query;
  private final GraphContext context;
  private final Expr.Aggregate bindings;
  private final LoopEvaluator atTheEnd;

  private EachBindingSolver(Query query, GraphContext context) {
    this.query = query;
    this.context = context;
    this.bindings = ((Tabular.ForEach) query.predicate()).bindings();
    this.atTheEnd = GraphsAtCut.evaluator(context, Map.of(), context.meter());
  }

  public static WholeQueryAnswer decide(Query query, GraphContext context) {
    try {
      return new EachBindingSolver(query, context).decide();
    } catch (OutOfSteps | TooManyRows e) {
      return WholeQueryAnswer.of(context.incomplete(METHOD, e));
    }
  }

  /** The method, for {@code explain}. */
  public static String summary() {
    return METHOD
        + ": lists the bindings that are false at the full cut, joins those that every schedule"
        + " makes true, and decides each other alone";
  }

  private WholeQueryAnswer decide() {
    BindingSubstitution substitution = new BindingSubstitution(context, bindings, atTheEnd);
    List<Derivation.OfBinding> proofs = new ArrayList<>();
    Set<String> methods = new LinkedHashSet<>(List.of(METHOD));
    Decision.Incomplete open = null;
    Set<IntList> unsettled = openBindings();
    if (removeThoseWithBottlenecks(unsettled, proofs)) {
      methods.add("join");
    }
    for (IntList members : unsettled.stream().sorted().toList()) {
      context.meter().charge(STEPS_PER_BINDING);
      Decision decision =
          substitution
              .of(members)
              .map(
                  predicate ->
                      GraphSolver.decide(query.asking(Modality.DEFINITELY, predicate), context))
              .orElseGet(() -> searched(members));
      switch (decision) {
        case Decision.Held it -> {
          proofs.add(new Derivation.OfBinding(members.toIntArray(), it.derivation().orElseThrow()));
          methods.addAll(List.of(it.method().split("\\+")));
        }
        case Decision.Avoidable it -> {
          return avoided(members.toIntArray(), it);
        }
        case Decision.Incomplete it -> open = open == null ? it : open;
        case Decision.NeverHeld _ -> throw new IllegalStateException("no definitely is never held");
      }
    }
    return open != null
        ? WholeQueryAnswer.of(
            new Decision.Incomplete(
                METHOD, "not all bindings; of one, " + open.coverage(), open.suggestedBudget()))
        : new WholeQueryAnswer(
            new Outcome.Held(String.join("+", methods), Outcome.Witness.NONE),
            Optional.of(new Derivation.EachBinding(proofs)));
  }

  private Decision searched(IntList members) {
    return context.search(
        meter ->
            LatticeWalk.decide(
                Modality.DEFINITELY,
                context.order(),
                GraphsAtCut.evaluator(context, Map.of(), meter)
                    .binding(bindings.clauses(), members)
                    .atAnyCut(bindings.body()),
                meter));
  }

  private WholeQueryAnswer avoided(int[] members, Decision.Avoidable decision) {
    List<String> processes = context.trace().processNames();
    var schedule =
        new Outcome.NamedSchedule(
            processes, CutSchedules.withoutTicks(decision.schedule().get(), processes.size()));
    return new WholeQueryAnswer(
        new Outcome.Avoidable(METHOD + "+" + decision.method(), Optional.of(schedule)),
        Optional.of(new Derivation.OneBinding(members, decision.derivation())),
        List.of(),
        EdgeList.bindings(bindings.clauses(), members, 0),
        Optional.empty());
  }

  /** Those that are false at the full cut, each as a {@link Derivation.OfBinding} names it. */
  private Set<IntList> openBindings() {
    Set<IntList> open = new HashSet<>();
    List<Expr.Clause> clauses =
        Filters.added(bindings.clauses(), List.of(new Expr.Not(bindings.body(), bindings.span())));
    int[] end = context.order().greatest();
    if (!context
        .joins()
        .list(
            clauses,
            stateNumbers(),
            end,
            end,
            new StringCodes(context.trace()),
            context.meter(),
            row -> {
              IntArrayList members = new IntArrayList(2 * bindings.clauses().size());
              row.addMembers(members);
              add(members, open);
            })) {
      atTheEnd.loop(clauses, List.of(), inner -> () -> add(inner.members(), open)).run();
    }
    return open;
  }

  /**
   * One more join lists where P is true. Every schedule passes a match if each event that it needs
   * is before each that it excludes.
   */
  private boolean removeThoseWithBottlenecks(Set<IntList> open, List<Derivation.OfBinding> proofs) {
    int before = open.size();
    EventOrder order = context.order();
    long pass = Math.max(EngineLimits.LEAST_STEPS_PER_PASS, order.openCount());
    Meter meter =
        context
            .meter()
            .share(
                Math.min(
                    context.meter().remaining() / 2,
                    (EngineLimits.SHORT_JOIN_PASSES + 2L * before) * pass));

    Reachability reachability = context.reachability(meter);
    IntArrayList needed = new IntArrayList();
    IntArrayList excluded = new IntArrayList();
    IntArrayList members = new IntArrayList();
    Consumer<RowCursor> settle =
        row -> {
          members.clear();
          row.addMembers(members);
          row.limits(order.events(), needed, excluded);
          meter.charge(STEPS_PER_MATCH + (long) needed.size() * excluded.size());
          if (open.contains(members) && allPrecede(needed, excluded, reachability)) {
            open.remove(members);
            if (before <= FEW_BINDINGS) {
              var steps =
                  new Derivation.Bottleneck(
                      needed.toIntArray(), excluded.toIntArray(), Derivation.JOIN_AS_WRITTEN);
              proofs.add(new Derivation.OfBinding(members.toIntArray(), steps));
            }
          }
        };
    try {
      if (before > 1) {
        context
            .joins()
            .listBindings(
                Filters.added(bindings.clauses(), List.of(bindings.body())),
                stateNumbers(),
                meter,
                settle);
      }
    } catch (OutOfSteps _) {
      // Those that it has not come to are decided one by one.
    }

    return open.size() < before;
  }

  private boolean allPrecede(IntList needed, IntList excluded, Reachability reachability) {
    Events events = context.order().events();
    for (int i = 0; i < needed.size(); i++) {
      for (int j = 0; j < excluded.size(); j++) {
        int first = needed.getInt(i);
        int last = excluded.getInt(j);
        if (first == last || !GraphContext.isNoLater(reachability, events, first, last)) {
          return false;
        }
      }
    }
    return true;
  }

  /** These columns keep a row from standing for a range of states. */
  private List<Expr> stateNumbers() {
    return bindings.clauses().stream()
        .map(Expr.Clause::domain)
        .filter(
            it -> it instanceof Expr.Domain.EventStates || it instanceof Expr.Domain.StateHistory)
        .<Expr>map(
            it ->
                new Expr.StateProperty(
                    new Expr.StateRef.Bound(it.names().getFirst()), Expr.Property.SEQ, it.span()))
        .toList();
  }

  private static void add(IntList members, Set<IntList> open) {
    if (open.add(members) && open.size() > EngineLimits.OPEN_BINDINGS) {
      throw new TooManyRows("too many of its bindings are false at the full cut");
    }
  }
}
