package io.cutcheck.query;

import java.util.List;
import java.util.Optional;

/** The syntax tree of a predicate, as it was written, but for long sums: those are regrouped. */
public sealed interface Expr {
  Span span();

  /** The expressions directly inside this one. */
  default List<Expr> children() {
    return switch (this) {
      case IntegerLiteral _, BooleanLiteral _, StringLiteral _ -> List.of();
      case VariableOf _, NameOf _, FieldOf _, EnvelopeOf _ -> List.of();
      case Not not -> List.of(not.operand());
      case And and -> and.operands();
      case Or or -> or.operands();
      case Conditional choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case Membership membership -> List.of(membership.value());
      case Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
      case Negate negate -> List.of(negate.operand());
      case Abs abs -> List.of(abs.operand());
      case Extreme extreme -> extreme.operands();
      case Aggregate aggregate ->
          aggregate.filter().isPresent()
              ? List.of(aggregate.body(), aggregate.filter().get())
              : List.of(aggregate.body());
    };
  }

  /** A decimal integer. A minus sign directly before one is part of it. */
  record IntegerLiteral(long value, Span span) implements Expr {}

  record BooleanLiteral(boolean value, Span span) implements Expr {}

  record StringLiteral(String value, Span span) implements Expr {}

  /** {@code p.x}: a variable of a process. */
  record VariableOf(ProcessRef process, String variable, Span span) implements Expr {}

  /** {@code name(p)}. */
  record NameOf(ProcessRef process, Span span) implements Expr {}

  /** {@code m.x}: a field of the message that an aggregate binds to that name. */
  record FieldOf(String message, String field, Span span) implements Expr {}

  /** {@code src(m)}, {@code dst(m)} or {@code lost(m)}. */
  record EnvelopeOf(String message, Envelope part, Span span) implements Expr {}

  record Not(Expr operand, Span span) implements Expr {}

  record And(List<Expr> operands, Span span) implements Expr {}

  record Or(List<Expr> operands, Span span) implements Expr {}

  /** {@code then if condition else otherwise}. */
  record Conditional(Expr condition, Expr then, Expr otherwise, Span span) implements Expr {}

  record Comparison(Relation relation, Expr left, Expr right, Span span) implements Expr {}

  /** {@code value in [literals]}, or {@code not in}. */
  record Membership(Expr value, List<Expr> literals, boolean negated, Span span) implements Expr {}

  /** The right side of a division or remainder is a positive {@link IntegerLiteral}. */
  record Arithmetic(Operator operator, Expr left, Expr right, Span span) implements Expr {}

  record Negate(Expr operand, Span span) implements Expr {}

  record Abs(Expr operand, Span span) implements Expr {}

  /** {@code max(a, b, ...)} or {@code min(a, b, ...)}. */
  record Extreme(boolean greatest, List<Expr> operands, Span span) implements Expr {}

  /** {@code fold(body for ... in domain if filter)}. */
  record Aggregate(Fold fold, Expr body, Domain domain, Optional<Expr> filter, Span span)
      implements Expr {}

  /** Which process a variable is read from. */
  sealed interface ProcessRef {
    /** The process that an aggregate binds to this name. */
    record Bound(String name) implements ProcessRef {}

    /** {@code proc("n1")}. */
    record Named(String process, Span span) implements ProcessRef {}
  }

  /** What an aggregate ranges over, with the names that it binds. Plain procs is the glob "*". */
  sealed interface Domain {
    Span span();

    default boolean binds(String name) {
      return switch (this) {
        case Processes processes -> processes.name().equals(name);
        case Pairs pairs -> pairs.first().equals(name) || pairs.second().equals(name);
        case InFlight inFlight -> inFlight.name().equals(name);
      };
    }

    record Processes(String name, Glob glob, Span span) implements Domain {}

    record Pairs(String first, String second, Glob glob, Span span) implements Domain {}

    record InFlight(String name, Span span) implements Domain {}
  }

  enum Envelope {
    SRC,
    DST,
    LOST
  }

  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER
  }

  enum Fold {
    ALL,
    ANY,
    COUNT,
    SUM,
    MIN,
    MAX
  }
}
