package io.cutcheck.detect.join.interval;

import java.util.function.IntToLongFunction;

/** Reads something of the message, key or process that a name is bound to. */
public final class MemberNode extends Node {
  private final int slot;
  private final IntToLongFunction value;

  public MemberNode(NameSlot name, IntToLongFunction value) {
    super(true);
    this.slot = name.slot();
    this.value = value;
  }

  @Override
  public void evaluate(Batch batch) {
    int[] member = batch.column(slot);
    for (int row = 0; row < batch.size(); row++) {
      low[row] = value.applyAsLong(member[row]);
    }
  }

  /** The same from a table, in a loop that calls nothing. */
  public static Node lookingUp(NameSlot name, int[] table) {
    return new Node(true) {
      @Override
      public void evaluate(Batch batch) {
        int[] member = batch.column(name.slot());
        for (int row = 0; row < batch.size(); row++) {
          low[row] = table[member[row]];
        }
      }
    };
  }
}
