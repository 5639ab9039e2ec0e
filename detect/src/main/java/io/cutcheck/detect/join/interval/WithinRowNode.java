package io.cutcheck.detect.join.interval;

/**
 * Whether a member of an aggregate is in one of the states that its table's row spans. It counts in
 * no others, so the ends of the row are the first places at which to split the cuts.
 */
public final class WithinRowNode extends Node {
  /** After the member's own range come the first state of its row, and the last. */
  public static final int ROW_OFFSET = 3;

  private final int slot;

  public WithinRowNode(NameSlot name) {
    super(false);
    this.slot = name.slot();
  }

  @Override
  public void evaluate(Batch batch) {
    int[] from = batch.column(slot + 1);
    int[] to = batch.column(slot + 2);
    int[] first = batch.column(slot + ROW_OFFSET);
    int[] last = batch.column(slot + ROW_OFFSET + 1);
    for (int row = 0; row < batch.size(); row++) {
      low[row] = ~(from[row] - first[row] | last[row] - to[row]) >>> 31;
      high[row] = ~(to[row] - first[row] | last[row] - from[row]) >>> 31;
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    for (int i = 0; i < count && splits.level() == 0; i++) {
      int row = rows[i];
      int first = batch.column(slot + ROW_OFFSET)[row];
      int after = batch.column(slot + ROW_OFFSET + 1)[row] + 1;
      int boundary = batch.column(slot + 1)[row] < first ? first : after;
      splits.propose(row, Split.before(Split.OF_CUT, batch.column(slot)[row], boundary, 1));
    }
  }
}
