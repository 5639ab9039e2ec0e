package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.verify.run.Run;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds the predicates that stay true once they are true, as the cut grows. Such a predicate is
 * true somewhere in a box only if it is true at the box's greatest cut. A <em>trend</em> is a set
 * of two bits: whether a value may rise, and whether it may fall.
 *
 * @param current the names that stand for states at the cut
 */
record CutTrend(Run run, Set<String> current) {
  private static final int STEADY = 0;
  private static final int RISES = 1;
  private static final int FALLS = 2;
  private static final int ANY_WAY = RISES | FALLS;

  static boolean isStable(Run run, Expr predicate) {
    return (new CutTrend(run, Set.of()).of(predicate) & FALLS) == 0;
  }

  private int of(Expr expr) {
    return switch (expr) {
      case Expr.Ended _ -> RISES;
      case Expr.NameOf _ -> STEADY;
      case Expr.VariableOf it -> moves(it.state()) && changes(it.variable()) ? ANY_WAY : STEADY;
      case Expr.Not _, Expr.Negate _ -> opposite(ofChildren(expr));
      case Expr.And _, Expr.Or _, Expr.Extreme _ -> ofChildren(expr);
      case Expr.Comparison it ->
          switch (it.relation()) {
            case GREATER, AT_LEAST -> of(it.left()) | opposite(of(it.right()));
            case LESS, AT_MOST -> opposite(of(it.left())) | of(it.right());
            case EQUAL, NOT_EQUAL -> either(ofChildren(expr));
          };
      case Expr.Arithmetic it -> ofArithmetic(it);
      case Expr.Aggregate it -> ofAggregate(it);
      default -> expr.states().stream().anyMatch(this::moves) ? ANY_WAY : either(ofChildren(expr));
    };
  }

  private int ofChildren(Expr expr) {
    return expr.children().stream().mapToInt(this::of).reduce(STEADY, (a, b) -> a | b);
  }

  private int ofArithmetic(Expr.Arithmetic it) {
    return switch (it.operator()) {
      case ADD, DIVIDE -> ofChildren(it);
      case SUBTRACT -> of(it.left()) | opposite(of(it.right()));
      case MULTIPLY ->
          it.children().stream()
                  .anyMatch(
                      side -> side instanceof Expr.IntegerLiteral(long factor, _) && factor >= 0)
              ? ofChildren(it)
              : either(ofChildren(it));
      case REMAINDER -> either(ofChildren(it));
    };
  }

  private int ofAggregate(Expr.Aggregate aggregate) {
    CutTrend inner = new CutTrend(run, new HashSet<>(current));
    int members = STEADY;
    for (Expr.Clause clause : aggregate.clauses()) {
      Domain domain = clause.domain();
      members |= inner.ofDomain(domain);
      domain.names().forEach(inner.current::remove);
      if (domain instanceof Domain.Processes || domain instanceof Domain.ProcessPairs) {
        inner.current.addAll(domain.names());
      }
      members |= clause.filter().map(inner::of).orElse(STEADY);
    }
    int body = inner.of(aggregate.body());
    return switch (aggregate.fold()) {
      case ANY, COUNT -> body | members;
      case ALL -> body | opposite(members);
      case SUM, MAX ->
          body | (members == STEADY || isNeverNegative(aggregate.body()) ? members : ANY_WAY);
      case MIN -> body | either(members);
    };
  }

  private int ofDomain(Domain domain) {
    return switch (domain) {
      case Domain.Processes _, Domain.ProcessPairs _, Domain.AllKeys _ -> STEADY;
      case Domain.EventStates _ -> RISES;
      case Domain.MessageSet it -> it.stage() == Expr.MessageStage.IN_FLIGHT ? ANY_WAY : RISES;
      case Domain.StateHistory it -> moves(it.state()) ? RISES : STEADY;
      case Domain.PresentKeys it -> moves(it.map().state()) ? ANY_WAY : STEADY;
    };
  }

  private boolean moves(StateRef state) {
    return state.boundName().map(current::contains).orElse(true);
  }

  private boolean changes(String variable) {
    return IntStream.range(0, run.processes())
        .mapToObj(process -> run.assignments(variable, process))
        .anyMatch(
            it ->
                IntStream.range(0, it.size())
                    .anyMatch(
                        i -> it.state(i) > 0 && it.value(i) != (i == 0 ? 0 : it.value(i - 1))));
  }

  private boolean isNeverNegative(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> it.value() >= 0;
      case Expr.Abs _, Expr.MapSize _, Expr.EnvelopeOf _ -> true;
      case Expr.FieldOf it -> {
        IntToLongFunction field = run.field(it.field());
        yield IntStream.range(0, run.messages())
            .allMatch(message -> field.applyAsLong(message) >= 0);
      }
      case Expr.Conditional it -> isNeverNegative(it.then()) && isNeverNegative(it.otherwise());
      case Expr.Arithmetic it ->
          it.operator() != Expr.Operator.SUBTRACT
              && isNeverNegative(it.left())
              && isNeverNegative(it.right());
      case Expr.Aggregate it -> it.fold() == Expr.Fold.COUNT || isNeverNegative(it.body());
      default -> false;
    };
  }

  private static int opposite(int trend) {
    return trend == RISES || trend == FALLS ? trend ^ ANY_WAY : trend;
  }

  private static int either(int trend) {
    return trend == STEADY ? STEADY : ANY_WAY;
  }
}
