package io.cutcheck.view.diagram;

import java.util.List;

/**
 * What a reader wants to see of a diagram. Text that is not given is empty.
 *
 * @param lanes processes, from the top; empty for those of the events that are shown
 * @param at the column in the middle; null for the cut, or else the first event of interest
 * @param columns the width of the window
 * @param allEvents whether to show every event of the lanes, and not only the causal paths
 * @param follow a {@link MessageFilter}'s text: shows only the events of that transaction
 * @param messages a {@link MessageFilter}'s text: draws only those messages
 * @param variables further ones to draw, as {@code term}, {@code txn[17]} or {@code len(txn)}
 * @param event an event whose past and future to mark, as {@code PROCESS:NUMBER}
 */
public record DiagramRequest(
    List<String> lanes,
    Integer at,
    int columns,
    boolean allEvents,
    String follow,
    String messages,
    List<String> variables,
    String event) {
  /** What a verdict's screen opens with. */
  public static final DiagramRequest OPENING =
      new DiagramRequest(List.of(), null, 120, false, "", "", List.of(), "");

  /** Every event of these lanes. */
  public static DiagramRequest everything(List<String> lanes, Integer at, int columns) {
    return new DiagramRequest(lanes, at, columns, true, "", "", List.of(), "");
  }
}
