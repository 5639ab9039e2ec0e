package io.cutcheck.detect.join.interval;

import io.cutcheck.trace.Field;

/** Reads a field of the message that a name is bound to. No read is more frequent. */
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
    int[] message = batch.column(slot);
    for (int row = 0; row < batch.size(); row++) {
      low[row] = field.valueOf(message[row]);
    }
  }
}
