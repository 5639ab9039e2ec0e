package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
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
      case Expr.VariableOf(StateRef.Bound(String name), _, _) -> Stream.of(new Read(name, expr));
      case Expr.NameOf(StateRef.Bound(String name), _) -> Stream.of(new Read(name, expr));
      case Expr.FieldOf field -> Stream.of(new Read(field.message(), expr));
      case Expr.EnvelopeOf envelope -> Stream.of(new Read(envelope.message(), expr));
      case Expr.Aggregate aggregate ->
          inside(aggregate).filter(read -> !bound(aggregate.domain()).contains(read.name()));
      default -> inside(expr);
    };
  }

  /** The free reads of the expression's operands. */
  public static Stream<Read> inside(Expr expr) {
    return expr.children().stream().flatMap(Reads::free);
  }

  public static List<String> bound(Domain domain) {
    return switch (domain) {
      case Domain.Processes processes -> List.of(processes.name());
      case Domain.ProcessPairs pairs -> List.of(pairs.first(), pairs.second());
      case Domain.MessageSet inFlight -> List.of(inFlight.name());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }
}
