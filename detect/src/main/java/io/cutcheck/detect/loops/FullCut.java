package io.cutcheck.detect.loops;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Evaluates what fits a run at its full cut. The expressions may have no graph. Each method may
 * throw {@link OutOfSteps} and {@link TooManyValues}.
 */
public final class FullCut {
  private final ValueCompiler compiler;

  /**
   * @param unset the types of what the run may lack
   */
  public FullCut(EventOrder order, RunIndexes indexes, Map<String, UnsetType> unset, Meter meter) {
    Trace trace = order.trace();
    Reachability[] made = new Reachability[1];
    ValueCompiler.Order before =
        (process, state, laterProcess, laterState) -> {
          if (made[0] == null) {
            made[0] = new Reachability(order, indexes.clusters(), meter);
          }
          return made[0].isBefore(process, state, laterProcess, laterState);
        };
    compiler =
        new ValueCompiler(
            trace, new RunSchema(trace, unset), trace.strings().extensible(), before, meter);
  }

  public long value(Expr expr) {
    return compiler.compile(expr, null).getAsLong();
  }

  /** Passes on the values of each row that a generator yields, as Longs, Booleans and Strings. */
  public void forEachRow(Expr.Aggregate generator, Consumer<List<Object>> action) {
    var loops = new NestedLoops(compiler, generator.clauses(), null);
    List<Expr> columns = generator.body().children();
    LongSupplier[] values = compiler.all(columns, loops.scope());
    List<ValueType> types = Lists.map(columns, it -> compiler.typeOf(it, loops.scope()));
    loops
        .around(
            () -> {
              List<Object> row = new ArrayList<>(values.length);
              for (int at = 0; at < values.length; at++) {
                row.add(typed(types.get(at), values[at].getAsLong()));
              }
              action.accept(row);
              return false;
            },
            columns)
        .getAsBoolean();
  }

  private Object typed(ValueType type, long value) {
    return switch (type) {
      case INTEGER -> value;
      case BOOLEAN -> value != 0;
      case STRING -> compiler.strings.get(value);
    };
  }
}
