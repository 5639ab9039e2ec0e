package io.cutcheck.detect.join.interval;

import io.cutcheck.trace.Field;

/** Reads a field of the message that a name is bound to. No read is more frequent. */
public final class FieldNode extends ScalarNode {
  private final NameCursor cursor;
  private final Field field;

  public FieldNode(NameCursor cursor, Field field) {
    this.cursor = cursor;
    this.field = field;
  }

  @Override
  public void evaluate() {
    set(field.valueOf(cursor.member()));
  }
}
