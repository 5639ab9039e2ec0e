package io.cutcheck.trace;

/**
 * An event as it is written in its log, or as JSON spells one of a column log, for showing to
 * people.
 *
 * @param number the event's number, or 0 for the {@code init} line
 * @param line the line in the file, from 1
 * @param text the line itself; one of over {@link #MOST_TEXT_BYTES} is cut, and ends in "..."
 */
public record LogLine(int number, long line, String text) {
  public static final int MOST_TEXT_BYTES = 4096;
}
