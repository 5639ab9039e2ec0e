package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Renaming;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes out "some process shares its value with so many others" as a case for each value. The
 * language has no "group by", so that is spelt {@code any(count(q.job == p.job ...) > 9 for p
 * ...)}. For one value the count is a linear sum, where for one process it has a product for each
 * other.
 */
final class ValueLoop {
  private static final int WORK_PER_VALUE = 40;
  private static final String NAME = "#value";

  private ValueLoop() {}

  /** The aggregate is an {@code any} with one clause. Nothing if it has another shape. */
  static Optional<Supplier<Formula>> of(Expr.Aggregate any, ExpressionTranslator translator) {
    List<Expr> conditions = Conjuncts.requiredBy(any);
    List<Expr> totals = Lists.filter(conditions, OuterReads::hasAggregate);
    if (!translator.scope.isEmpty()
        || totals.size() != 1
        || !(any.domain() instanceof Expr.Domain.Processes domain)
        || !(groupedBy(totals.getFirst()).orElse(null) instanceof Expr.VariableOf read)) {
      return Optional.empty();
    }
    List<BoundState> samples = samples(read.variable(), domain.glob(), translator);
    if (samples.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Expr.StateRef> toSample = Map.of(domain.name(), new Expr.StateRef.Bound(NAME));
    Expr has =
        new Expr.Comparison(Relation.EQUAL, read, Renaming.substituted(read, toSample), any.span());
    Expr own =
        Conjuncts.all(
            Lists.concat(List.of(has), Lists.filter(conditions, it -> !totals.contains(it))),
            any.span());
    Expr someone = new Expr.Aggregate(Expr.Fold.ANY, own, domain, Optional.empty(), any.span());
    var slot =
        translator.scope.enter(new Expr.Domain.EventStates(NAME, domain.glob(), domain.span()));
    Supplier<Formula> ofValue =
        translator.formula(
            Conjuncts.all(
                List.of(Renaming.substituted(totals.getFirst(), toSample), someone), any.span()));
    translator.scope.leave();
    return Optional.of(
        () -> {
          List<Formula> cases = new ArrayList<>();
          for (BoundState sample : samples) {
            translator.formulas.meter().charge(WORK_PER_VALUE);
            slot.bind(sample, cases.size());
            cases.add(ofValue.get());
          }
          return translator.formulas.any(cases);
        });
  }

  /** The one outer variable that a comparison reads, if the members of a total must equal it. */
  private static Optional<Expr> groupedBy(Expr total) {
    List<Expr> reads = OuterReads.of(total);
    boolean groups =
        total instanceof Expr.Comparison
            && reads.stream().map(Renaming::shape).distinct().count() == 1
            && reads.getFirst() instanceof Expr.VariableOf(Expr.StateRef.Bound _, _, _)
            && total.contains(
                part ->
                    part instanceof Expr.Aggregate it
                        && (it.fold() == Expr.Fold.COUNT || it.fold() == Expr.Fold.SUM)
                        && it.domain() instanceof Expr.Domain.Processes
                        && RequiredEquality.byValue(it, Expr.VariableOf.class::isInstance)
                            .isPresent());
    return groups ? Optional.of(reads.getFirst()) : Optional.empty();
  }

  /** A state for each value. None if the processes are few, the values many, or nothing changes. */
  private static List<BoundState> samples(String name, Glob glob, ExpressionTranslator translator) {
    int[] processes = translator.schema.matching(glob);
    Variable variable = translator.trace.variables().get(name);
    if (variable == null || processes.length <= EngineLimits.FEW_PROCESSES) {
      return List.of();
    }
    Map<Long, BoundState> samples = new LinkedHashMap<>();
    boolean changes = false;
    for (int process : processes) {
      int low = translator.values.box.low()[process];
      Term term = translator.values.variable(variable).at(BoundState.current(process));
      if (term instanceof StepFunction steps) {
        changes = true;
        translator.formulas.meter().charge(steps.size());
        for (int step = 0;
            step < steps.size() && samples.size() <= EngineLimits.GROUPED_VALUES;
            step++) {
          int state = Math.max(steps.start(step), low);
          samples.putIfAbsent(steps.value(step), BoundState.fixed(process, state));
        }
      } else {
        samples.putIfAbsent(((Term.Constant) term).value(), BoundState.fixed(process, low));
      }
    }
    return changes && samples.size() <= EngineLimits.GROUPED_VALUES
        ? List.copyOf(samples.values())
        : List.of();
  }
}
