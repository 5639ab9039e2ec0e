package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.join.YieldedRow;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.witness.CutEvaluator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Settles claims about {@code for ...: definitely P}. The checker lists the bindings itself. Every
 * schedule ends at the full cut, so only those for which P is false there need more.
 */
public final class EachBindingCheck {
  private static final int STEPS_PER_BINDING = 200;
  private static final int STEPS_PER_ROW = 40;
  private static final long JOIN_STEPS_PER_BINDING = 100_000;
  private static final long JOIN_STEPS_PER_EVENT = 2;

  private final Tabular.ForEach form;
  private final Expr predicate;
  private final CutClaims claims;
  private final CheckScope scope;
  private final CutEvaluator atTheEnd;

  /** By the numbers with which a derivation names them. */
  private final Map<IntList, List<CutEvaluator.BoundMember>> open = new LinkedHashMap<>();

  public EachBindingCheck(Tabular.ForEach form, CutClaims claims, CheckScope scope) {
    this.predicate = form.bindings().body();
    this.form = form;
    this.claims = claims;
    this.scope = scope;
    this.atTheEnd = scope.at(scope.run().fullCut());
    if (!listsOpenByJoin()) {
      open.clear();
      var counted =
          new Expr.Aggregate(Expr.Fold.COUNT, predicate, form.bindings().clauses(), form.span());
      atTheEnd.forEachMemberWith(
          false,
          counted,
          List.of(),
          (names, _) -> {
            addOpen(names.get());
            return true;
          });
    }
  }

  /** False if the join can't, or gives up. */
  private boolean listsOpenByJoin() {
    List<Expr.Clause> clauses = form.bindings().clauses();
    List<String> names = Lists.flatMap(clauses, it -> it.domain().names());
    if (!CheckScope.isJoinable(form.bindings()) || Set.copyOf(names).size() < names.size()) {
      return false;
    }
    try {
      scope
          .joins()
          .listAtTheEnd(
              CheckScope.restricted(clauses, List.of(new Expr.Not(predicate, form.span()))),
              scope.order(),
              scope.meter().share(scope.meter().remaining() / 2),
              row -> addOpen(membersOf(row.values)));
      return true;
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return false;
    }
  }

  /** There are two numbers for each name. A process is in its last state. */
  private List<CutEvaluator.BoundMember> membersOf(long[] numbers) {
    List<CutEvaluator.BoundMember> members = new ArrayList<>();
    for (Expr.Clause clause : form.bindings().clauses()) {
      Expr.Domain domain = clause.domain();
      for (String name : domain.names()) {
        int member = (int) numbers[2 * members.size()];
        boolean isProcess =
            domain instanceof Expr.Domain.Processes || domain instanceof Expr.Domain.ProcessPairs;
        int state = isProcess ? scope.run().length(member) : (int) numbers[2 * members.size() + 1];
        members.add(new CutEvaluator.BoundMember(name, domain, member, state));
      }
    }
    return members;
  }

  private void addOpen(List<CutEvaluator.BoundMember> names) {
    scope.meter().charge(STEPS_PER_BINDING);
    open.put(numbersOf(names), names);
    if (open.size() > CheckerLimits.MOST_BINDINGS) {
      throw new CheckerLimitReached("there are too many bindings for the checker");
    }
  }

  private static IntList numbersOf(List<CutEvaluator.BoundMember> names) {
    IntList numbers = new IntArrayList(2 * names.size());
    for (CutEvaluator.BoundMember name : names) {
      numbers.add(name.member());
      numbers.add(hasFixedState(name) ? name.state() : 0);
    }
    return numbers;
  }

  private static boolean hasFixedState(CutEvaluator.BoundMember name) {
    return name.domain() instanceof Expr.Domain.EventStates
        || name.domain() instanceof Expr.Domain.StateHistory;
  }

  private static boolean isAmong(CutEvaluator.BoundMember name, List<Binding> members) {
    return members.stream()
        .anyMatch(
            it ->
                it.name().equals(name.name())
                    && it.member() == name.member()
                    && (!hasFixedState(name) || it.state() == name.state()));
  }

  /** Whether the {@code definitely} holds for every binding. */
  public boolean holdsForAll(Optional<Derivation> derivation) {
    Map<IntList, Derivation> steps = new HashMap<>();
    if (derivation.orElse(null) instanceof Derivation.EachBinding each) {
      each.bindings().forEach(it -> steps.put(IntList.of(it.members()), it.steps()));
    }
    // One join for all is mostly the quickest. It gets a short turn if each has steps to fall back
    // on.
    boolean hasSteps =
        steps.keySet().containsAll(open.keySet())
            && open.values().stream().limit(1).allMatch(it -> written(it).isPresent());
    long share = scope.meter().remaining() / 4;
    if (open.size() > 1 || !hasSteps) {
      removeThoseWithBottlenecks(
          hasSteps
              ? Math.min(
                  share,
                  JOIN_STEPS_PER_BINDING * open.size()
                      + JOIN_STEPS_PER_EVENT * scope.run().events())
              : 3 * share);
    }
    return open.entrySet().stream()
        .allMatch(
            it ->
                isUnavoidable(
                    it.getValue(), steps.getOrDefault(it.getKey(), Derivation.END_OF_RUN)));
  }

  /**
   * Closes some bindings whose predicate is true throughout cuts that every schedule passes: each
   * event that those need is before each that they lack.
   */
  private void removeThoseWithBottlenecks(long mostSteps) {
    IntList members = new IntArrayList();
    CheckScope share = scope.within(mostSteps);
    CheckScope.EventOrdering ordering = share.ordering();
    try {
      if (CheckScope.isJoinable(form.bindings())) {
        share
            .joins()
            .listBindings(
                CheckScope.restricted(
                    Lists.map(form.bindings().clauses(), EachBindingCheck::loosened),
                    List.of(predicate)),
                CutInterval.whole(share.order()),
                share.meter(),
                row -> {
                  members.clear();
                  for (long value : row.values) {
                    members.add(Math.toIntExact(value));
                  }
                  share.meter().charge(STEPS_PER_ROW);
                  if (open.containsKey(members) && isBottleneck(row, ordering)) {
                    open.remove(members);
                  }
                });
      }
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      // The others are tried one by one.
    }
  }

  private static boolean isBottleneck(YieldedRow row, CheckScope.EventOrdering ordering) {
    for (int i = 0; i < row.needed.size(); i++) {
      int first = row.needed.getInt(i);
      for (int j = 0; j < row.excluded.size(); j++) {
        int last = row.excluded.getInt(j);
        if (first == last || !ordering.isNoLater(first, last)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The open bindings are known, and a filter's aggregates would be worked out at every cut. */
  private static Expr.Clause loosened(Expr.Clause clause) {
    return new Expr.Clause(
        clause.domain(),
        clause
            .filter()
            .map(
                filter ->
                    new Expr.And(
                        Lists.filter(
                            filter instanceof Expr.And ? filter.children() : List.of(filter),
                            it -> it.descendants().noneMatch(Expr.Aggregate.class::isInstance)),
                        filter.span())));
  }

  /**
   * Whether a binding is avoidable: the one that the derivation names, or else any.
   *
   * @param named unless there are none, its members must be among these
   * @param schedule a faultless one that must then avoid it
   */
  public boolean isAvoided(
      List<Binding> named, Optional<Derivation> derivation, Optional<Schedule> schedule) {
    open.values()
        .removeIf(
            binding -> !named.isEmpty() && !binding.stream().allMatch(it -> isAmong(it, named)));
    if (!(derivation.orElse(null)
        instanceof Derivation.OneBinding(int[] members, Optional<Derivation> neverTrue))) {
      return open.values().stream().anyMatch(binding -> isAvoided(binding, schedule));
    }
    List<CutEvaluator.BoundMember> binding = open.get(IntList.of(members));
    return binding != null
        && (neverTrue.isPresent()
                && written(binding)
                    .filter(it -> claims.trueCut(it, neverTrue).isEmpty())
                    .isPresent()
            || isAvoided(binding, schedule));
  }

  private boolean isAvoided(List<CutEvaluator.BoundMember> binding, Optional<Schedule> schedule) {
    if (schedule.isEmpty()) {
      return !isUnavoidable(binding, Derivation.END_OF_RUN);
    }
    return written(binding)
        .map(it -> claims.trueCutOn(schedule.get(), it))
        .orElseGet(() -> new FalseCuts(scope, predicate, binding).trueCutOn(schedule.get()))
        .isEmpty();
  }

  private boolean isUnavoidable(List<CutEvaluator.BoundMember> binding, Derivation steps) {
    return written(binding)
        .map(it -> claims.isUnavoidable(it, steps))
        .orElseGet(() -> new FalseCuts(scope, predicate, binding).isUnavoidable());
  }

  private Optional<Expr> written(List<CutEvaluator.BoundMember> binding) {
    return new FixedNames(scope.run(), atTheEnd, binding).takenOutOf(predicate);
  }
}
