package io.cutcheck.trace;

import java.util.Arrays;

/**
 * The assignments to one variable: each process's first, and each later one that changes the value.
 * They are numbered across the run, process by process; those of process {@code p} are {@code
 * first(p)} up to {@code first(p + 1)}, in log order.
 */
public final class Variable {
  private final String name;
  private final ValueType type;
  private final int[] first;
  private final int[] states;
  private final PackedLongs values;

  Variable(String name, ValueType type, int[] first, int[] states, PackedLongs values) {
    this.name = name;
    this.type = type;
    this.first = first;
    this.states = states;
    this.values = values;
  }

  public String name() {
    return name;
  }

  public ValueType type() {
    return type;
  }

  /** The process's first assignment; the process count gives the total. */
  public int first(int process) {
    return first[process];
  }

  /** The number of the event that makes the assignment, or 0 for {@code init}. */
  public int state(int assignment) {
    return states[assignment];
  }

  public long value(int assignment) {
    return values.get(assignment);
  }

  /** The value once the process has done so many events. */
  public long valueAt(int process, int state) {
    int found = Arrays.binarySearch(states, first[process], first[process + 1], state);
    int last = found >= 0 ? found : -found - 2;
    return last < first[process] ? 0 : values.get(last);
  }

  long memoryBytes() {
    return 4L * first.length + 4L * states.length + values.memoryBytes();
  }
}
