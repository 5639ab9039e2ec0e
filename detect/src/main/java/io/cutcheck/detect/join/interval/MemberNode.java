package io.cutcheck.detect.join.interval;

import java.util.function.IntToLongFunction;

/** Reads something of the message, key or process that a name is bound to. */
public final class MemberNode extends ScalarNode {
  private final NameCursor cursor;
  private final IntToLongFunction value;

  public MemberNode(NameCursor cursor, IntToLongFunction value) {
    this.cursor = cursor;
    this.value = value;
  }

  @Override
  public void evaluate() {
    set(value.applyAsLong(cursor.member()));
  }
}
