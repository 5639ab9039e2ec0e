package io.cutcheck.detect.join.column;

/** A value that the run keeps for each state of each process. */
@FunctionalInterface
public interface StateFunction {
  long valueAt(int process, int state);
}
