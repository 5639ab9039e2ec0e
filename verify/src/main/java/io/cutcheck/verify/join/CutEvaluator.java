package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;

/** Evaluates a predicate at one cut, which is a box whose two ends are the same. For one thread. */
public final class CutEvaluator {
  private final NodeCompiler compiler;
  private final Expr predicate;

  CutEvaluator(CaseContext context, CheckedPredicate predicate) {
    this.compiler = new NodeCompiler(context);
    this.predicate = predicate.expr();
  }

  public boolean isTrue() {
    return exactly(compiler.compile(predicate, NameScope.EMPTY)) != 0;
  }

  private static long exactly(IntervalNode node) {
    node.evaluate();
    if (node.min != node.max) {
      throw new IllegalStateException("an expression has several values at one cut");
    }
    return node.min;
  }
}
