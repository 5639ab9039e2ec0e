package io.cutcheck.verify.batch;

/** A slot that holds a process and a range of its states, and what that says of the cut. */
public record RangeSlot(int slot, Kind kind) {
  public enum Kind {
    /** The cut has the process in the range, which is that of a name and is read. */
    NAME,
    /** The cut has the process in the range. It comes from a message, or from halving. */
    LIMIT,
    /** The cut has got at least as far as the range's first state. */
    PAST
  }
}
