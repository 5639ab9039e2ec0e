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

  /** The stretches that are kept written out. */
  private static final long WINDOW_BYTES_AN_EVENT =
      (long) (100 * EngineLimits.KEPT_PARTS_PER_EVENT);

  private QuestionMemory() {}

  /**
   * For the edges, operations, values, derived variables or windows of any one of these, on a run
   * with so many events.
   */
  public static long ofLargest(List<Question> questions, long events) {
    boolean hasRows =
        questions.stream()
            .anyMatch(
                it ->
                    it.query().hasTabularForm()
                        || !it.query().additions().isEmpty()
                        || it.query().modality() == Modality.FINALLY);
    boolean hasWindows =
        events >= EngineLimits.LEAST_EVENTS_FOR_WINDOWS
            && questions.stream().anyMatch(QuestionMemory::isLikelyForWindows);
    return Math.max(
        hasRows ? ROW_BYTES_AN_EVENT * events : 0, hasWindows ? WINDOW_BYTES_AN_EVENT * events : 0);
  }

  /** A peak of a total whose members each depend on several processes or messages. */
  private static boolean isLikelyForWindows(Question question) {
    return question.query().modality().isPeak()
        && question
            .query()
            .predicate()
            .contains(
                it ->
                    it instanceof Expr.Aggregate total
                        && (total.fold() == Expr.Fold.COUNT || total.fold() == Expr.Fold.SUM)
                        && isOfSeveral(total));
  }

  private static boolean isOfSeveral(Expr.Aggregate total) {
    return total.clauses().size() > 1
        || total.clauses().getFirst().domain() instanceof Expr.Domain.ProcessPairs
        || Lists.any(total.children(), it -> it.contains(Expr.Aggregate.class::isInstance));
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
