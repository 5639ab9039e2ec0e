package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Evaluates a {@code distinct} or a {@code percentile} at one cut, by listing what its generator
 * yields there.
 */
final class StatisticEvaluator {
  private static final int MOST_VALUES = 1 << 25;

  private final Tabular.Statistic statistic;
  private final ExprCompiler compiler;

  /**
   * Loops remember what they have done, by all that they read. They read this too, which is new
   * each time.
   */
  private final LoopName turn = new LoopName("", null);

  private final CompiledExpr[] columns;
  private final CompiledExpr listing;

  /** The rows so far, one after another. */
  private final LongArrayList listed = new LongArrayList();

  StatisticEvaluator(Tabular.Statistic statistic, ExprCompiler compiler) {
    this.statistic = statistic;
    this.compiler = compiler;
    var loops = new AggregateCompiler(compiler.trying(List.of()), statistic.generator().clauses());
    columns = statistic.values().stream().map(loops::compile).toArray(CompiledExpr[]::new);
    List<CompiledExpr> read = new ArrayList<>(List.of(columns));
    read.add(CompiledExpr.memberOf(turn));
    if (statistic instanceof Tabular.Percentile) {
      // Two members that read alike count twice.
      loops.names.forEach(name -> read.add(CompiledExpr.memberOf(name)));
    }
    listing = loops.loops(Expr.Fold.ANY, CompiledExpr.of(this::addRow, read));
  }

  CompiledExpr compiled() {
    CompiledExpr value = CompiledExpr.of(this::evaluate, listing).binding(List.of(turn));
    if (!value.reads().isEmpty()) {
      return value;
    }
    var known = new LongArrayList(1);
    return CompiledExpr.of(
        () -> {
          if (known.isEmpty()) {
            known.add(evaluate());
          }
          return known.getLong(0);
        },
        value);
  }

  private long addRow() {
    if (listed.size() > (long) MOST_VALUES * columns.length) {
      // This package knows of no limit but the meter's.
      compiler.meter().allowOnly(0);
    }
    for (CompiledExpr column : columns) {
      listed.add(column.value());
    }
    return 0;
  }

  private long evaluate() {
    turn.member++;
    listed.clear();
    listing.value();
    compiler.meter().charge(4L * listed.size());
    return statistic instanceof Tabular.Percentile it ? percentile(it.percent()) : distinct();
  }

  /** The least value that so many in 100 do not exceed, by bisection. */
  private long percentile(int percent) {
    long[] values = listed.elements();
    int count = listed.size();
    long low = listed.longStream().min().orElse(0);
    for (long high = listed.longStream().max().orElse(0); low < high; ) {
      long middle = low + (high - low >>> 1);
      long atMost = 0;
      for (int at = 0; at < count; at++) {
        atMost += values[at] <= middle ? 1 : 0;
      }
      if (100 * atMost >= (long) percent * count) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * A place of a tuple is always a string or always an integer, so equal nodes have equal numbers
   * there.
   */
  private long distinct() {
    if (columns.length == 1) {
      return new LongOpenHashSet(listed.elements(), 0, listed.size()).size();
    }
    var nodes = new NodeNumbers(compiler.run());
    Tabular.NodeExpr shape = ((Tabular.Row) statistic.generator().body()).nodes().getFirst();
    boolean[] areText = new boolean[columns.length];
    long[] row = new long[columns.length];
    var seen = new BitSet();
    for (int at = 0; at < listed.size(); at += row.length) {
      listed.getElements(at, row, 0, row.length);
      seen.set(nodes.of(shape, row, areText, 0));
    }
    return seen.cardinality();
  }
}
