package io.cutcheck.verify.interval;

/** Several neighbouring rows of a table, for which a name stands all at once. */
public interface RowSlice {
  /** Sets the node's interval to one that holds for every row. It reads only the slice's name. */
  void bound(IntervalNode node);
}
