package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.ProcessRef;
import java.util.List;
import java.util.stream.Stream;

/** What an expression reads through the names that aggregates bind. */
public final class Reads {
  private Reads() {}

  /** A variable, name, field or envelope, read through a bound name. */
  public record Read(String name, Expr leaf) {}

  /** The names that the expression uses and does not bind. */
  public static List<String> freeNames(Expr expr) {
    return free(expr).map(Read::name).distinct().toList();
  }

  /** The reads through names that the expression does not bind. */
  public static Stream<Read> free(Expr expr) {
    return switch (expr) {
      case Expr.VariableOf(ProcessRef.Bound(String name), _, _) -> Stream.of(new Read(name, expr));
      case Expr.NameOf(ProcessRef.Bound(String name), _) -> Stream.of(new Read(name, expr));
      case Expr.FieldOf field -> Stream.of(new Read(field.message(), expr));
      case Expr.EnvelopeOf envelope -> Stream.of(new Read(envelope.message(), expr));
      case Expr.Aggregate aggregate ->
          inside(aggregate).filter(read -> !bound(aggregate.domain()).contains(read.name()));
      default -> inside(expr);
    };
  }

  /** The free reads of the expression's operands. */
  public static Stream<Read> inside(Expr expr) {
    return operands(expr).stream().flatMap(Reads::free);
  }

  public static List<String> bound(Domain domain) {
    return switch (domain) {
      case Domain.Processes processes -> List.of(processes.name());
      case Domain.Pairs pairs -> List.of(pairs.first(), pairs.second());
      case Domain.InFlight inFlight -> List.of(inFlight.name());
    };
  }

  public static List<Expr> operands(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral _, Expr.BooleanLiteral _, Expr.StringLiteral _ -> List.of();
      case Expr.VariableOf _, Expr.NameOf _, Expr.FieldOf _, Expr.EnvelopeOf _ -> List.of();
      case Expr.Not not -> List.of(not.operand());
      case Expr.And and -> and.operands();
      case Expr.Or or -> or.operands();
      case Expr.Conditional it -> List.of(it.condition(), it.then(), it.otherwise());
      case Expr.Comparison comparison -> List.of(comparison.left(), comparison.right());
      case Expr.Membership membership -> List.of(membership.value());
      case Expr.Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
      case Expr.Negate negate -> List.of(negate.operand());
      case Expr.Abs abs -> List.of(abs.operand());
      case Expr.Extreme extreme -> extreme.operands();
      case Expr.Aggregate it -> Stream.concat(Stream.of(it.body()), it.filter().stream()).toList();
    };
  }
}
