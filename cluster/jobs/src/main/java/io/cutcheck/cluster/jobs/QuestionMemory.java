package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Question;
import java.util.List;

/**
 * The heap that a question may take beyond what its run does. A query over the triples of a wide
 * run is written out to the engine's limit, however few events the run has.
 */
public final class QuestionMemory {
  private static final long BYTES_A_CASE = 128;
  private static final long MOST_BYTES = Long.BYTES * EngineLimits.FORMULA_WORDS;

  /** The index of a search of schedules, and as much for its units. */
  private static final long FRONTIER_BYTES = 2 * EngineLimits.FRONTIER_INDEX_BYTES;

  /** Isolation levels have the most rows, and took 130. bench/CheckMemory.java measures it. */
  private static final long ROW_BYTES_AN_EVENT = 200;

  private QuestionMemory() {}

  /**
   * For the edges, operations, values or derived variables that any one of these lists, on a run
   * with so many events.
   */
  public static long ofRows(List<Question> questions, long events) {
    return Lists.any(
            questions,
            it ->
                it.query().hasTabularForm()
                    || !it.query().additions().isEmpty()
                    || it.query().modality() == Modality.FINALLY)
        ? ROW_BYTES_AN_EVENT * events
        : 0;
  }

  public static long of(Question question, int processes) {
    // The default budget does not pay for a frontier of that size.
    boolean mayBeWide =
        question.query().modality() == Modality.DEFINITELY
            && question.budget().orElse(0) > CheckOptions.DEFAULT_BUDGET;
    return (mayBeWide ? FRONTIER_BYTES : 0)
        + (long)
            Math.min(MOST_BYTES, BYTES_A_CASE * cases(question.query().predicate(), processes));
  }

  /** How many ways there are to bind its names of processes. */
  private static double cases(Expr expr, int processes) {
    double cases = 0;
    for (Expr child : expr.children()) {
      cases += cases(child, processes);
    }
    if (expr instanceof Expr.Aggregate aggregate) {
      for (Expr.Clause clause : aggregate.clauses()) {
        if (clause.domain() instanceof Expr.Domain.Processes
            || clause.domain() instanceof Expr.Domain.ProcessPairs) {
          cases = Math.max(1, cases) * Math.pow(processes, clause.domain().names().size());
        }
      }
    }
    return cases;
  }
}
