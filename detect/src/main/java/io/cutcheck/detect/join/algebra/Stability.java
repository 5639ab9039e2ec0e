package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import io.cutcheck.trace.Field;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recognises stable predicates (Chandy and Lamport): once true, they stay true. Events, sent
 * messages and received messages only accumulate, so whatever only gains from more of them is one.
 */
public final class Stability {
  private Stability() {}

  public static boolean staysTrue(ConjunctiveQuery query) {
    return query.namedProcesses().isEmpty()
        && onlyAccumulate(query.names())
        && Lists.all(query.conditions(), it -> movesOnly(it, true));
  }

  /** Whether, as the cut grows, the value never falls or, if not {@code up}, never rises. */
  private static boolean movesOnly(Scalar scalar, boolean up) {
    return switch (scalar) {
      case Scalar.Reduce reduce ->
          up
              && onlyAccumulate(reduce.names())
              && isNeverNegative(reduce.body())
              && reduce.reduction() != Scalar.Reduction.MIN
              && Lists.all(reduce.conditions(), it -> movesOnly(it, true));
      case Scalar.Apply(ScalarOperator operator, List<Scalar> operands) ->
          switch (operator) {
            case AND, OR, ADD, MIN, MAX -> Lists.all(operands, it -> movesOnly(it, up));
            case NOT -> movesOnly(operands.getFirst(), !up);
            case LESS -> movesOnly(operands.getFirst(), !up) && movesOnly(operands.getLast(), up);
            case SUBTRACT ->
                movesOnly(operands.getFirst(), up) && movesOnly(operands.getLast(), !up);
            default -> Scalars.ignoresCut(scalar);
          };
      default -> Scalars.ignoresCut(scalar);
    };
  }

  public static boolean onlyAccumulate(List<BoundName> names) {
    return Lists.none(
        names,
        it ->
            it.sort() == BoundName.Sort.CURRENT_STATE
                || it.sort() == BoundName.Sort.IN_FLIGHT_MESSAGE);
  }

  private static boolean isNeverNegative(Scalar body) {
    return body instanceof Scalar.Literal(long value) && value >= 0
        || body instanceof Scalar.OfMessage(_, _, Field field)
            && field != null
            && IntStream.range(0, field.size()).allMatch(entry -> field.value(entry) >= 0);
  }
}
