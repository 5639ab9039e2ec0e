package io.cutcheck.importer;

import java.util.Locale;

/** The ways in which an imported run may differ from what happened. */
public enum DoubtKind {
  /** Events of a traced process are known, or likely, to be lost. */
  LOST_EVENTS,
  /** A span names a caller or a link that is not in the input, and may be no part of the test. */
  ABSENT_CALLERS,
  /** Nothing shows that all the spans of a service are in the input. */
  UNCOUNTED_SPANS,
  /** An event's text looks like the entry of another, which would then be missing. */
  MIXED_LINES,
  GUESSED_ORDER,
  ODD_TIMES,
  MERGED_INSTANCES,
  DIVIDED_RUN,
  CHANGED_ATTRIBUTES,
  SKIPPED_INPUT,
  /** A file's last line has no line break, so it may be whole or cut short. */
  UNENDED_LINE,
  /** A history has completions without their invocations. */
  MISSING_INVOCATIONS,
  /** A value that the verdict rests on is not in the history. */
  GUESSED_VALUE,
  /** Nothing in a history could show that some of its calls went wrong. */
  UNJUDGED_CALLS;

  /** Whether a run with this doubt can't be sealed. */
  boolean lacksEvents() {
    return this == LOST_EVENTS
        || this == ABSENT_CALLERS
        || this == UNCOUNTED_SPANS
        || this == MIXED_LINES;
  }

  /** Whether a user who knows the system can rule it out. */
  public boolean canBeAccepted() {
    return this != LOST_EVENTS;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
