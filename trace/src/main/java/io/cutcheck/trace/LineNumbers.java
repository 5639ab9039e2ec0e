package io.cutcheck.trace;

import java.util.List;

/**
 * The file and line of every event.
 *
 * @param otherLines in each state, how many lines before the next event's are no events
 */
public record LineNumbers(List<String> files, Events events, Variable otherLines) {
  public SourceLine of(int event) {
    int process = events.processOf(event);
    int number = events.numberOf(event);
    return new SourceLine(files.get(process), number + otherLines.valueAt(process, number - 1));
  }
}
