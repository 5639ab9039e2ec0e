package io.cutcheck.trace;

import java.util.List;

/**
 * An event as it is written in its log, for showing to people.
 *
 * @param number the event's number, or 0 for the {@code init} line
 * @param line the line in the file, from 1
 * @param text the line itself; one of over {@link #MOST_TEXT_BYTES} is cut, and ends in "..."
 * @param label null if there is none; cut as the text is
 * @param ts the number as it is written, or null if there is none
 * @param sent ids, in the order of {@link Messages#firstSent}
 * @param received ids, in the order of {@link Messages#firstReceipt}
 */
public record LogLine(
    int number,
    long line,
    String text,
    String label,
    String ts,
    List<String> sent,
    List<String> received,
    List<String> receivedAgain) {
  public static final int MOST_TEXT_BYTES = 4096;

  public LogLine {
    sent = List.copyOf(sent);
    received = List.copyOf(received);
    receivedAgain = List.copyOf(receivedAgain);
  }
}
