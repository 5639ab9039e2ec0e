package io.cutcheck.detect.loops;

import io.cutcheck.trace.Variable;
import java.util.function.LongUnaryOperator;

/**
 * Reads a variable in a state. States mostly come in order, so it first tries the assignment that
 * it found last, and the next.
 */
final class VariableCursor implements LongUnaryOperator {
  private final Variable variable;

  /** The value holds in the states from one up to the other. */
  private long from;

  private long to;
  private long value;
  private int assignment;

  VariableCursor(Variable variable) {
    this.variable = variable;
  }

  @Override
  public long applyAsLong(long state) {
    if (state < from || state >= to) {
      moveTo(state);
    }
    return value;
  }

  private void moveTo(long state) {
    int process = Slot.process(state);
    boolean isNext = state == to && Slot.number(to) != 0;
    assignment =
        isNext
            ? assignment + 1
            : Math.max(
                variable.first(process) - 1, variable.assignmentIn(process, Slot.number(state)));
    boolean isSet = assignment >= variable.first(process);
    value = isSet ? variable.value(assignment) : 0;
    from = Slot.state(process, isSet ? variable.state(assignment) : 0);
    to =
        assignment + 1 < variable.first(process + 1)
            ? Slot.state(process, variable.state(assignment + 1))
            : Slot.state(process + 1, 0);
  }
}
