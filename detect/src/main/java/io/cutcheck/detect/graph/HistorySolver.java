package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.OverflowSearch;
import io.cutcheck.detect.history.SearchTooLarge;
import io.cutcheck.detect.history.ValueOverflow;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Model;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Decides {@code not linearizable}. Under a skew, the {@link TimestampSolver} has the first try.
 * The registers whose values are unique then go to the {@link RegisterSolver}, which is polynomial,
 * and all other keys to the {@link OrderSolver}.
 */
public final class HistorySolver {
  private static final long STEPS_FOR_OVERFLOW = 50_000_000;

  private final Query query;
  private final ClockSkew skew;
  private final GraphContext plain;
  private final Supplier<GraphContext> ticked;
  private List<String> warnings = List.of();
  private String method = RegisterSolver.METHOD;

  private HistorySolver(
      Query query, ClockSkew skew, GraphContext plain, Supplier<GraphContext> ticked) {
    this.query = query;
    this.skew = skew;
    this.plain = plain;
    this.ticked = ticked;
  }

  /**
   * @param skew unbounded, if it orders no events
   * @param ticked gives the context under it
   */
  public static WholeQueryAnswer decide(
      Query query,
      ClockSkew skew,
      GraphContext context,
      Supplier<GraphContext> ticked,
      int threads) {
    HistorySolver solver = new HistorySolver(query, skew, context, ticked);
    WholeQueryAnswer found;
    try {
      found = solver.decide((Tabular.NotLinearizable) query.predicate(), threads);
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
        TimestampSolver.METHOD + ": under a skew, " + TimestampSolver.SUMMARY,
        RegisterSolver.summary(),
        OrderSolver.METHOD + ": where values repeat, " + OrderSolver.SUMMARY);
  }

  private WholeQueryAnswer decide(Tabular.NotLinearizable form, int threads) {
    OperationTable table =
        new OperationTable(
            form, form.contains(Expr.Before.class::isInstance) ? ticked.get() : plain);
    OperationRules rules = new OperationRules(form, table, plain, ticked);
    warnings = rules.warnings(skew.isBounded());
    boolean possibly = query.modality() == Modality.POSSIBLY;
    BitSet all = new BitSet();
    all.set(0, table.keys());
    seekOverflow(table, all);
    if (skew.bound().filter(it -> !possibly || it.signum() == 0).isPresent()
        && TimestampSolver.tryKeys(table, plain.trace(), possibly, threads, plain.meter())
                .orElse(null)
            instanceof TimestampSolver quick) {
      BitSet open = quick.open();
      if (open.isEmpty()) {
        return quick.passes();
      }
      // A failure among a few keys spares the rest, but a pass needs one proof for all.
      if (open.stream().map(table::countOf).sum() < table.sorted.length / 2
          && inAllSchedules(table, rules, open) instanceof WholeQueryAnswer found
          && found.outcome().status() == Status.HELD) {
        return found;
      }
    }
    return inAllSchedules(table, rules, all);
  }

  private WholeQueryAnswer inAllSchedules(OperationTable table, OperationRules rules, BitSet keys) {
    GraphContext context = ticked.get();
    OperationRules.KeyKinds kinds = rules.kindsOf(keys);
    long[] writes = {};
    if (!kinds.unique().isEmpty() || kinds.searched().isEmpty()) {
      method = RegisterSolver.METHOD;
      WholeQueryAnswer found =
          new RegisterSolver(query.modality(), new OperationLog(table, kinds.unique()), context)
              .decide();
      if (found.outcome().status() == Status.HELD || kinds.searched().isEmpty()) {
        return found;
      }
      writes = ((Derivation.Linearization) found.derivation().orElseThrow()).writes();
    }
    method = OrderSolver.METHOD;
    try {
      return OrderSolver.decide(query.modality(), table, kinds.searched(), writes, context);
    } catch (ValueOverflow e) {
      throw refusal(e, table);
    }
  }

  /** If that takes too long, only the orders that are tried can show one. */
  private void seekOverflow(OperationTable table, BitSet keys) {
    Meter share = plain.meter().share(Math.min(STEPS_FOR_OVERFLOW, plain.meter().remaining() / 4));
    try {
      if (OverflowSearch.isNeeded(
          table.rows, keys.stream().map(table::countOf).max().orElse(0), share)) {
        KeyHistories histories =
            new KeyHistories(table, keys, ticked.get().order(), share).inEverySchedule();
        keys.stream().forEach(key -> OverflowSearch.run(histories.of(key), share));
      }
    } catch (ValueOverflow e) {
      throw refusal(e, table);
    } catch (OutOfSteps | TooManyRows _) {
      plain.meter().charge(0);
    }
  }

  private static QueryError refusal(ValueOverflow overflow, OperationTable table) {
    return new QueryError(
        Model.OVERFLOW
            + ", in the step that is called at "
            + table.placeOf(table.rows.call(overflow.operation())),
        table.rows.shape(overflow.operation()).span());
  }
}
