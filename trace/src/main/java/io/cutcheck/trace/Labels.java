package io.cutcheck.trace;

import io.cutcheck.trace.primitives.PackedLongs;

/** The label of every event, as a code in {@link Trace#strings}. No label reads as {@code ""}. */
public final class Labels {
  private final Events events;
  private final PackedLongs codes;

  public Labels(Events events, PackedLongs codes) {
    this.events = events;
    this.codes = codes;
  }

  /** The code of the event's label, or 0 if it has none. */
  public long codeOf(int event) {
    return codes.get(event);
  }

  /** The code of the label of the event that leads to this state; 0 for state 0. */
  public long codeAt(int process, int state) {
    return state == 0 ? 0 : codes.get(events.event(process, state));
  }

  long memoryBytes() {
    return codes.memoryBytes();
  }

  PackedLongs codes() {
    return codes;
  }
}
