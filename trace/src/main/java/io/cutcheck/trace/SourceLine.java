package io.cutcheck.trace;

/** A line of a log file, counted from 1. */
public record SourceLine(String file, long line) {
  @Override
  public String toString() {
    return file + ":" + line;
  }
}
