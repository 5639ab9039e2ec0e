package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TextTypes;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Writes the predicate of a {@code for} without its names, for one binding. What reads only fixed
 * keys, messages and states becomes its value. A process is bound again, by an {@code any} over it
 * alone.
 */
record FixedNames(Run run, CutEvaluator evaluator, List<CutEvaluator.BoundMember> binding) {
  /** Nothing, if a fixed name is still needed after that. */
  Optional<Expr> takenOutOf(Expr predicate) {
    Map<String, Expr.Domain> inner = new LinkedHashMap<>();
    for (CutEvaluator.BoundMember name : binding) {
      if (name.domain() instanceof Expr.Domain.Processes
          || name.domain() instanceof Expr.Domain.ProcessPairs) {
        inner.put(
            name.name(),
            new Expr.Domain.Processes(
                name.name(), new Glob(run.names().get(name.member())), name.domain().span()));
      }
    }
    Expr result = rewritten(predicate, inner);
    for (Expr.Domain process : inner.values()) {
      result =
          new Expr.Aggregate(Expr.Fold.ANY, result, process, Optional.empty(), predicate.span());
    }
    return UnboundNames.of(result).isEmpty() ? Optional.of(result) : Optional.empty();
  }

  /**
   * @param inner the names that stay, and hide the fixed ones
   */
  private Expr rewritten(Expr expr, Map<String, Expr.Domain> inner) {
    if (expr
        instanceof
        Expr.Aggregate(Expr.Fold fold, Expr body, List<Expr.Clause> clauses, Span span)) {
      Map<String, Expr.Domain> scope = new HashMap<>(inner);
      List<Expr.Clause> own = new ArrayList<>();
      for (Expr.Clause clause : clauses) {
        clause.domain().names().forEach(name -> scope.put(name, clause.domain()));
        own.add(new Expr.Clause(clause.domain(), clause.filter().map(it -> rewritten(it, scope))));
      }
      return new Expr.Aggregate(fold, rewritten(body, scope), own, span);
    }
    if (isConstant(expr, inner)) {
      return literal(expr, isText(expr, inner));
    }
    boolean comparesTexts =
        expr instanceof Expr.Comparison
            && expr.children().stream().anyMatch(side -> isText(side, inner));
    return expr.mapChildren(
        child ->
            comparesTexts && child instanceof Expr.KeyName && isConstant(child, inner)
                ? literal(child, true)
                : rewritten(child, inner));
  }

  /** Only leaves are replaced, and those operators that treat a key in a way of their own. */
  private static boolean isConstant(Expr expr, Map<String, Expr.Domain> inner) {
    Set<String> names = UnboundNames.of(expr);
    boolean isRead =
        expr.children().isEmpty()
            || expr instanceof Expr.MapEntry
            || expr instanceof Expr.HasKey
            || expr instanceof Expr.InList;
    return isRead
        && !names.isEmpty()
        && names.stream().noneMatch(inner::containsKey)
        && expr.descendants().noneMatch(FixedNames::readsTheCut);
  }

  private static boolean readsTheCut(Expr expr) {
    return expr instanceof Expr.Aggregate
        || expr instanceof Expr.Ended
        || expr instanceof Tabular
        || expr.states().stream().anyMatch(it -> it.boundName().isEmpty());
  }

  private boolean isText(Expr expr, Map<String, Expr.Domain> inner) {
    return TextTypes.isText(
        expr,
        run,
        name ->
            run.map(
                    RunSchema.mapOf(
                        inner.containsKey(name)
                            ? inner.get(name)
                            : binding.stream()
                                .filter(it -> it.name().equals(name))
                                .findFirst()
                                .orElseThrow()
                                .domain()))
                .orElse(null));
  }

  /** The checker takes a boolean for the integer 0 or 1, but a condition must stay one. */
  private Expr literal(Expr expr, boolean asText) {
    if (asText) {
      return new Expr.StringLiteral(evaluator.keyText(expr, binding), expr.span());
    }
    long value = evaluator.value(expr, binding);
    return isCondition(expr)
        ? new Expr.BooleanLiteral(value != 0, expr.span())
        : new Expr.IntegerLiteral(value, expr.span());
  }

  private boolean isCondition(Expr read) {
    return switch (read) {
      case Expr.HasKey _, Expr.InList _, Expr.Before _, Expr.SameState _, Expr.SameMessage _ ->
          true;
      case Expr.EnvelopeOf it -> it.part() == Expr.Envelope.LOST;
      case Expr.VariableOf it -> run.variableType(it.variable()).orElse(null) == ValueType.BOOLEAN;
      case Expr.FieldOf it -> run.fieldType(it.field()).orElse(null) == ValueType.BOOLEAN;
      case Expr.MapEntry it ->
          run.map(it.map().map()).map(MapChanges::type).orElse(null) == ValueType.BOOLEAN;
      default -> false;
    };
  }
}
