package io.cutcheck.cluster.jobs;

/** The order in which work gets a core and memory. */
public enum Priority {
  /** Someone is waiting. It has places of its own, so it starts even while all cores are taken. */
  INTERACTIVE(0),
  /** The checks of acknowledged uploads, which finish before more is taken in. */
  ACKNOWLEDGED(5),
  /** Validating uploads, and checking stored runs against another suite, turn about. */
  ORDINARY(5),
  /** Searches that have proved long. They have places of their own, and get what time is left. */
  LONG(12);

  private final int niceness;

  Priority(int niceness) {
    this.niceness = niceness;
  }

  int niceness() {
    return niceness;
  }
}
