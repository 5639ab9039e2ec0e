package io.cutcheck.verify.derive;

import io.cutcheck.query.Additions;
import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.ListingAllowance;
import io.cutcheck.query.Question;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Computes a question's {@link Additions} without the engine. */
public final class DerivedColumns {
  private static final int MOST_CHANGES = 1 << 26;

  private final LogReplay replay;
  private final RuleCompiler compiler;
  private final List<Runnable> starts = new ArrayList<>();
  private final List<Runnable> steps = new ArrayList<>();

  private DerivedColumns(Run run, Question question, Meter meter) {
    replay = new LogReplay(run, question.unset());
    compiler = new RuleCompiler(replay, meter, Map.of());
  }

  /**
   * The derived variables must fit the run.
   *
   * @throws ArithmeticException if a value leaves 64 bits
   * @throws OutOfSteps if the meter runs out first
   */
  public static ComputedColumns derive(Run run, Question question, Meter meter) {
    run.auditOrder();
    var columns = new DerivedColumns(run, question, meter);
    List<DerivedVariable> variables = question.query().additions().derived();
    variables.forEach(it -> columns.replay.declare(it.name(), it.type()));
    List<ComputedColumn> computed = new ArrayList<>();
    for (DerivedVariable variable : variables) {
      var column = new ComputedColumn(variable.name(), variable.type());
      computed.add(column);
      if (variable.step().isPresent()) {
        columns.addPlain(variable, column);
      } else {
        columns.addMap(variable, column);
      }
    }
    Runnable[] steps = columns.steps.toArray(Runnable[]::new);
    columns.replay.run(
        () -> columns.starts.forEach(Runnable::run),
        () -> {
          meter.poll(steps.length);
          for (Runnable step : steps) {
            step.run();
          }
        });
    return new ComputedColumns(run, computed);
  }

  private void addPlain(DerivedVariable variable, ComputedColumn column) {
    ReplayedValue value = replay.named(variable.name());
    long initial = compiler.number(variable.initial()).getAsLong();
    LongSupplier step = compiler.number(variable.step().orElseThrow());
    starts.add(
        () -> {
          value.reset(initial);
          column.assign(replay.process, 0, initial);
        });
    steps.add(
        () -> {
          value.after = step.getAsLong();
          if (value.after != value.before) {
            column.assign(replay.process, replay.state, value.after);
          }
        });
  }

  private void addMap(DerivedVariable variable, ComputedColumn column) {
    ReplayedValue map = replay.named(variable.name());
    var lost = new LongLinkedOpenHashSet();
    var taken = new Long2LongLinkedOpenHashMap();
    BooleanSupplier removing =
        rows(
            variable.remove(),
            map,
            (key, _) ->
                () -> {
                  lost.add(key.getAsLong());
                  return false;
                });
    BooleanSupplier putting =
        rows(
            variable.put(),
            map,
            (key, value) ->
                () -> {
                  long at = key.getAsLong();
                  long offered = value.getAsLong();
                  taken.put(
                      at,
                      taken.containsKey(at)
                          ? greater(taken.get(at), offered, map.isText)
                          : offered);
                  return false;
                });
    steps.add(
        () -> {
          removing.getAsBoolean();
          putting.getAsBoolean();
          while (!lost.isEmpty()) {
            long key = lost.removeFirstLong();
            if (map.entriesBefore.containsKey(key) && !taken.containsKey(key)) {
              map.change(key, 0, true);
              column.remove(replay.process, replay.state, key);
            }
          }
          while (!taken.isEmpty()) {
            long key = taken.firstLongKey();
            long value = taken.removeFirstLong();
            if (map.entriesBefore.getOrDefault(key, ~value) != value) {
              map.change(key, value, false);
              column.put(replay.process, replay.state, key, value);
            }
          }
          if (column.size() > MOST_CHANGES) {
            compiler.meter().allowOnly(0);
          }
        });
  }

  /** The action is given a row's key and its last value. */
  private BooleanSupplier rows(
      Optional<Expr.Aggregate> generator,
      ReplayedValue map,
      BiFunction<LongSupplier, LongSupplier, BooleanSupplier> action) {
    if (generator.isEmpty()) {
      return () -> false;
    }
    List<Expr> row = generator.get().body().children();
    return compiler.loops(
        generator.get().clauses(),
        inner ->
            action.apply(
                map.hasTextKeys ? inner.text(row.getFirst()) : inner.number(row.getFirst()),
                inner.number(row.getLast())));
  }

  private long greater(long one, long other, boolean areTexts) {
    if (!areTexts) {
      return Math.max(one, other);
    }
    String a = replay.run.text(one);
    String b = replay.run.text(other);
    int at = 0;
    while (at < Math.min(a.length(), b.length()) && a.codePointAt(at) == b.codePointAt(at)) {
      at += Character.charCount(a.codePointAt(at));
    }
    return at == b.length() || at < a.length() && a.codePointAt(at) > b.codePointAt(at)
        ? one
        : other;
  }

  /**
   * For each column that a {@code distinct} counts and that the run has: its values and its zero,
   * as keys of the first process.
   *
   * @throws OutOfSteps if the allowance runs out first
   */
  public static ComputedColumns listValues(
      Run run, Additions additions, ListingAllowance allowance) {
    List<ComputedColumn> computed = new ArrayList<>();
    for (Map.Entry<String, Expr> entry : additions.counted().entrySet()) {
      LongStream stored = LongStream.empty();
      Optional<ValueType> type = Optional.of(ValueType.STRING);
      Deque<Expr.Arithmetic> terms = new ArrayDeque<>();
      Expr read = entry.getValue();
      while (read instanceof Expr.Arithmetic term) {
        terms.push(term);
        read = term.left();
      }
      switch (read) {
        case Expr.VariableOf it -> {
          type = run.variableType(it.variable());
          if (run.variable(it.variable()).orElse(null) instanceof Variable all) {
            stored = IntStream.range(0, all.first(run.processes())).mapToLong(all::value);
          }
        }
        case Expr.FieldOf it -> {
          type = run.fieldType(it.field());
          stored = IntStream.range(0, run.messages()).mapToLong(run.field(it.field()));
        }
        case Expr.MapEntry it -> {
          type = run.map(it.map().map()).map(MapChanges::type);
          if (run.map(it.map().map()).orElse(null) instanceof MapChanges all) {
            stored = IntStream.range(0, all.first(run.processes())).mapToLong(all::value);
          }
        }
        case Expr.StateProperty _ ->
            stored = IntStream.range(0, run.events()).mapToLong(run::label);
        default -> stored = run.names().stream().mapToLong(run::code);
      }
      if (type.filter(it -> it != ValueType.BOOLEAN).isPresent()) {
        var column =
            new ComputedColumn(entry.getKey(), new UnsetType(ValueType.BOOLEAN, type.get()));
        computed.add(column);
        long[] values = LongStream.concat(LongStream.of(0), stored).toArray();
        allowance.read(entry.getValue(), values.length - 1);
        if (type.get() == ValueType.INTEGER) {
          terms.forEach(term -> Arrays.setAll(values, at -> calculate(values[at], term)));
        }
        LongSet yielded = new LongOpenHashSet();
        Arrays.stream(values).forEach(yielded::add);
        allowance.keep(yielded.size());
        yielded.forEach(value -> column.put(0, 0, value, 1));
      }
    }
    return new ComputedColumns(run, computed);
  }

  /** What wraps can't be yielded by a query that fits the run. */
  private static long calculate(long left, Expr.Arithmetic term) {
    long right = ((Expr.IntegerLiteral) term.right()).value();
    return switch (term.operator()) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
    };
  }
}
