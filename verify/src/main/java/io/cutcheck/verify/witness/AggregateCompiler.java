package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Turns one aggregate into nested loops, one for each name. Its filters are split at each "and",
 * and each part is tested as soon as its names are bound. The body of an {@code any} or a {@code
 * count} is one more filter, and {@code all} is "not any not".
 */
final class AggregateCompiler {
  /** In the order in which they are written. */
  final List<LoopName> names = new ArrayList<>();

  private final Map<LoopName, DomainScan> unbound = new LinkedHashMap<>();
  private final List<CompiledExpr> untested = new ArrayList<>();
  private ExprCompiler compiler;

  AggregateCompiler(ExprCompiler outer, List<Clause> clauses) {
    compiler = outer;
    for (Clause clause : clauses) {
      ExprCompiler beforeClause = compiler;
      for (String text : clause.domain().names()) {
        var name = new LoopName(text, clause.domain());
        names.add(name);
        unbound.put(name, new DomainScan(clause, beforeClause));
        compiler = compiler.with(name);
      }
      if (clause.domain() instanceof Domain.ProcessPairs) {
        CompiledExpr first = CompiledExpr.memberOf(names.get(names.size() - 2));
        CompiledExpr second = CompiledExpr.memberOf(names.getLast());
        untested.add(CompiledExpr.equality(first, second).negatedIf(true));
      }
      clause.filter().ifPresent(filter -> require(filter, true));
    }
  }

  /** The aggregate's value. Over nothing, {@code all} is true and the others are 0. */
  CompiledExpr fold(Fold fold, Expr body) {
    if (fold == Fold.SUM
        && body instanceof Expr.Conditional(Expr test, Expr then, Expr.IntegerLiteral otherwise, _)
        && otherwise.value() == 0) {
      require(test, true);
      return fold(fold, then);
    }
    if (fold == Fold.SUM || fold == Fold.MIN || fold == Fold.MAX) {
      return loops(fold, compile(body));
    }
    require(body, fold != Fold.ALL);
    return loops(fold == Fold.COUNT ? Fold.SUM : Fold.ANY, CompiledExpr.constant(1))
        .negatedIf(fold == Fold.ALL);
  }

  /** With the aggregate's names in reach. */
  CompiledExpr compile(Expr expr) {
    return compiler.compile(expr);
  }

  /** Keeps only the tuples at which the condition has this value. */
  void require(Expr condition, boolean wanted) {
    if (condition instanceof Expr.Not not) {
      require(not.operand(), !wanted);
    } else if (wanted ? condition instanceof Expr.And : condition instanceof Expr.Or) {
      condition.children().forEach(operand -> require(operand, wanted));
    } else if (condition
            instanceof Expr.Conditional(Expr test, Expr then, Expr.BooleanLiteral otherwise, _)
        && otherwise.value() != wanted) {
      require(test, true);
      require(then, wanted);
    } else if (condition
            instanceof Expr.Conditional(Expr test, Expr.BooleanLiteral then, Expr otherwise, _)
        && then.value() != wanted) {
      require(test, false);
      require(otherwise, wanted);
    } else if (!wanted && condition instanceof Expr.Comparison it) {
      untested.add(compiler.comparison(it.relation().opposite(), it.left(), it.right()));
    } else {
      untested.add(compile(condition).negatedIf(!wanted));
    }
  }

  /**
   * Folds the body over the tuples that are kept. Call it once.
   *
   * @param fold {@code ANY}, which stops at the first body that is not 0; or a sum or an extreme
   */
  CompiledExpr loops(Fold fold, CompiledExpr body) {
    // Conditions are tested early, but one that no tuple can reach was not checked for overflow.
    if (unbound.values().stream().anyMatch(DomainScan::isAlwaysEmpty)) {
      return CompiledExpr.constant(0);
    }
    List<CompiledExpr> parts = new ArrayList<>(untested);
    parts.add(body);
    unbound.values().forEach(scan -> parts.add(scan.source));
    List<CompiledExpr> ofOuterNames = takeTestable();
    Supplier<OptionalLong> loops = nest(fold, body);
    return CompiledExpr.of(
            () -> AggregateLoop.allTrue(ofOuterNames) ? loops.get().orElse(0) : 0, parts)
        .binding(names);
  }

  private Supplier<OptionalLong> nest(Fold fold, CompiledExpr body) {
    if (unbound.isEmpty()) {
      return () -> OptionalLong.of(body.value());
    }
    List<CompiledExpr> ahead = new ArrayList<>(untested);
    ahead.add(body);
    unbound.values().forEach(scan -> ahead.add(scan.source));
    CompiledExpr all = CompiledExpr.of(() -> 0, ahead);
    var outerReads = all.binding(List.copyOf(unbound.keySet())).reads();
    LoopName name = next();
    DomainScan scan = unbound.remove(name);
    List<CompiledExpr> conditions = takeTestable();
    var index =
        new MemberSelector(
            name, scan, conditions, fold, unbound.isEmpty() ? body : null, all, compiler.meter());
    return new AggregateLoop(name, index, fold, outerReads, nest(fold, body), compiler)::fold;
  }

  /** Keys come as early as they can, since the processes that have a key can then be looked up. */
  private LoopName next() {
    LoopName wanted =
        unbound.keySet().stream()
            .filter(LoopName::isKey)
            .findFirst()
            .orElse(unbound.keySet().iterator().next());
    while (unbound.get(wanted).source.usesAny(unbound.keySet())) {
      wanted = unbound.get(wanted).source.reads().getFirst().name();
    }
    return wanted;
  }

  private List<CompiledExpr> takeTestable() {
    List<CompiledExpr> ready = Lists.filter(untested, it -> !it.usesAny(unbound.keySet()));
    untested.removeIf(it -> !it.usesAny(unbound.keySet()));
    return ready;
  }
}
