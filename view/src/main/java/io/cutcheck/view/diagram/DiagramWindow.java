package io.cutcheck.view.diagram;

import java.util.List;
import java.util.Map;

/**
 * A part of a space-time diagram, as the page draws it. Values are spelled as in a query.
 *
 * @param kind "witness", "schedule", or "run" where the verdict has neither
 * @param first the whole diagram's first column; {@code end} is one past its last
 * @param from this window's first column; {@code to} is one past its last
 * @param at the column in the middle
 * @param variables those of the query, which are drawn along each lane
 * @param folded the first names of the processes that have no lane
 * @param inFlight how many messages are in flight at the witness, drawn or not
 * @param marks the events that the verdict's reason names, wherever they lie
 */
public record DiagramWindow(
    String kind,
    int first,
    int end,
    int from,
    int to,
    int at,
    int processes,
    List<String> variables,
    List<Lane> lanes,
    List<String> folded,
    List<Arrow> messages,
    int inFlight,
    List<Mark> marks) {
  public static final int MOST_LANES = 32;
  public static final int MOST_COLUMNS = 600;
  public static final int MOST_EVENTS = 1500;

  /**
   * What to show.
   *
   * @param lanes processes, from the top; empty for those that decide the verdict
   * @param at the column in the middle; null for the cut, or else the first event of interest
   */
  public record Request(List<String> lanes, Integer at, int columns) {
    public static final Request OPENING = new Request(List.of(), null, 120);
  }

  /**
   * @param state how many of its events are in the witness, of {@code length}
   * @param values its variables at the window's left edge
   */
  public record Lane(
      String process,
      String file,
      boolean deciding,
      int state,
      int length,
      Map<String, String> values,
      List<Event> events) {}

  /** {@code set} has the variables that it changes, and {@code text} the start of its log line. */
  public record Event(
      int number, int column, long line, String label, String text, Map<String, String> set) {}

  /**
   * A message, between two columns. {@code received} is null if it is lost. {@code deciding} is
   * null unless the reason names it, and is then the fields that the query reads.
   */
  public record Arrow(
      String from,
      String to,
      double sent,
      Double received,
      boolean inFlight,
      String deciding,
      String fields) {}

  public record Mark(String process, int event, double column, String text) {}
}
