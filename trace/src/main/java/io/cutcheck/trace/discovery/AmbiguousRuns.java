package io.cutcheck.trace.discovery;

/** Files that can be read as different sets of runs. The message names them, and the way out. */
public final class AmbiguousRuns extends Exception {
  private static final long serialVersionUID = 1;

  AmbiguousRuns(String message) {
    super(message);
  }
}
