package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Settles claims about predicates that may have graphs. A graph that {@link PathCheck} shows to be
 * false everywhere gives way to {@code false}. If that leaves none, the plain rules take over.
 * Otherwise they may refute a weaker predicate, and failing that the cuts are visited.
 *
 * @param hints the members to try first at the ends of the run
 */
public record GraphClaims(CutClaims plain, CheckScope scope, List<Binding> hints)
    implements CutClaims {
  @Override
  public Optional<int[]> trueCut(Expr written, Optional<Derivation> steps) {
    if (steps.orElse(null) instanceof Derivation.FalseOperand(int place, Derivation refutation)) {
      boolean isRefuted =
          written instanceof Expr.And and
              && place >= 0
              && place < and.operands().size()
              && trueCut(and.operands().get(place), Optional.of(refutation)).isEmpty();
      return isRefuted ? Optional.empty() : trueCut(written, Optional.empty());
    }
    Expr predicate = new PlainStatistics(scope.run()).in(written);
    if (!predicate.hasTabularForm()) {
      return plain.trueCut(predicate, steps.map(GraphClaims::rest));
    }
    List<int[]> candidates = new ArrayList<>();
    Expr left = simplified(predicate, steps, candidates);
    Optional<Derivation> rest = steps.map(GraphClaims::rest);
    if (!left.hasTabularForm()) {
      return plain.trueCut(left, rest);
    }
    if (rest.orElse(new Derivation.PathKept()) instanceof Derivation.PathKept
        && KeptPathCheck.Shape.of(left).orElse(null) instanceof KeptPathCheck.Shape shape) {
      return KeptPathCheck.trueCut(shape, scope);
    }
    boolean isAboutTheEnd =
        left instanceof Expr.And and
            && and.operands().stream().anyMatch(Expr.Ended.class::isInstance);
    if (isAboutTheEnd) {
      candidates.add(scope.run().fullCut());
    }
    Optional<int[]> found =
        candidates.stream().filter(cut -> scope.at(cut).isTrue(left)).findFirst();
    boolean wasSearched = rest.filter(Derivation.Searched.class::isInstance).isPresent();
    if (!wasSearched
        && found.isEmpty()
        && (isAboutTheEnd || plain.trueCut(weakened(left, true), rest).isEmpty())) {
      return Optional.empty();
    }
    return found.isPresent() || isAboutTheEnd
        ? found
        : new FalseCuts(scope, left, List.of()).trueCut();
  }

  @Override
  public Optional<int[]> trueCutOn(Schedule schedule, Expr written) {
    Expr predicate = new PlainStatistics(scope.run()).in(written);
    Expr left = simplified(predicate, Optional.empty(), new ArrayList<>());
    return left.hasTabularForm()
        ? new FalseCuts(scope, left, List.of()).trueCutOn(schedule)
        : plain.trueCutOn(schedule, left);
  }

  @Override
  public boolean isUnavoidable(Expr written, Derivation steps) {
    Run run = scope.run();
    Expr predicate = new PlainStatistics(run).in(written);
    if (!predicate.hasTabularForm()) {
      return plain.isUnavoidable(predicate, rest(steps));
    }
    if (Stream.of(new int[run.processes()], run.fullCut())
        .anyMatch(end -> scope.at(end).trying(hints).isTrue(predicate))) {
      return true;
    }
    Expr left = simplified(predicate, Optional.of(steps), new ArrayList<>());
    return left.hasTabularForm()
        ? new FalseCuts(scope, left, List.of()).isUnavoidable()
        : plain.isUnavoidable(left, rest(steps));
  }

  private static Derivation rest(Derivation steps) {
    return steps instanceof Derivation.NoPath it ? it.rest() : steps;
  }

  /**
   * Without the graphs that are false everywhere. Adds a cut at which each of the others that were
   * tried is true.
   */
  private Expr simplified(Expr expr, Optional<Derivation> steps, List<int[]> trueCuts) {
    Expr rebuilt = expr.mapChildren(child -> simplified(child, steps, trueCuts));
    if (!(rebuilt instanceof Tabular.Graph graph
        && graph.standsAlone()
        && graph.generators().stream().allMatch(CheckScope::isJoinable))) {
      return rebuilt;
    }
    List<Span> named = steps.orElse(null) instanceof Derivation.NoPath it ? it.graphs() : null;
    if (named != null && !named.contains(graph.span())) {
      return graph;
    }
    try {
      Optional<int[]> cut =
          PathCheck.trueCut(
              graph, named != null ? scope : scope.within(scope.meter().remaining() / 2));
      cut.ifPresent(trueCuts::add);
      return cut.isPresent() ? graph : new Expr.BooleanLiteral(false, graph.span());
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      // It stays in the predicate, which is always sound.
      return graph;
    }
  }

  /** A condition without graphs that has the wanted value wherever this one has. */
  private static Expr weakened(Expr condition, boolean wanted) {
    if (!condition.hasTabularForm()) {
      return condition;
    }
    return switch (condition) {
      case Expr.And _, Expr.Or _ -> condition.mapChildren(operand -> weakened(operand, wanted));
      case Expr.Not _ -> condition.mapChildren(operand -> weakened(operand, !wanted));
      case Expr.Aggregate(Expr.Fold fold, Expr body, List<Expr.Clause> clauses, Span span) ->
          new Expr.Aggregate(
              fold,
              weakened(body, wanted),
              clauses.stream()
                  .map(
                      it ->
                          new Expr.Clause(
                              it.domain(),
                              it.filter()
                                  .map(
                                      filter ->
                                          weakened(
                                              filter, fold == Expr.Fold.ANY ? wanted : !wanted))))
                  .toList(),
              span);
      default -> new Expr.BooleanLiteral(wanted, condition.span());
    };
  }
}
