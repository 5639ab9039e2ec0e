package io.cutcheck.detect.join.interval;

/** The number that the key of a name has in some map. It needs no lookup by its text. */
public final class BoundKeyNode extends Node {
  private final int slot;
  private final int[] numbers;

  /** {@code numbers} are those of the keys of the name's own map. */
  public BoundKeyNode(NameSlot name, int[] numbers) {
    super(true);
    this.slot = name.slot();
    this.numbers = numbers;
  }

  @Override
  public void evaluate(Batch batch) {
    int[] key = batch.column(slot);
    for (int row = 0, size = batch.size(); row < size; row++) {
      low[row] = numbers[key[row]];
    }
  }
}
