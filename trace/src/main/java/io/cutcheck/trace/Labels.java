package io.cutcheck.trace;

import java.util.BitSet;

/** The label of every event, as a code in {@link Trace#strings}. No label reads as {@code ""}. */
public final class Labels {
  private final Events events;
  private final PackedLongs codes;
  private final BitSet occurring;

  Labels(Events events, PackedLongs codes, BitSet occurring) {
    this.events = events;
    this.codes = codes;
    this.occurring = occurring;
  }

  /** The code of the event's label, or 0 if it has none. */
  public long codeOf(int event) {
    return codes.get(event);
  }

  /** The code of the label of the event that leads to this state; 0 for state 0. */
  public long codeAt(int process, int state) {
    return state == 0 ? 0 : codes.get(events.event(process, state));
  }

  /** Whether {@link #codeOf} gives this code for some event. False for a negative code. */
  public boolean occurs(long code) {
    return code >= 0 && code < occurring.length() && occurring.get((int) code);
  }

  /** Every code that {@link #occurs}, in ascending order. */
  public int[] codes() {
    return occurring.stream().toArray();
  }

  long memoryBytes() {
    return codes.memoryBytes() + occurring.length() / 8;
  }
}
