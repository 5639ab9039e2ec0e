package io.cutcheck.verify.run;

import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;

/** A view of one map of a trace. */
record TraceMap(MapVariable map) implements MapChanges {
  @Override
  public ValueType type() {
    return map.type();
  }

  @Override
  public boolean hasIntegerKeys() {
    return map.hasIntegerKeys();
  }

  @Override
  public int keyCount() {
    return map.keyCount();
  }

  @Override
  public long keyCode(int key) {
    return map.keyCode(key);
  }

  @Override
  public long keyInteger(int key) {
    return map.keyInteger(key);
  }

  @Override
  public int keyOfCode(long code) {
    return map.keyOfCode(code);
  }

  @Override
  public int keyOfInteger(long integer) {
    return map.keyOfInteger(integer);
  }

  @Override
  public int first(int process) {
    return map.first(process);
  }

  @Override
  public int state(int change) {
    return map.state(change);
  }

  @Override
  public int key(int change) {
    return map.key(change);
  }

  @Override
  public long value(int change) {
    return map.value(change);
  }

  @Override
  public boolean isRemoval(int change) {
    return map.isRemoval(change);
  }

  @Override
  public Run.Assignments sizes(int process) {
    return TraceRun.assignmentsOf(map.sizes(), process);
  }
}
