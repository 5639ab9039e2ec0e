package io.cutcheck.detect.history;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * Turns a model's expression into a function of the values of these names. It throws an {@link
 * ArithmeticException} if a value leaves 64 bits.
 */
record ModelCompiler(List<String> names, ToLongFunction<String> codes) {
  ToLongFunction<long[]> compile(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> constant(it.value());
      case Expr.BooleanLiteral it -> constant(flag(it.value()));
      case Expr.StringLiteral it -> constant(codes.applyAsLong(it.value()));
      case Expr.KeyName it -> {
        int place = names.lastIndexOf(it.name());
        yield frame -> frame[place];
      }
      case Expr.Not it -> unary(it.operand(), value -> 1 - value);
      case Expr.Negate it -> unary(it.operand(), Math::negateExact);
      case Expr.Abs it -> unary(it.operand(), Math::absExact);
      case Expr.And it -> firstThatIs(0, it.operands());
      case Expr.Or it -> firstThatIs(1, it.operands());
      case Expr.Conditional it -> {
        ToLongFunction<long[]> condition = compile(it.condition());
        ToLongFunction<long[]> then = compile(it.then());
        ToLongFunction<long[]> otherwise = compile(it.otherwise());
        yield frame -> (condition.applyAsLong(frame) != 0 ? then : otherwise).applyAsLong(frame);
      }
      case Expr.Comparison it -> folded(List.of(it.left(), it.right()), comparison(it.relation()));
      case Expr.InList it -> {
        List<Long> members =
            Lists.map(it.literals(), item -> compile(item).applyAsLong(new long[0]));
        yield unary(it.value(), value -> flag(members.contains(value) != it.negated()));
      }
      case Expr.Arithmetic it -> folded(List.of(it.left(), it.right()), arithmetic(it.operator()));
      case Expr.Extreme it -> folded(it.operands(), it.greatest() ? Math::max : Math::min);
      default -> throw new IllegalArgumentException("no model has this, at " + expr.span());
    };
  }

  private static ToLongFunction<long[]> constant(long value) {
    return _ -> value;
  }

  private ToLongFunction<long[]> unary(Expr operand, LongUnaryOperator operator) {
    ToLongFunction<long[]> inner = compile(operand);
    return frame -> operator.applyAsLong(inner.applyAsLong(frame));
  }

  private ToLongFunction<long[]> folded(List<Expr> operands, LongBinaryOperator operator) {
    List<ToLongFunction<long[]>> parts = Lists.map(operands, this::compile);
    return frame -> {
      long value = parts.getFirst().applyAsLong(frame);
      for (int at = 1; at < parts.size(); at++) {
        value = operator.applyAsLong(value, parts.get(at).applyAsLong(frame));
      }
      return value;
    };
  }

  private ToLongFunction<long[]> firstThatIs(long deciding, List<Expr> operands) {
    List<ToLongFunction<long[]>> parts = Lists.map(operands, this::compile);
    return frame -> {
      for (ToLongFunction<long[]> part : parts) {
        if (part.applyAsLong(frame) == deciding) {
          return deciding;
        }
      }
      return 1 - deciding;
    };
  }

  private static LongBinaryOperator comparison(Relation relation) {
    return switch (relation) {
      case EQUAL -> (left, right) -> flag(left == right);
      case NOT_EQUAL -> (left, right) -> flag(left != right);
      case LESS -> (left, right) -> flag(left < right);
      case AT_MOST -> (left, right) -> flag(left <= right);
      case GREATER -> (left, right) -> flag(left > right);
      case AT_LEAST -> (left, right) -> flag(left >= right);
    };
  }

  private static LongBinaryOperator arithmetic(Expr.Operator operator) {
    return switch (operator) {
      case ADD -> Math::addExact;
      case SUBTRACT -> Math::subtractExact;
      case MULTIPLY -> Math::multiplyExact;
      case DIVIDE -> Math::floorDivExact;
      case REMAINDER -> Math::floorMod;
    };
  }

  private static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
