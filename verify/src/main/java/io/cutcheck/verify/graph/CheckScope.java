package io.cutcheck.verify.graph;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.CutEvaluator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What one check of one verdict works with. */
public record CheckScope(JoinChecker joins, ClockSkew skew, Meter meter) {
  Run run() {
    return joins.clocks().run();
  }

  HappenedBefore order() {
    return joins.clocks().order(skew);
  }

  CutEvaluator at(int[] cut) {
    return new CutEvaluator(run(), cut, skew, meter);
  }

  int[] leastCutWith(IntList events) {
    return Arrays.copyOf(
        CutInterval.whole(order()).with(meter, events.toIntArray()).orElseThrow().lower(),
        run().processes());
  }

  CheckScope within(long steps) {
    return new CheckScope(joins, skew, meter.share(steps));
  }

  /** Tells whether one event is another, or is before it. */
  interface EventOrdering {
    boolean isNoLater(int event, int other);
  }

  EventOrdering ordering() {
    Run run = run();
    Precedence precedence = new Precedence(order(), List.of(), meter);
    return (event, other) -> {
      meter.charge(2);
      return precedence.needs(
          run.processOf(other), run.number(other), run.processOf(event), run.number(event));
    };
  }

  /**
   * Reads a state from two columns of a row, as its event; a state 0 as its process's complement.
   */
  interface RowTimes {
    int at(long[] row, int column);
  }

  RowTimes times() {
    Run run = run();
    Long2IntOpenHashMap processes = new Long2IntOpenHashMap();
    run.names().forEach(name -> processes.put(run.code(name), processes.size()));
    return (row, column) -> {
      int process = processes.get(row[column]);
      return row[column + 1] == 0 ? ~process : run.first(process) + (int) row[column + 1] - 1;
    };
  }

  /** Whether the join rule can list its rows. */
  static boolean isJoinable(Expr.Aggregate generator) {
    return generator
            .descendants()
            .noneMatch(it -> it instanceof Tabular.Graph || it instanceof Tabular.Statistic)
        && UnboundNames.of(generator).isEmpty();
  }

  /** The clauses, with more conditions on their bindings. */
  static List<Expr.Clause> restricted(List<Expr.Clause> clauses, List<Expr> conditions) {
    Expr.Clause last = clauses.getLast();
    Expr all =
        new Expr.And(
            Stream.concat(last.filter().stream(), conditions.stream()).toList(),
            last.domain().span());
    return Stream.concat(
            clauses.stream().limit(clauses.size() - 1),
            Stream.of(new Expr.Clause(last.domain(), Optional.of(all))))
        .toList();
  }
}
