package io.cutcheck.detect.join.interval;

import io.cutcheck.trace.Field;

/** Reads a field of the message that a name is bound to. */
public final class FieldNode extends Node {
  private final int slot;
  private final Field field;

  public FieldNode(NameSlot name, Field field) {
    super(true);
    this.slot = name.slot();
    this.field = field;
  }

  @Override
  public void evaluate(Batch batch) {
    field.valuesOf(batch.column(slot), batch.size(), low);
  }
}
