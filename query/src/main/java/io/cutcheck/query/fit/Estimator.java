package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;

/**
 * Evaluates an expression while some of its names are still open, to a range that holds every value
 * that it could have. With nothing open and no aggregate inside, the range is one value.
 */
final class Estimator {
  private final Trace trace;
  private final Ranges ranges;
  private final Map<String, Range> codes = new HashMap<>();
  private long terms;

  Estimator(Trace trace, Ranges ranges) {
    this.trace = trace;
    this.ranges = ranges;
  }

  /** How many terms have been evaluated so far. */
  long terms() {
    return terms;
  }

  Range of(Expr expr, Binding scope) {
    terms++;
    return switch (expr) {
      case Expr.IntegerLiteral literal -> Range.of(literal.value());
      case Expr.BooleanLiteral literal -> literal.value() ? Range.TRUE : Range.FALSE;
      case Expr.StringLiteral literal -> code(literal.value());
      case Expr.VariableOf read -> variable(read, scope);
      case Expr.NameOf name -> name(Binding.process(name.state(), scope, trace));
      case Expr.FieldOf read -> ranges.ofField(read.field(), scope.find(read.message()).subject);
      case Expr.EnvelopeOf read -> envelope(read.part(), scope.find(read.message()).subject);
      case Expr.Not not -> of(not.operand(), scope).not();
      case Expr.And and -> combine(and.operands(), scope, Math::min);
      case Expr.Or or -> combine(or.operands(), scope, Math::max);
      case Expr.Extreme extreme ->
          combine(extreme.operands(), scope, extreme.greatest() ? Math::max : Math::min);
      case Expr.Conditional choice -> choose(choice, scope);
      case Expr.Comparison comparison -> compare(comparison, scope);
      case Expr.InList membership -> member(membership, scope);
      case Expr.Arithmetic term -> arithmetic(term, scope);
      case Expr.Negate negate -> exact(of(negate.operand(), scope), Range.of(-1), (a, b) -> a * b);
      case Expr.Abs abs -> exact(of(abs.operand(), scope), Range.of(0), (a, _) -> Math.abs(a));
      case Expr.Aggregate aggregate ->
          aggregate.fold() == Fold.ALL || aggregate.fold() == Fold.ANY ? Range.MAYBE : Range.ANY;
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Range variable(Expr.VariableOf read, Binding scope) {
    int process = Binding.process(read.state(), scope, trace);
    int state =
        read.state() instanceof StateRef.Bound(String name) ? scope.find(name).state : Binding.OPEN;
    Variable variable = trace.variables().get(read.variable());
    return state == Binding.OPEN || variable == null
        ? ranges.ofVariable(read.variable(), process)
        : Range.of(variable.valueAt(process, state));
  }

  private Range envelope(Expr.Envelope part, int message) {
    if (message == Binding.OPEN) {
      return part == Expr.Envelope.LOST ? Range.MAYBE : Range.ANY;
    }
    Messages messages = trace.messages();
    return switch (part) {
      case SRC -> name(trace.events().processOf(messages.sendEvent(message)));
      case DST -> name(messages.destination(message));
      case LOST -> messages.receiveEvent(message) == Messages.LOST ? Range.TRUE : Range.FALSE;
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Range name(int process) {
    return process == Binding.OPEN ? Range.ANY : code(trace.processNames().get(process));
  }

  /** Strings that the run lacks get codes of their own, below zero. */
  private Range code(String value) {
    Range known = codes.get(value);
    if (known == null) {
      int code = trace.strings().codeOf(value);
      known = Range.of(code >= 0 ? code : -1 - codes.size());
      codes.put(value, known);
    }
    return known;
  }

  /** For an operator that is monotone in both operands. */
  private Range combine(List<Expr> operands, Binding scope, LongBinaryOperator operator) {
    Range result = of(operands.getFirst(), scope);
    for (int index = 1; index < operands.size(); index++) {
      Range next = of(operands.get(index), scope);
      result =
          new Range(
              operator.applyAsLong(result.low(), next.low()),
              operator.applyAsLong(result.high(), next.high()));
    }
    return result;
  }

  private Range choose(Expr.Conditional choice, Binding scope) {
    Range condition = of(choice.condition(), scope);
    return condition.isExact()
        ? of(condition.low() == 1 ? choice.then() : choice.otherwise(), scope)
        : of(choice.then(), scope).union(of(choice.otherwise(), scope));
  }

  private Range compare(Expr.Comparison comparison, Binding scope) {
    Range left = of(comparison.left(), scope);
    Range right = of(comparison.right(), scope);
    return switch (comparison.relation()) {
      case EQUAL -> left.equalTo(right);
      case NOT_EQUAL -> left.equalTo(right).not();
      case LESS -> left.lessThan(right);
      case AT_LEAST -> left.lessThan(right).not();
      case GREATER -> right.lessThan(left);
      case AT_MOST -> right.lessThan(left).not();
    };
  }

  private Range member(Expr.InList membership, Binding scope) {
    Range value = of(membership.value(), scope);
    Range found = Range.FALSE;
    for (Expr literal : membership.literals()) {
      Range equal = value.equalTo(of(literal, scope));
      found = equal.low() + equal.high() > found.low() + found.high() ? equal : found;
    }
    return membership.negated() ? found.not() : found;
  }

  private Range arithmetic(Expr.Arithmetic term, Binding scope) {
    LongBinaryOperator operator =
        switch (term.operator()) {
          case ADD -> Long::sum;
          case SUBTRACT -> (a, b) -> a - b;
          case MULTIPLY -> (a, b) -> a * b;
          case DIVIDE -> Math::floorDiv;
          case REMAINDER -> Math::floorMod;
        };
    return exact(of(term.left(), scope), of(term.right(), scope), operator);
  }

  private static Range exact(Range left, Range right, LongBinaryOperator operator) {
    return left.isExact() && right.isExact()
        ? Range.of(operator.applyAsLong(left.low(), right.low()))
        : Range.ANY;
  }
}
