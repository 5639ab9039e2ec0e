package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.QueryError;
import io.cutcheck.trace.ValueType;

/**
 * Refuses a query whose arithmetic could pass 64 bits on this run's values.
 *
 * <p>Each term gets a bound on its magnitude, bottom up: |a| + |b| for a sum or difference, |a| *
 * |b| for a product. Only arithmetic is refused; a bare value may be anything. Bounds are unsigned,
 * since the least long has the magnitude 2^63.
 *
 * <p>The first pass takes every process and message to be as large as the largest, and is enough
 * for nearly all queries. The second walks the domains, so that one huge value counts only once.
 */
final class Magnitudes {
  /** After so many terms the second pass treats the remaining aggregates as the first does. */
  private static final long MOST_TERMS = 50_000_000;

  private final Names names;
  private final Ranges ranges;
  private long termsLeft;

  private Magnitudes(Names names, Ranges ranges, long terms) {
    this.names = names;
    this.ranges = ranges;
    this.termsLeft = terms;
  }

  static void requireExact(Expr predicate, Names names, Ranges ranges) {
    try {
      new Magnitudes(names, ranges, 0).bound(predicate, null);
    } catch (QueryError _) {
      new Magnitudes(names, ranges, MOST_TERMS).bound(predicate, null);
    }
  }

  private long bound(Expr expr, Binding scope) {
    termsLeft--;
    return switch (expr) {
      case Expr.IntegerLiteral literal -> Math.abs(literal.value());
      case Expr.VariableOf read when names.variableType(read.variable()) == ValueType.INTEGER -> {
        int process = Binding.process(read.state(), scope, names.trace());
        yield magnitude(ranges.ofVariable(read.variable(), process));
      }
      case Expr.FieldOf read when names.fieldType(read.field()) == ValueType.INTEGER ->
          magnitude(ranges.ofField(read.field(), scope.find(read.message()).subject));
      case Expr.Negate negate -> add(0, bound(negate.operand(), scope), expr);
      case Expr.Abs abs -> add(0, bound(abs.operand(), scope), expr);
      case Expr.Arithmetic arithmetic -> arithmetic(arithmetic, scope);
      case Expr.Aggregate aggregate ->
          aggregate(aggregate, Binding.enter(aggregate.domain(), scope));
      default -> {
        long greatest = 0;
        for (Expr child : expr.children()) {
          greatest = greater(greatest, bound(child, scope));
        }
        yield expr instanceof Expr.Extreme || expr instanceof Expr.Conditional ? greatest : 0;
      }
    };
  }

  private long arithmetic(Expr.Arithmetic term, Binding scope) {
    long left = bound(term.left(), scope);
    long right = bound(term.right(), scope);
    return switch (term.operator()) {
      case ADD, SUBTRACT -> add(left, right, term);
      case MULTIPLY -> multiply(left, right, term);
      case DIVIDE -> Long.divideUnsigned(left + right - 1, right);
      case REMAINDER ->
          neverNegative(term.left(), scope) && Long.compareUnsigned(left, right) < 0
              ? left
              : right - 1;
    };
  }

  private boolean neverNegative(Expr expr, Binding scope) {
    return switch (expr) {
      case Expr.IntegerLiteral literal -> literal.value() >= 0;
      case Expr.VariableOf read ->
          ranges
                  .ofVariable(read.variable(), Binding.process(read.state(), scope, names.trace()))
                  .low()
              >= 0;
      case Expr.FieldOf read ->
          ranges.ofField(read.field(), scope.find(read.message()).subject).low() >= 0;
      case Expr.Arithmetic term when term.operator() != Expr.Operator.SUBTRACT ->
          term.operator() == Expr.Operator.REMAINDER
              || neverNegative(term.left(), scope) && neverNegative(term.right(), scope);
      default -> false;
    };
  }

  private long aggregate(Expr.Aggregate aggregate, Binding scope) {
    int[] processes = names.processes(aggregate.domain());
    int count = processes.length;
    long size =
        switch (aggregate.domain()) {
          case Domain.Processes _ -> count;
          case Domain.ProcessPairs _ -> count * (count - 1L);
          case Domain.MessageSet _ -> names.trace().messages().count();
          default -> throw new UnsupportedOperationException("a form of 2.0");
        };
    boolean sum = aggregate.fold() == Fold.SUM;
    long total = 0;
    long walked = 0;
    for (; walked < size && termsLeft > 0; walked++) {
      switch (aggregate.domain()) {
        case Domain.Processes _ -> scope.subject = processes[(int) walked];
        case Domain.MessageSet _ -> scope.subject = (int) walked;
        case Domain.ProcessPairs _ -> {
          scope.outer.subject = processes[(int) (walked % count)];
          scope.subject = processes[(int) ((walked + 1 + walked / count) % count)];
        }
        default -> throw new UnsupportedOperationException("a form of 2.0");
      }
      long element = element(aggregate, scope);
      total = sum ? add(total, element, aggregate) : greater(total, element);
    }
    if (walked < size) {
      long element = element(aggregate, Binding.enter(aggregate.domain(), scope));
      total =
          sum
              ? add(total, multiply(element, size - walked, aggregate), aggregate)
              : greater(total, element);
    }
    return aggregate.fold() == Fold.COUNT ? size : total;
  }

  private long element(Expr.Aggregate aggregate, Binding scope) {
    aggregate.filter().ifPresent(filter -> bound(filter, scope));
    return bound(aggregate.body(), scope);
  }

  private static long magnitude(Range range) {
    return greater(Math.abs(range.low()), Math.abs(range.high()));
  }

  private static long greater(long a, long b) {
    return Long.compareUnsigned(a, b) > 0 ? a : b;
  }

  private static long add(long a, long b, Expr term) {
    if ((a | b | (a + b)) < 0) {
      throw overflow(term);
    }
    return a + b;
  }

  private static long multiply(long a, long b, Expr term) {
    if (Math.unsignedMultiplyHigh(a, b) != 0 || a * b < 0) {
      throw overflow(term);
    }
    return a * b;
  }

  private static QueryError overflow(Expr term) {
    return new QueryError(
        "this run's values could overflow this term past 64 bits; scale them down with //",
        term.span());
  }
}
