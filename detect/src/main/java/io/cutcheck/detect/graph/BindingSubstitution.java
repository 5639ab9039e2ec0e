package io.cutcheck.detect.graph;

import io.cutcheck.detect.loops.LoopEvaluator;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/**
 * Writes the predicate of a {@code for ...: definitely} for one binding, as an ordinary predicate.
 * A read of a fixed key, message or state becomes a literal. A process is bound by an {@code any}
 * over that process alone.
 */
final class BindingSubstitution {
  private final RunSchema schema;
  private final Expr.Aggregate bindings;
  private final LoopEvaluator atTheEnd;
  private final List<String> processNames;

  BindingSubstitution(GraphContext context, Expr.Aggregate bindings, LoopEvaluator atTheEnd) {
    this.schema = new RunSchema(context.trace(), Map.of());
    this.bindings = bindings;
    this.atTheEnd = atTheEnd;
    this.processNames = context.trace().processNames();
  }

  /**
   * Nothing, if it does more with a fixed message or state than read it, as {@code history(e)}
   * does.
   */
  Optional<Expr> of(IntList members) {
    SequencedMap<String, Expr.Domain> moving = new LinkedHashMap<>();
    int at = 0;
    for (Expr.Clause clause : bindings.clauses()) {
      for (String name : clause.domain().names()) {
        moving.remove(name);
        if (LoopEvaluator.isProcess(clause.domain())) {
          var only = new Glob(processNames.get(members.getInt(at)));
          moving.put(name, new Expr.Domain.Processes(name, only, clause.domain().span()));
        }
        at += 2;
      }
    }
    Expr written = replace(bindings.body(), atTheEnd.binding(bindings.clauses(), members), moving);
    for (Expr.Domain process : moving.reversed().values()) {
      written =
          new Expr.Aggregate(Expr.Fold.ANY, written, process, Optional.empty(), written.span());
    }
    return Optional.of(written).filter(it -> UnboundNames.of(it).isEmpty());
  }

  /**
   * @param open the names that are not fixed, which hide those that are
   */
  private Expr replace(Expr expr, LoopEvaluator fixed, Map<String, Expr.Domain> open) {
    Function<String, Expr.Domain> domains =
        name -> open.containsKey(name) ? open.get(name) : fixed.domainOf(name);
    if (expr instanceof Expr.Aggregate it) {
      Map<String, Expr.Domain> inner = new HashMap<>(open);
      List<Expr.Clause> clauses = new ArrayList<>();
      for (Expr.Clause clause : it.clauses()) {
        clause.domain().names().forEach(name -> inner.put(name, clause.domain()));
        clauses.add(
            new Expr.Clause(
                clause.domain(), clause.filter().map(filter -> replace(filter, fixed, inner))));
      }
      return new Expr.Aggregate(it.fold(), replace(it.body(), fixed, inner), clauses, it.span());
    } else if (isFixed(expr, open)) {
      return literal(expr, fixed, schema.typeOf(expr, domains));
    } else if (expr instanceof Expr.Comparison
        && expr.children().stream()
            .anyMatch(side -> schema.typeOf(side, domains) == ValueType.STRING)) {
      return expr.mapChildren(
          side ->
              isFixed(side, open)
                  ? literal(side, fixed, ValueType.STRING)
                  : replace(side, fixed, open));
    }
    return expr.mapChildren(child -> replace(child, fixed, open));
  }

  /** Whether it reads some fixed name, and nothing that the cut changes. */
  private static boolean isFixed(Expr expr, Map<String, Expr.Domain> open) {
    Set<String> names = UnboundNames.of(expr);
    return !names.isEmpty()
        && Collections.disjoint(names, open.keySet())
        && expr.descendants()
            .noneMatch(
                it ->
                    it instanceof Expr.Aggregate
                        || it instanceof Expr.Ended
                        || it instanceof Tabular
                        || it.states().stream().anyMatch(state -> state.boundName().isEmpty()));
  }

  private static Expr literal(Expr expr, LoopEvaluator fixed, ValueType type) {
    Object value = fixed.compile(expr).get();
    return switch (type) {
      case STRING -> new Expr.StringLiteral(value.toString(), expr.span());
      case INTEGER -> new Expr.IntegerLiteral((Long) value, expr.span());
      case BOOLEAN -> new Expr.BooleanLiteral(value.equals(1L), expr.span());
    };
  }
}
