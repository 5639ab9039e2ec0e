package io.cutcheck.detect.loops;

import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Additions;
import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.ListingAllowance;
import io.cutcheck.query.Question;
import io.cutcheck.query.Span;
import io.cutcheck.query.fit.DerivedFit;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.AddedColumn;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.HybridTable;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Computes a question's {@link Additions}: all its derived variables in one pass over each log, and
 * the maps of values.
 */
public final class Deriver {
  private static final int STEPS_PER_PART = 2;

  /** One variable. Each event is a step of every rule in turn, after which all settle. */
  interface Rule {
    void compile(DerivedVariable variable, ValueCompiler compiler, Slot event);

    void start(int process);

    void step(int process, int state);

    void settle();
  }

  /** A column of the run, as it is stored. */
  private record Values(ValueType type, int count, IntToLongFunction at) {}

  private Deriver() {}

  /**
   * The derived variables must {@linkplain DerivedFit fit} the run. May throw {@link OutOfSteps}
   * and {@link TooManyRows}.
   *
   * @throws QueryError if a value leaves 64 bits
   */
  public static void derive(Question question, AddedColumns added, Meter meter) {
    Trace trace = added.trace();
    List<DerivedVariable> variables = question.query().additions().derived();
    var compiler =
        new ValueCompiler(
            trace, DerivedFit.schemaOf(question, trace), added.strings(), null, meter);
    Rule[] rules = variables.stream().map(it -> declare(it, added, compiler)).toArray(Rule[]::new);
    var event = new Slot(DerivedVariable.EVENT, DerivedVariable.events(new Span(0, 0)), null);
    for (int at = 0; at < rules.length; at++) {
      rules[at].compile(variables.get(at), compiler, event);
    }
    long steps =
        STEPS_PER_PART
            * variables.stream()
                .flatMap(it -> it.rules().stream())
                .flatMap(Expr::descendants)
                .count();
    for (int process = 0; process < trace.processNames().size(); process++) {
      for (Rule rule : rules) {
        rule.start(process);
      }
      for (int state = 1; state <= trace.events().countOf(process); state++) {
        compiler.charge(steps);
        event.member = Slot.state(process, state);
        for (int at = 0; at < rules.length; at++) {
          try {
            rules[at].step(process, state);
          } catch (ArithmeticException _) {
            throw DerivedFit.overflow(question.query(), variables.get(at), trace, process, state);
          }
        }
        for (Rule rule : rules) {
          rule.settle();
        }
      }
    }
  }

  private static Rule declare(
      DerivedVariable variable, AddedColumns added, ValueCompiler compiler) {
    AddedColumn column = added.add(variable.name(), variable.type().value(), variable.type().key());
    if (variable.type().hasKeys()) {
      var map = new DerivedMap(column, variable.type(), added.strings(), compiler.meter);
      compiler.maps.put(variable.name(), map);
      return map;
    }
    var scalar = new DerivedScalar(column, compiler.meter);
    compiler.scalars.put(variable.name(), scalar);
    return scalar;
  }

  /**
   * Gives the first process, from its start, each map of values. A column that the run lacks gets
   * none. May throw {@link OutOfSteps}.
   */
  public static void listValues(
      Additions additions, AddedColumns added, ListingAllowance allowance) {
    additions
        .counted()
        .forEach(
            (name, counted) -> {
              LongUnaryOperator after = LongUnaryOperator.identity();
              Expr read = counted;
              for (; read instanceof Expr.Arithmetic term; read = term.left()) {
                after = after.compose(calculation(term));
              }
              if (valuesOf(read, added) instanceof Values values
                  && values.type != ValueType.BOOLEAN) {
                allowance.read(counted, values.count);
                allowance.keep(list(added, name, values, after));
              }
            });
  }

  /** Null if the run lacks the column. */
  private static Values valuesOf(Expr read, AddedColumns added) {
    Trace trace = added.trace();
    int processes = trace.processNames().size();
    return switch (read) {
      case Expr.VariableOf it ->
          trace.variables().get(it.variable()) instanceof Variable all
              ? new Values(all.type(), all.first(processes), all::value)
              : null;
      case Expr.FieldOf it ->
          trace.fields().get(it.field()) instanceof Field all
              ? new Values(all.type(), all.size(), all::value)
              : null;
      case Expr.MapEntry it ->
          trace.maps().get(it.map().map()) instanceof MapVariable all
              ? new Values(all.type(), all.changeCount(), all::value)
              : null;
      case Expr.StateProperty _ ->
          new Values(ValueType.STRING, trace.events().count(), trace.labels()::codeOf);
      default ->
          new Values(
              ValueType.STRING,
              processes,
              process -> added.strings().add(trace.processNames().get(process)));
    };
  }

  /** A value that wraps is one key too many, and no query that fits can yield it. */
  private static LongUnaryOperator calculation(Expr.Arithmetic term) {
    long right = ((Expr.IntegerLiteral) term.right()).value();
    return switch (term.operator()) {
      case ADD -> it -> it + right;
      case SUBTRACT -> it -> it - right;
      case MULTIPLY -> it -> it * right;
      case DIVIDE -> it -> Math.floorDiv(it, right);
      case REMAINDER -> it -> Math.floorMod(it, right);
    };
  }

  /** Returns how many there are. */
  private static int list(AddedColumns added, String name, Values values, LongUnaryOperator after) {
    AddedColumn column = added.add(name, ValueType.BOOLEAN, values.type);
    var seen = new HybridTable();
    for (int at = -1; at < values.count; at++) {
      long stored = at < 0 ? 0 : values.at.applyAsLong(at);
      long value = values.type == ValueType.INTEGER ? after.applyAsLong(stored) : stored;
      if (seen.intern(value, column.size()) == column.size()) {
        column.put(0, 0, value, 1);
      }
    }
    return column.size();
  }
}
