package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.StepColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Derives conditions on a message alone from those on its sender's present state. A cut that has
 * the message has the sender at the send or later. So a counter that is below something now was
 * below it at the send too, and a scan of the messages then leaves next to none to be joined.
 */
final class SenderBounds {
  private SenderBounds() {}

  /** The conditions, and those that follow in this way. The cut must have each name's member. */
  static List<Scalar> addedTo(List<Scalar> conditions, List<BoundName> names, ColumnStore columns) {
    List<Scalar> all = new ArrayList<>(conditions);
    for (BoundName message : names) {
      for (BoundName process : names) {
        if (message.isMessage() && isSenderOf(message, process, conditions)) {
          for (Scalar condition : conditions) {
            addBound(condition, message, process, columns, all);
          }
        }
      }
    }
    return all;
  }

  private static boolean isSenderOf(BoundName message, BoundName process, List<Scalar> conditions) {
    if (process.sort() != BoundName.Sort.CURRENT_STATE) {
      return false;
    }
    List<Scalar> sides =
        List.of(Scalars.nameOf(senderOf(message)), Scalars.nameOf(StateTerm.of(process)));
    return conditions.stream()
        .anyMatch(it -> Scalars.isEquality(it) && it.operands().containsAll(sides));
  }

  private static StateTerm senderOf(BoundName message) {
    return new StateTerm(message, StateTerm.Anchor.SENDER, 0);
  }

  /** For "counter &lt; limit", and for "not limit &lt; counter". */
  private static void addBound(
      Scalar condition,
      BoundName message,
      BoundName process,
      ColumnStore columns,
      List<Scalar> all) {
    boolean isStrict = isLess(condition);
    Scalar less = isStrict ? condition : Scalars.not(condition);
    if (!isLess(less)) {
      return;
    }
    Scalar limit = less.operands().get(isStrict ? 1 : 0);
    if (less.operands().get(isStrict ? 0 : 1) instanceof Scalar.OfState counter
        && counter.attribute() == Scalar.StateAttribute.VARIABLE
        && counter.state().equals(StateTerm.of(process))
        && Scalars.readsOnly(limit, message)) {
      StepColumn column = columns.columnOf(counter);
      if (Arrays.stream(process.processes()).noneMatch(column::falls)) {
        Scalar then =
            new Scalar.OfState(senderOf(message), counter.attribute(), counter.variable());
        all.add(
            isStrict
                ? Scalars.apply(ScalarOperator.LESS, then, limit)
                : Scalars.not(Scalars.apply(ScalarOperator.LESS, limit, then)));
      }
    }
  }

  private static boolean isLess(Scalar scalar) {
    return scalar instanceof Scalar.Apply it && it.operator() == ScalarOperator.LESS;
  }
}
