package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Trace;
import java.util.IdentityHashMap;
import java.util.Map;

/** Turns predicates that fit one run into formulas. Safe to share between threads. */
public final class Binder {
  private static final long WORDS_PER_EXPRESSION = 64;

  private final RunIndexes indexes;
  private final Trace trace;
  private final CutBox box;

  public Binder(Trace trace) {
    this(trace, new RunIndexes(trace));
  }

  public Binder(Trace trace, RunIndexes indexes) {
    this(trace, indexes, CutBox.whole(trace.events()));
  }

  private Binder(Trace trace, RunIndexes indexes, CutBox box) {
    this.trace = trace;
    this.indexes = indexes;
    this.box = box;
  }

  /** Its formulas are right only at the cuts of the box, and are often far smaller. */
  public Binder within(CutBox cuts) {
    return new Binder(trace, indexes, cuts);
  }

  public Formula bind(Expr predicate, FormulaFactory formulas) {
    return bind(predicate, formulas, null);
  }

  /** Unless it is null, the sink gets the addends of each {@code !=} that is in no aggregate. */
  public Formula bind(Expr predicate, FormulaFactory formulas, AddendSink sink) {
    Expr nested = ClauseNesting.of(predicate);
    return translatorOf(nested, formulas, sink).formula(nested).get();
  }

  /** The same for an integer expression. */
  public Term bindTerm(Expr value, FormulaFactory formulas) {
    Expr nested = ClauseNesting.of(value);
    return translatorOf(nested, formulas, null).term(nested).get();
  }

  private ExpressionTranslator translatorOf(Expr nested, FormulaFactory formulas, AddendSink sink) {
    formulas.memory().keep(WORDS_PER_EXPRESSION * sizeAsTree(nested, new IdentityHashMap<>()));
    return new ExpressionTranslator(
        new RunValues(trace, indexes, box, formulas), trace, formulas, sink);
  }

  /** Nesting the clauses of a maximum repeats its filters, and each copy is translated anew. */
  private static long sizeAsTree(Expr expr, Map<Expr, Long> known) {
    Long size = known.get(expr);
    if (size == null) {
      size = 1L;
      for (Expr child : expr.children()) {
        size = Math.min(Integer.MAX_VALUE, size + sizeAsTree(child, known));
      }
      known.put(expr, size);
    }
    return size;
  }
}
