package io.cutcheck.detect.loops;

import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.HybridTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/**
 * Compiles the aggregates and statistics. None can be inside itself, so each keeps its running
 * result in one place.
 */
record LoopFolds(ValueCompiler compiler, Slot outer) {
  /** 8 bytes each, or a few times that if they are told apart. */
  private static final int MOST_VALUES = 1 << 25;

  private static final class Running {
    long value;
    int count;
    HybridTable[] tables;
  }

  LongSupplier of(Expr.Aggregate aggregate) {
    var loops = new NestedLoops(compiler, aggregate.clauses(), outer);
    Expr body = aggregate.body();
    Expr.Fold fold = aggregate.fold();
    if (fold == Expr.Fold.ANY || fold == Expr.Fold.ALL) {
      loops.require(fold == Expr.Fold.ANY ? body : new Expr.Not(body, body.span()));
      BooleanSupplier some = loops.around(() -> true, List.of());
      return () -> ValueCompiler.flag(some.getAsBoolean() == (fold == Expr.Fold.ANY));
    }
    if (fold == Expr.Fold.COUNT) {
      loops.require(body);
    }
    LongSupplier term = fold == Expr.Fold.COUNT ? () -> 1 : compiler.compile(body, loops.scope());
    LongBinaryOperator combine =
        fold == Expr.Fold.MIN ? Math::min : fold == Expr.Fold.MAX ? Math::max : Math::addExact;
    var running = new Running();
    BooleanSupplier all =
        loops.around(
            () -> {
              running.value =
                  running.count == 0
                      ? term.getAsLong()
                      : combine.applyAsLong(running.value, term.getAsLong());
              running.count = 1;
              return false;
            },
            List.of(body));
    return () -> {
      running.value = 0;
      running.count = 0;
      all.getAsBoolean();
      return running.value;
    };
  }

  LongSupplier of(Tabular.Statistic statistic) {
    var loops = new NestedLoops(compiler, statistic.generator().clauses(), outer);
    LongSupplier[] values = compiler.all(statistic.values(), loops.scope());
    if (!(statistic instanceof Tabular.Percentile percentile)) {
      return distinct(loops, values, statistic.values());
    }
    var listed = new LongArrayList();
    BooleanSupplier all =
        loops.around(
            () -> {
              requireRoom(listed.size());
              listed.add(values[0].getAsLong());
              return false;
            },
            statistic.values());
    return () -> {
      listed.clear();
      all.getAsBoolean();
      Arrays.sort(listed.elements(), 0, listed.size());
      return listed.isEmpty()
          ? 0
          : listed.getLong(
              (int) Math.ceilDiv((long) percentile.percent() * listed.size(), 100) - 1);
    };
  }

  /**
   * Each place of a tuple has one type. Its values are numbered, and so are the tuples up to it.
   */
  private static LongSupplier distinct(NestedLoops loops, LongSupplier[] values, List<Expr> work) {
    var running = new Running();
    int[] sizes = new int[2 * values.length - 1];
    BooleanSupplier all =
        loops.around(
            () -> {
              long prefix = number(running.tables, sizes, 0, values[0].getAsLong());
              for (int at = 1; at < values.length; at++) {
                int last = number(running.tables, sizes, 2 * at - 1, values[at].getAsLong());
                prefix = number(running.tables, sizes, 2 * at, prefix << Integer.SIZE | last);
              }
              return false;
            },
            work);
    return () -> {
      running.tables = new HybridTable[sizes.length];
      Arrays.setAll(running.tables, _ -> new HybridTable());
      Arrays.fill(sizes, 0);
      all.getAsBoolean();
      return sizes[sizes.length - 1];
    };
  }

  private static int number(HybridTable[] tables, int[] sizes, int table, long value) {
    int number = tables[table].intern(value, sizes[table]);
    if (number == sizes[table]) {
      requireRoom(sizes[table]++);
    }
    return number;
  }

  static void requireRoom(int values) {
    if (values >= MOST_VALUES) {
      throw new TooManyRows("it would keep more than " + MOST_VALUES + " values");
    }
  }
}
