package io.cutcheck.trace;

import io.cutcheck.trace.primitives.PackedLongs;

/**
 * The assignments to one variable: each process's first, and each later one that changes the value.
 * They are numbered across the run, process by process; those of process {@code p} are {@code
 * first(p)} up to {@code first(p + 1)}, in log order.
 */
public final class Variable {
  private final String name;
  private final ValueType type;
  final int[] first;
  final int[] states;
  final PackedLongs values;

  public Variable(String name, ValueType type, int[] first, int[] states, PackedLongs values) {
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

  /** The process's last assignment up to this state, or -1. */
  public int assignmentIn(int process, int state) {
    int low = first[process];
    for (int high = first[process + 1]; low < high; ) {
      int middle = low + high >>> 1;
      if (states[middle] <= state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > first[process] ? low - 1 : -1;
  }

  /** The value once the process has done so many events. */
  public long valueAt(int process, int state) {
    int last = assignmentIn(process, state);
    return last < 0 ? 0 : values.get(last);
  }

  /** No value lies outside these two. The 0 before a first assignment is no value. */
  public long least() {
    return values.least;
  }

  public long greatest() {
    return values.greatest;
  }

  public int size() {
    return states.length;
  }

  long memoryBytes() {
    return 4L * first.length + 4L * states.length + values.memoryBytes();
  }
}
