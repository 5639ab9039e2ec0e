package io.cutcheck.verify.interval;

/** Several neighbouring rows of a table, for which a name stands all at once. */
public interface RowSlice {
  /** Sets the node's interval to one that holds for every row. It reads only the slice's name. */
  void bound(IntervalNode node);

  /** The process that most rows of the bucket concern, against which they are dated. */
  int hub();

  /** Whether all rows of the bucket concern only processes of the hub's group. */
  boolean isWithinGroup();
}
