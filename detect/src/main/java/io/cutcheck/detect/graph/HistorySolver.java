package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.SearchTooLarge;
import io.cutcheck.detect.history.ValueOverflow;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Model;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * Decides {@code not linearizable}. The registers whose values are unique go to the {@link
 * RegisterSolver}, which is polynomial, and all other keys to the {@link OrderSolver}.
 */
public final class HistorySolver {
  private final Query query;
  private final GraphContext context;
  private List<String> warnings = List.of();
  private String method = RegisterSolver.METHOD;

  private HistorySolver(Query query, GraphContext context) {
    this.query = query;
    this.context = context;
  }

  public static WholeQueryAnswer decide(
      Query query, Tabular.NotLinearizable form, GraphContext context) {
    HistorySolver solver = new HistorySolver(query, context);
    WholeQueryAnswer found;
    try {
      found = solver.decide(form);
    } catch (QueryError e) {
      QueryError located = query.source().locate(e);
      found =
          new WholeQueryAnswer(
              new Outcome.Invalid(located.getMessage(), located.span()), Optional.empty());
    } catch (OutOfSteps | TooManyRows e) {
      found = WholeQueryAnswer.of(context.incomplete(solver.method, e));
    } catch (SearchTooLarge e) {
      found =
          WholeQueryAnswer.of(context.incomplete(solver.method, new TooManyRows(e.getMessage())));
    }
    return new WholeQueryAnswer(
        found.outcome(), found.derivation(), solver.warnings, List.of(), found.anomaly());
  }

  /** The methods, for {@code explain}. */
  public static List<String> summaries() {
    return List.of(
        RegisterSolver.summary(),
        OrderSolver.METHOD + ": where values repeat, " + OrderSolver.SUMMARY);
  }

  private WholeQueryAnswer decide(Tabular.NotLinearizable form) {
    OperationTable table = new OperationTable(form, context);
    OperationRules rules = new OperationRules(form, table, context);
    warnings = rules.warnings();
    long[] writes = {};
    if (!rules.uniqueKeys.isEmpty() || rules.searchedKeys.isEmpty()) {
      WholeQueryAnswer found =
          new RegisterSolver(query.modality(), new OperationLog(table, rules.uniqueKeys), context)
              .decide();
      if (found.outcome().status() == Status.HELD || rules.searchedKeys.isEmpty()) {
        return found;
      }
      writes = ((Derivation.Linearization) found.derivation().orElseThrow()).writes();
    }
    method = OrderSolver.METHOD;
    try {
      return OrderSolver.decide(query.modality(), table, rules.searchedKeys, writes, context);
    } catch (ValueOverflow e) {
      throw new QueryError(
          Model.OVERFLOW
              + ", in the step that is called at "
              + table.placeOf(table.rows.call(e.operation())),
          table.rows.shape(e.operation()).span());
    }
  }
}
