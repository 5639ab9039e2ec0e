package io.cutcheck.detect.join.interval;

import io.cutcheck.trace.MapVariable;

/** Looks a value up among the keys of a map. Unless that value is single, nothing is known. */
public final class KeyNumberNode extends Node {
  private final Node key;
  private final MapVariable map;
  private final boolean isText;

  public KeyNumberNode(Node key, MapVariable map, boolean isText) {
    super(key.isExact());
    this.key = key;
    this.map = map;
    this.isText = isText;
  }

  @Override
  public void evaluate(Batch batch) {
    key.evaluate(batch);
    for (int row = 0; row < batch.size(); row++) {
      long value = key.low[row];
      if (value == key.high[row]) {
        low[row] = isText ? map.keyOfCode(value) : map.keyOfInteger(value);
        high[row] = low[row];
      } else {
        low[row] = MapVariable.ABSENT;
        high[row] = map.keyCount();
      }
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    key.proposeSplits(batch, rows, count, splits);
  }
}
