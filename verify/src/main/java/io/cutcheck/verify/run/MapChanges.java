package io.cutcheck.verify.run;

import io.cutcheck.trace.ValueType;

/**
 * Every change to one map. Changes are numbered across the run, process by process and then by
 * state, with at most one for a process, state and key. Emptying the map is one removal for each
 * key present. Keys are numbered from 0.
 */
public interface MapChanges {
  /** The number of a key that the map never has. */
  int NO_KEY = -1;

  /** The type of the map's values. */
  ValueType type();

  /** Whether every key is the plain decimal text of a 64-bit integer. */
  boolean hasIntegerKeys();

  int keyCount();

  /** The {@link Run#code} of the key's text. */
  long keyCode(int key);

  /** The integer that the key spells, in a map that {@link #hasIntegerKeys}. */
  long keyInteger(int key);

  /** The key whose text has this code, or {@link #NO_KEY}. */
  int keyOfCode(long code);

  /** The key that is this integer's decimal text, or {@link #NO_KEY}. */
  int keyOfInteger(long integer);

  /** The process's first change; the process count gives the total. */
  int first(int process);

  /** The state that the change leads to; {@code init} is state 0. */
  int state(int change);

  int key(int change);

  /** The key's new value; 0 for a removal. */
  long value(int change);

  boolean isRemoval(int change);

  /** The process's number of keys, as a variable. */
  Run.Assignments sizes(int process);
}
