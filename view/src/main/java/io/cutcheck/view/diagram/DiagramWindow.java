package io.cutcheck.view.diagram;

import java.util.List;
import java.util.Map;

/**
 * A part of a space-time diagram, as the page draws it. Values are spelled as in a query.
 *
 * @param kind "witness", "miss" for a nearest miss, "schedule", or "run" where there is none
 * @param scope which events are shown: "causes", "transaction" or "all"
 * @param first the whole diagram's first column; {@code end} is one past its last
 * @param from this window's first column; {@code to} is one past its last
 * @param at the column in the middle
 * @param variables those of the query
 * @param folded the first names of the processes that have no lane
 * @param inFlight how many messages are in flight at the cut, drawn or not
 * @param marks the events that the verdict's reason names, wherever they lie
 */
public record DiagramWindow(
    String kind,
    String scope,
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
   * One process.
   *
   * @param state how many of its events are in the cut, of {@code length}
   * @param values its variables at the window's left edge
   * @param cone its part in the past and future of the chosen event; null if none is chosen
   */
  public record Lane(
      String process,
      String file,
      boolean deciding,
      int state,
      int length,
      Map<String, String> values,
      List<Event> events,
      List<Band> bands,
      ConeBounds cone) {}

  /**
   * Events up to the number {@code past} are in the past, and from {@code future} in the future.
   */
  public record ConeBounds(int past, int future) {}

  /** The values of one variable along a lane. */
  public record Band(String variable, List<Segment> segments) {}

  /** A value that lasts from this column to the next segment's. */
  public record Segment(double column, String value, boolean deciding) {}

  /**
   * An event that is shown.
   *
   * @param text the start of its log line
   * @param set the variables that differ from those at the event shown before it
   * @param skipped how many events between that one and this are not shown
   */
  public record Event(
      int number,
      int column,
      long line,
      String label,
      String text,
      Map<String, String> set,
      int skipped) {}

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

  /** An event that the reason names, with the start of its log line. It leads with the culprit. */
  public record Mark(String process, int event, double column, boolean culprit, String text) {}
}
