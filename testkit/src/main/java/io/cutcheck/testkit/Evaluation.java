package io.cutcheck.testkit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Evaluates an expression at one cut, straight from its syntax tree. A value is a {@link Long} or a
 * non-empty {@link String}; every type's zero is {@code 0L}, so an unset name needs no type.
 */
final class Evaluation {
  /** The process or message that each name in reach stands for, innermost first. */
  private record Scope(String name, int subject, Scope outer) {
    int find(String wanted) {
      return name.equals(wanted) ? subject : outer.find(wanted);
    }
  }

  private final Trace trace;
  private final Events events;
  private final Messages messages;
  private final int[] cut;

  Evaluation(Trace trace, int[] cut) {
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
    this.cut = cut;
  }

  boolean isTrue(Expr predicate) {
    return truth(predicate, null);
  }

  private boolean truth(Expr expr, Scope scope) {
    return number(expr, scope) != 0;
  }

  private long number(Expr expr, Scope scope) {
    return (Long) value(expr, scope);
  }

  private Object value(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.IntegerLiteral e -> e.value();
      case Expr.BooleanLiteral e -> flag(e.value());
      case Expr.StringLiteral e -> text(e.value());
      case Expr.VariableOf e -> variable(e.variable(), process(e.state(), scope));
      case Expr.NameOf e -> trace.processNames().get(process(e.state(), scope));
      case Expr.FieldOf e -> field(e.field(), scope.find(e.message()));
      case Expr.EnvelopeOf e -> envelope(e.part(), scope.find(e.message()));
      case Expr.Not e -> flag(!truth(e.operand(), scope));
      case Expr.And e -> flag(e.operands().stream().allMatch(operand -> truth(operand, scope)));
      case Expr.Or e -> flag(e.operands().stream().anyMatch(operand -> truth(operand, scope)));
      case Expr.Conditional e ->
          value(truth(e.condition(), scope) ? e.then() : e.otherwise(), scope);
      case Expr.Comparison e -> flag(compare(e, scope));
      case Expr.InList e -> {
        Object value = value(e.value(), scope);
        yield flag(
            e.negated() != e.literals().stream().anyMatch(l -> value.equals(value(l, scope))));
      }
      case Expr.Arithmetic e ->
          calculate(e.operator(), number(e.left(), scope), number(e.right(), scope));
      case Expr.Negate e -> Math.negateExact(number(e.operand(), scope));
      case Expr.Abs e -> Math.absExact(number(e.operand(), scope));
      case Expr.Extreme e ->
          fold(
              e.greatest() ? Expr.Fold.MAX : Expr.Fold.MIN,
              e.operands().stream().mapToLong(operand -> number(operand, scope)));
      case Expr.Aggregate e ->
          fold(
              e.fold(),
              scopes(e.domain(), scope).stream()
                  .filter(inner -> e.filter().map(filter -> truth(filter, inner)).orElse(true))
                  .mapToLong(inner -> number(e.body(), inner)));
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private boolean compare(Expr.Comparison e, Scope scope) {
    Object left = value(e.left(), scope);
    Object right = value(e.right(), scope);
    return switch (e.relation()) {
      case EQUAL -> left.equals(right);
      case NOT_EQUAL -> !left.equals(right);
      case LESS -> (Long) left < (Long) right;
      case AT_MOST -> (Long) left <= (Long) right;
      case GREATER -> (Long) left > (Long) right;
      case AT_LEAST -> (Long) left >= (Long) right;
    };
  }

  private static long calculate(Expr.Operator operator, long left, long right) {
    return switch (operator) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> Math.multiplyExact(left, right);
      case DIVIDE -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
    };
  }

  private static long fold(Expr.Fold fold, LongStream values) {
    return switch (fold) {
      case ALL -> flag(values.allMatch(value -> value != 0));
      case ANY -> flag(values.anyMatch(value -> value != 0));
      case COUNT, SUM -> values.reduce(0, Math::addExact);
      case MIN -> values.min().orElse(0);
      case MAX -> values.max().orElse(0);
    };
  }

  private List<Scope> scopes(Domain domain, Scope outer) {
    List<Scope> scopes = new ArrayList<>();
    switch (domain) {
      case Domain.Processes d ->
          matching(d.glob()).forEach(p -> scopes.add(new Scope(d.name(), p, outer)));
      case Domain.ProcessPairs d ->
          matching(d.glob())
              .forEach(
                  p ->
                      matching(d.glob())
                          .filter(q -> q != p)
                          .forEach(
                              q ->
                                  scopes.add(
                                      new Scope(d.second(), q, new Scope(d.first(), p, outer)))));
      case Domain.MessageSet d ->
          IntStream.range(0, messages.count())
              .filter(this::isInFlight)
              .forEach(m -> scopes.add(new Scope(d.name(), m, outer)));
      default -> throw new UnsupportedOperationException("a form of 2.0");
    }
    return scopes;
  }

  private IntStream matching(Glob glob) {
    return IntStream.range(0, cut.length).filter(p -> glob.matches(trace.processNames().get(p)));
  }

  private boolean isInFlight(int message) {
    int receive = messages.receiveEvent(message);
    return events.isIn(messages.sendEvent(message), cut)
        && (receive == Messages.LOST || !events.isIn(receive, cut));
  }

  private int process(StateRef reference, Scope scope) {
    return switch (reference) {
      case StateRef.Bound bound -> scope.find(bound.name());
      case StateRef.Named named -> trace.processNamed(named.process());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Object variable(String name, int process) {
    Variable variable = trace.variables().get(name);
    return variable == null ? 0L : stored(variable.type(), variable.valueAt(process, cut[process]));
  }

  private Object field(String name, int message) {
    Field field = trace.fields().get(name);
    return field == null ? 0L : stored(field.type(), field.valueOf(message));
  }

  private Object envelope(Expr.Envelope part, int message) {
    return switch (part) {
      case SRC -> trace.processNames().get(events.processOf(messages.sendEvent(message)));
      case DST -> trace.processNames().get(messages.destination(message));
      case LOST -> flag(messages.receiveEvent(message) == Messages.LOST);
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Object stored(ValueType type, long value) {
    return type == ValueType.STRING ? text(trace.strings().get(value)) : value;
  }

  private static Object text(String text) {
    return text.isEmpty() ? 0L : text;
  }

  private static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
