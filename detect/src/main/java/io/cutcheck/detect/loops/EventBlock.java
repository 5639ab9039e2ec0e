package io.cutcheck.detect.loops;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Some consecutive events of one process, with each column unpacked once, and the expressions that
 * read only such an event and the state before it.
 */
final class EventBlock {
  static final int SIZE = 512;

  /** Gives its values at some places of the block, in an array of its own. */
  interface Term {
    long[] at(int[] places, int count);
  }

  private final Trace trace;
  private final StringCodes codes;

  // Each starts with the state before the block.
  private final Map<Variable, long[]> variables = new HashMap<>();
  private final long[] labels = new long[SIZE + 1];
  private final long[] names = new long[SIZE + 1];

  EventBlock(Trace trace, StringCodes codes) {
    this.trace = trace;
    this.codes = codes;
  }

  /** Whether it can be compiled, given that its children can. */
  static boolean takes(Expr expr) {
    return Lists.none(expr.states(), it -> EventScan.stepsBack(it) < 0)
        && switch (expr) {
          case Expr.VariableOf _, Expr.NameOf _, Expr.InList _ -> true;
          case Expr.Conditional _, Expr.Negate _ -> true;
          case Expr.StateProperty it -> it.property() == Expr.Property.LABEL;
          case Expr.Arithmetic it -> it.operator().compareTo(Expr.Operator.MULTIPLY) <= 0;
          case Expr.Comparison it ->
              isLiteral(it.right()) && it.relation().compareTo(Relation.NOT_EQUAL) <= 0;
          default -> isLiteral(expr);
        };
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.IntegerLiteral || expr instanceof Expr.StringLiteral;
  }

  boolean isText(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral _, Expr.NameOf _, Expr.StateProperty _ -> true;
      case Expr.VariableOf it -> trace.variables().get(it.variable()).type() == ValueType.STRING;
      case Expr.Conditional it -> isText(it.then());
      default -> false;
    };
  }

  /** Moves on to the events after a state. */
  void load(int process, int state, int size) {
    if (state == 0) {
      Arrays.fill(names, codes.nameOf(process));
    }
    labels[0] = trace.labels().codeAt(process, state);
    for (int at = 0, first = trace.events().first(process) + state; at < size; at++) {
      labels[at + 1] = trace.labels().codeOf(first + at);
    }
    variables.forEach((variable, values) -> unpack(variable, process, state, values, size));
  }

  private static void unpack(Variable variable, int process, int state, long[] values, int size) {
    long value = variable.valueAt(process, state);
    int at = 0;
    for (int next = Math.max(variable.first(process), variable.assignmentIn(process, state) + 1),
            end = variable.first(process + 1);
        next < end && variable.state(next) - state <= size;
        next++) {
      for (int changed = variable.state(next) - state; at < changed; at++) {
        values[at] = value;
      }
      value = variable.value(next);
    }
    Arrays.fill(values, at, size + 1, value);
  }

  Term compile(Expr expr) {
    return switch (expr) {
      case Expr.NameOf it -> read(names, it.state());
      case Expr.StateProperty it -> read(labels, it.state());
      case Expr.VariableOf it ->
          read(
              variables.computeIfAbsent(
                  trace.variables().get(it.variable()), _ -> new long[SIZE + 1]),
              it.state());
      case Expr.Negate it -> arithmetic(Expr.Operator.SUBTRACT, constant(0), compile(it.operand()));
      case Expr.Arithmetic it -> arithmetic(it.operator(), compile(it.left()), compile(it.right()));
      case Expr.Comparison it ->
          among(compile(it.left()), List.of(it.right()), it.relation() == Relation.NOT_EQUAL);
      case Expr.InList it -> among(compile(it.value()), it.literals(), it.negated());
      case Expr.Conditional it ->
          choice(compile(it.condition()), compile(it.then()), compile(it.otherwise()));
      default -> constant(valueOf(expr));
    };
  }

  private long valueOf(Expr literal) {
    return switch (literal) {
      case Expr.StringLiteral it -> codes.codeOf(it.value());
      case Expr.BooleanLiteral it -> it.value() ? 1 : 0;
      default -> ((Expr.IntegerLiteral) literal).value();
    };
  }

  private static Term constant(long value) {
    long[] values = new long[SIZE];
    Arrays.fill(values, value);
    return (_, _) -> values;
  }

  private static Term read(long[] column, Expr.StateRef state) {
    long[] values = new long[SIZE];
    int offset = 1 - EventScan.stepsBack(state);
    return (places, count) -> {
      for (int at = 0; at < count; at++) {
        values[at] = column[places[at] + offset];
      }
      return values;
    };
  }

  /** Without a branch, which would often be mispredicted. */
  private Term among(Term term, List<Expr> literals, boolean negated) {
    long[] wanted = literals.stream().mapToLong(this::valueOf).distinct().toArray();
    long[] values = new long[SIZE];
    long[] otherwise = constant(negated ? 1 : 0).at(null, 0);
    return (places, count) -> {
      long[] found = term.at(places, count);
      System.arraycopy(otherwise, 0, values, 0, count);
      for (long one : wanted) {
        for (int at = 0; at < count; at++) {
          long difference = found[at] ^ one;
          values[at] ^= (difference - 1 & ~difference) >>> 63;
        }
      }
      return values;
    };
  }

  /** No term of a query that fits the run passes 64 bits. */
  private static Term arithmetic(Expr.Operator operator, Term left, Term right) {
    long[] values = new long[SIZE];
    long sign = operator == Expr.Operator.SUBTRACT ? -1 : 1;
    boolean multiplies = operator == Expr.Operator.MULTIPLY;
    return (places, count) -> {
      long[] first = left.at(places, count);
      long[] second = right.at(places, count);
      for (int at = 0; at < count; at++) {
        values[at] = multiplies ? first[at] * second[at] : first[at] + sign * second[at];
      }
      return values;
    };
  }

  private static Term choice(Term condition, Term then, Term otherwise) {
    long[] values = new long[SIZE];
    return (places, count) -> {
      long[] holds = condition.at(places, count);
      long[] first = then.at(places, count);
      long[] second = otherwise.at(places, count);
      for (int at = 0; at < count; at++) {
        values[at] = first[at] & -holds[at] | second[at] & holds[at] - 1;
      }
      return values;
    };
  }
}
