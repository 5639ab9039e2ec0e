package io.cutcheck.detect.join;

import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.RunningAggregates;
import io.cutcheck.detect.join.algebra.ScalarTranslator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Selection;
import io.cutcheck.detect.join.algebra.Stability;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.join.column.ValueCombinations;
import io.cutcheck.detect.join.interval.CutBounds;
import io.cutcheck.detect.join.scan.JoinContext;
import io.cutcheck.detect.join.scan.JoinExecution;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Span;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.JoinPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds a cut at which a predicate is true, by treating its outer {@code any}s as a relational
 * join. Real invariants are about one shard, one key or one message at a time, so their equalities
 * leave few tuples, and each tuple is about few processes.
 *
 * <p>It works on batches of cases, a column at a time (Boncz and others 2005). Names are bound one
 * after another from hashed tables, whose buckets are summarised before they are paired. Each name
 * narrows the cuts to those in which its member exists. The cases that are left are settled by
 * branch and bound with interval arithmetic. The order that narrows the cuts is a projection, onto
 * each cluster of processes and onto one chain of events, so a refutation is sound; a match is
 * tested on the real order.
 *
 * <p>Cost: the rows of the tables plus the tuples that the equalities leave, for most invariants.
 * One solver serves all questions about an order, on any threads.
 */
public final class JoinSolver {
  private final EventOrder order;
  private final ClusterClocks clusters;
  private final RunIndexes indexes;
  private final long stepsForEarlierMatch;
  private final long stepsOnWideCases;

  /** The order must be a whole run's, not a slice. */
  public JoinSolver(EventOrder order, RunIndexes indexes) {
    this(order, indexes, EngineLimits.stepsForEarlierMatch(order.events().count()), Long.MAX_VALUE);
  }

  private JoinSolver(
      EventOrder order, RunIndexes indexes, long stepsForEarlierMatch, long stepsOnWideCases) {
    this.stepsOnWideCases = stepsOnWideCases;
    this.stepsForEarlierMatch = stepsForEarlierMatch;
    this.order = order;
    this.indexes = indexes;
    this.clusters = indexes.clusters();
  }

  /** A solver that does not look for an earlier match. */
  public JoinSolver stoppingAtFirstMatch() {
    return new JoinSolver(order, indexes, 0, stepsOnWideCases);
  }

  /** A solver that soon gives up on cases that depend on many processes. */
  public JoinSolver forShortTurn() {
    return new JoinSolver(order, indexes, stepsForEarlierMatch, EngineLimits.STEPS_ON_WIDE_CASES);
  }

  /** Looks at all consistent cuts. */
  public JoinResult solve(JoinQuery query, Meter meter) {
    return solve(query, order.least(), order.greatest(), meter);
  }

  /** Looks at the consistent cuts between two of them. */
  public JoinResult solve(JoinQuery query, int[] least, int[] greatest, Meter all) {
    Meter meter = all.share(Long.MAX_VALUE); // a first match lowers its limit
    List<List<JoinPlan.Name>> loops = new ArrayList<>();
    JoinResult.Match earliest = null;
    boolean complete = true;
    for (ConjunctiveQuery alternative : query.alternatives()) {
      switch (solveOne(
          query, RunningAggregates.in(alternative), new CutRange(least, greatest), meter)) {
        case JoinResult.Match match -> {
          earliest =
              earliest == null || size(match.cut()) < size(earliest.cut()) ? match : earliest;
          meter.allowOnly(stepsForEarlierMatch);
        }
        case JoinResult.NoMatch(JoinPlan plan) -> loops.addAll(plan.loops());
        case JoinResult.Unfinished _ -> complete = false;
      }
    }
    if (earliest != null) {
      return earliest;
    }
    return complete ? noMatch(loops) : new JoinResult.Unfinished();
  }

  /**
   * Lists what some clauses select, at the consistent cuts between two. They may read no name from
   * outside. False if that is too much for a join.
   */
  public boolean list(
      List<Expr.Clause> clauses,
      List<Expr> columns,
      int[] least,
      int[] greatest,
      StringCodes codes,
      Meter meter,
      Consumer<RowCursor> action) {
    return list(clauses, columns, new CutRange(least, greatest), false, codes, meter, action);
  }

  /**
   * The same for the clauses of a {@code for}, at all cuts. A cut need not have their messages. It
   * may leave out matches that some schedule avoids.
   */
  public boolean listBindings(
      List<Expr.Clause> clauses, List<Expr> columns, Meter meter, Consumer<RowCursor> action) {
    CutRange all = new CutRange(order.least(), order.greatest());
    return list(clauses, columns, all, true, new StringCodes(order.trace()), meter, action);
  }

  private boolean list(
      List<Expr.Clause> clauses,
      List<Expr> columns,
      CutRange range,
      boolean fixesMessages,
      StringCodes codes,
      Meter meter,
      Consumer<RowCursor> action) {
    Span span = clauses.getFirst().domain().span();
    Expr whole = new Expr.Aggregate(Expr.Fold.ANY, new Expr.And(columns, span), clauses, span);
    if (whole.hasTabularForm() || JoinQuery.isTooLong(whole)) {
      return false;
    }
    Selection selection = ScalarTranslator.select(clauses, columns, order.trace(), codes);
    ColumnStore store = new ColumnStore(indexes, codes, meter);
    for (ConjunctiveQuery alternative : selection.alternatives()) {
      CutBounds bounds = new CutBounds(order, indexes, range.least(), range.greatest(), meter);
      if (!RowCursor.list(
          selection,
          alternative,
          new JoinContext(order, indexes, store, bounds, meter)
              .fixingMessages(fixesMessages ? selection.names() : List.of()),
          action)) {
        return false;
      }
    }
    return true;
  }

  /** A match through whose cuts every schedule passes. That none is found proves nothing. */
  public Optional<JoinResult.Match> unavoidableMatch(JoinQuery query, Meter meter) {
    CutRange whole = new CutRange(order.least(), order.greatest());
    for (ConjunctiveQuery alternative : query.alternatives()) {
      if (join(query, alternative, Modality.DEFINITELY, whole, meter)
          instanceof JoinResult.Match match) {
        return Optional.of(match);
      }
    }
    return Optional.empty();
  }

  /** What stays true once it is true is decided at the greatest cut, where all is known. */
  private JoinResult solveOne(
      JoinQuery query, ConjunctiveQuery alternative, CutRange range, Meter meter) {
    if (range.isSingleCut()
        || !Stability.staysTrue(alternative)
        || Lists.none(alternative.conditions(), Scalars::hasAggregate)) {
      return join(query, alternative, range, meter);
    }
    JoinResult atEnd =
        join(query, alternative, new CutRange(range.greatest(), range.greatest()), meter);
    if (atEnd instanceof JoinResult.Match
        && join(query, alternative, range, meter.share(stepsForEarlierMatch))
            instanceof JoinResult.Match earlier) {
      return earlier;
    }
    return atEnd;
  }

  private JoinResult join(
      JoinQuery query, ConjunctiveQuery alternative, CutRange range, Meter meter) {
    return join(query, alternative, Modality.POSSIBLY, range, meter);
  }

  private JoinResult join(
      JoinQuery query, ConjunctiveQuery alternative, Modality modality, CutRange whole, Meter all) {
    Meter meter = all.share(Long.MAX_VALUE); // a first match lowers its limit
    try {
      ColumnStore columns = new ColumnStore(indexes, query.codes(), meter);
      Optional<CutRange> range =
          modality == Modality.POSSIBLY
              ? whole.narrowedBy(alternative, order, columns, meter)
              : Optional.of(whole);
      if (range.isEmpty()
          || Lists.any(
              alternative.conditions(), it -> ValueCombinations.refute(it, columns, meter))) {
        return noMatch(List.of());
      }

      CutBounds bounds =
          new CutBounds(order, indexes, range.get().least(), range.get().greatest(), meter);
      JoinContext context =
          new JoinContext(order, indexes, columns, bounds, meter)
              .allowingWideCases(stepsOnWideCases);
      return new JoinExecution(alternative, context, stepsForEarlierMatch).run(modality);
    } catch (OutOfSteps _) {
      return new JoinResult.Unfinished();
    }
  }

  private JoinResult noMatch(List<List<JoinPlan.Name>> loops) {
    return new JoinResult.NoMatch(new JoinPlan(loops, clusters.clusters()));
  }

  private static long size(int[] cut) {
    return Arrays.stream(cut).asLongStream().sum();
  }
}
