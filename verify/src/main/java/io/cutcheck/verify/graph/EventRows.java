package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists generators that read one event and the state before it, in one pass over the run. Each
 * expression is a column, which is filled for a stretch of a log after those that it depends on.
 */
final class EventRows {
  private static final int BLOCK = 256;

  /** The array has the row's parts, and is used again. */
  interface RowAction {
    void accept(long[] parts, boolean[] areText, int process, int event);
  }

  /** At place 0 it has the state before the stretch. */
  private record Column(long[] values, int shift, boolean isText) {}

  private record Output(
      int[] processes,
      Column filter,
      Column[] parts,
      long[] row,
      boolean[] areText,
      RowAction action) {}

  private final Run run;
  private final List<Runnable> fillers = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();
  private final Map<Object, long[]> logged = new HashMap<>();
  private int process;
  private int done;
  private int size;

  EventRows(Run run) {
    this.run = run;
  }

  boolean takes(Expr.Aggregate generator) {
    return generator.clauses().size() == 1
        && generator.domain() instanceof Expr.Domain.EventStates
        && generator.body().states().stream().allMatch(EventRows::isNear)
        && Lists.concat(generator.body().children(), generator.filter().stream().toList()).stream()
            .flatMap(Expr::descendants)
            .allMatch(this::takes);
  }

  private boolean takes(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral _, Expr.StringLiteral _, Expr.Negate _ -> true;
      case Expr.And _, Expr.InList _, Expr.Conditional _ -> true;
      case Expr.VariableOf it -> isNear(it.state()) && run.variable(it.variable()).isPresent();
      case Expr.NameOf it -> isNear(it.state());
      case Expr.StateProperty it -> isNear(it.state()) && it.property() == Expr.Property.LABEL;
      case Expr.Comparison it ->
          it.relation() == Relation.EQUAL || it.relation() == Relation.NOT_EQUAL;
      case Expr.Arithmetic it ->
          it.operator() != Expr.Operator.DIVIDE && it.operator() != Expr.Operator.REMAINDER;
      default -> false;
    };
  }

  private static boolean isNear(Expr.StateRef state) {
    return (state instanceof Expr.StateRef.Previous it ? it.state() : state)
        instanceof Expr.StateRef.Bound;
  }

  /** It must be one that this {@link #takes}. */
  void add(Expr.Aggregate generator, RowAction action) {
    Column[] parts = generator.body().children().stream().map(this::column).toArray(Column[]::new);
    boolean[] areText = new boolean[parts.length];
    for (int at = 0; at < parts.length; at++) {
      areText[at] = parts[at].isText;
    }
    outputs.add(
        new Output(
            run.matching(((Expr.Domain.EventStates) generator.domain()).glob()),
            generator.filter().map(this::column).orElseGet(() -> constant(1, false)),
            parts,
            new long[parts.length],
            areText,
            action));
  }

  void list(Meter meter) {
    for (process = 0; process < run.processes() && !outputs.isEmpty(); process++) {
      for (done = 0; done < run.length(process); done += size) {
        size = Math.min(BLOCK, run.length(process) - done);
        meter.charge(size * (2L + (fillers.size() + outputs.size()) / 4));
        fillers.forEach(Runnable::run);
        outputs.stream()
            .filter(it -> Arrays.binarySearch(it.processes, process) >= 0)
            .forEach(this::emit);
      }
    }
  }

  private void emit(Output output) {
    long[] passes = output.filter.values;
    for (int at = 0, shift = output.filter.shift, first = run.first(process) + done;
        at < size;
        at++) {
      if (passes[at + shift] != 0) {
        for (int part = 0; part < output.row.length; part++) {
          output.row[part] = output.parts[part].values[at + output.parts[part].shift];
        }
        output.action.accept(output.row, output.areText, process, first + at);
      }
    }
  }

  private Column column(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> constant(it.value(), false);
      case Expr.StringLiteral it -> constant(run.code(it.value()), true);
      case Expr.BooleanLiteral it -> constant(it.value() ? 1 : 0, false);
      case Expr.NameOf it -> logged(Expr.NameOf.class, it.state(), true);
      case Expr.StateProperty it -> logged(Expr.Property.LABEL, it.state(), true);
      case Expr.VariableOf it -> {
        Variable variable = run.variable(it.variable()).orElseThrow();
        yield logged(variable, it.state(), variable.type() == ValueType.STRING);
      }
      case Expr.Negate it ->
          arithmetic(Expr.Operator.SUBTRACT, constant(0, false), column(it.operand()));
      case Expr.Arithmetic it -> arithmetic(it.operator(), column(it.left()), column(it.right()));
      case Expr.And it ->
          it.operands().stream()
              .map(this::column)
              .reduce((one, other) -> arithmetic(Expr.Operator.MULTIPLY, one, other))
              .orElseGet(() -> constant(1, false));
      case Expr.Comparison it ->
          equalsAny(column(it.left()), List.of(it.right()), it.relation() == Relation.NOT_EQUAL);
      case Expr.InList it -> equalsAny(column(it.value()), it.literals(), it.negated());
      case Expr.Conditional it ->
          chosen(column(it.condition()), column(it.then()), column(it.otherwise()));
      default -> throw new IllegalArgumentException("it is about more than one event: " + expr);
    };
  }

  private static Column constant(long value, boolean isText) {
    long[] values = new long[BLOCK];
    Arrays.fill(values, value);
    return new Column(values, 0, isText);
  }

  private Column logged(Object source, Expr.StateRef state, boolean isText) {
    if (!logged.containsKey(source)) {
      long[] values = new long[BLOCK + 1];
      logged.put(source, values);
      fillers.add(
          switch (source) {
            case Variable variable -> () -> fill(variable, values);
            case Expr.Property _ -> () -> fillLabels(values);
            default -> () -> Arrays.fill(values, run.nameCodes()[process]);
          });
    }
    return new Column(logged.get(source), state instanceof Expr.StateRef.Bound ? 1 : 0, isText);
  }

  private void fillLabels(long[] values) {
    values[0] = 0;
    for (int at = done == 0 ? 1 : 0, before = run.first(process) + done - 1; at <= size; at++) {
      values[at] = run.label(before + at);
    }
  }

  private void fill(Variable variable, long[] values) {
    int end = variable.first(process + 1);
    int next = variable.first(process);
    for (int high = end; next < high; ) {
      int middle = next + high >>> 1;
      next = variable.state(middle) <= done ? middle + 1 : next;
      high = variable.state(middle) <= done ? high : middle;
    }
    values[0] = Run.valueAt(variable, process, done);
    for (int at = 1; at <= size; at++) {
      values[at] =
          next < end && variable.state(next) == done + at ? variable.value(next++) : values[at - 1];
    }
  }

  private Column arithmetic(Expr.Operator operator, Column left, Column right) {
    long[] values = new long[BLOCK];
    fillers.add(
        () -> {
          for (int at = 0; at < size; at++) {
            long one = left.values[at + left.shift];
            long other = right.values[at + right.shift];
            values[at] =
                operator == Expr.Operator.MULTIPLY
                    ? one * other
                    : operator == Expr.Operator.ADD ? one + other : one - other;
          }
        });
    return new Column(values, 0, false);
  }

  private Column equalsAny(Column tested, List<Expr> others, boolean negated) {
    List<Column> columns = Lists.map(others, this::column);
    long[] values = new long[BLOCK];
    long match = negated ? 0 : 1;
    fillers.add(
        () -> {
          Arrays.fill(values, 1 - match);
          for (Column other : columns) {
            for (int at = 0; at < size; at++) {
              if (tested.values[at + tested.shift] == other.values[at + other.shift]) {
                values[at] = match;
              }
            }
          }
        });
    return new Column(values, 0, false);
  }

  private Column chosen(Column condition, Column then, Column otherwise) {
    long[] values = new long[BLOCK];
    fillers.add(
        () -> {
          for (int at = 0; at < size; at++) {
            Column taken = condition.values[at + condition.shift] != 0 ? then : otherwise;
            values[at] = taken.values[at + taken.shift];
          }
        });
    return new Column(values, 0, then.isText);
  }
}
