package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Tabular;
import java.util.List;

/** Keys that are equal for two expressions that differ only in where they stand in the text. */
public final class ExpressionShapes {
  private ExpressionShapes() {}

  public static Object of(Expr expr) {
    return List.of(
        expr.getClass().getName(),
        ownPart(expr),
        expr.states().stream().map(ExpressionShapes::of).toList(),
        expr.children().stream().map(ExpressionShapes::of).toList());
  }

  /** All but its children and its states. */
  private static Object ownPart(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> it.value();
      case Expr.BooleanLiteral it -> it.value();
      case Expr.StringLiteral it -> it.value();
      case Expr.VariableOf it -> it.variable();
      case Expr.StateProperty it -> it.property();
      case Expr.FieldOf it -> List.of(it.message(), it.field());
      case Expr.EnvelopeOf it -> List.of(it.message(), it.part());
      case Expr.MapEntry it -> it.map().map();
      case Expr.HasKey it -> List.of(it.map().map(), it.negated());
      case Expr.MapSize it -> it.map().map();
      case Expr.KeyName it -> it.name();
      case Expr.SameState it -> it.negated();
      case Expr.SameMessage it -> List.of(it.left(), it.right(), it.negated());
      case Expr.Comparison it -> it.relation();
      case Expr.InList it ->
          List.of(it.negated(), it.literals().stream().map(ExpressionShapes::of).toList());
      case Expr.Arithmetic it -> it.operator();
      case Expr.Extreme it -> it.greatest();
      case Tabular it -> throw it.misplaced();
      case Expr.Aggregate it ->
          List.of(it.fold(), it.clauses().stream().map(ExpressionShapes::of).toList());
      case Expr.NameOf _, Expr.Before _, Expr.Ended _, Expr.Not _, Expr.And _, Expr.Or _ -> "";
      case Expr.Conditional _, Expr.Negate _, Expr.Abs _ -> "";
    };
  }

  private static Object of(Expr.Clause clause) {
    Domain domain = clause.domain();
    Object members =
        switch (domain) {
          case Domain.Processes it -> it.glob();
          case Domain.ProcessPairs it -> it.glob();
          case Domain.EventStates it -> it.glob();
          case Domain.MessageSet it -> it.stage();
          case Domain.StateHistory it -> of(it.state());
          case Domain.PresentKeys it -> List.of(it.map().map(), of(it.map().state()));
          case Domain.AllKeys it -> it.map();
        };
    return List.of(
        domain.getClass().getName(), domain.names(), members, clause.filter().isPresent());
  }

  private static Object of(StateRef state) {
    return switch (state) {
      case StateRef.Named named -> List.of("proc", named.process());
      case StateRef.Previous previous -> List.of("prev", of(previous.state()));
      case StateRef.Receiver receiver -> List.of("receiver", receiver.message());
      case StateRef.Bound _, StateRef.Sender _ -> state;
    };
  }
}
