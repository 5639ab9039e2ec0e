package io.cutcheck.trace;

import java.util.HashMap;
import java.util.Map;

/**
 * Learns how this run's events are spelled. A harness writes the same few shapes of line over and
 * over, with different values. So whatever {@link LineParser} accepts between two values becomes a
 * {@link ShapeStep} in a graph, which {@link FastLineParser} follows without looking at keys at
 * all.
 *
 * <p>Each place in the graph stands for one full state of the parser, the keys seen so far
 * included. The parser is deterministic, so every path spells a line that it would accept, and the
 * elements of an array form a loop.
 */
final class ShapeLearner {
  private static final int MOST_PLACES = 1 << 12;
  private static final int MOST_ALTERNATIVES = 24;

  final ShapeStep.Place start = new ShapeStep.Place(0);

  private final Map<Long, ShapeStep.Place> byState = new HashMap<>();
  private int placeCount = 1;
  private byte[] line;

  /** The end of the last value, and the place there; null when not learning. */
  private int position;

  private ShapeStep.Place place;

  void startLine(byte[] bytes, int from) {
    line = bytes;
    position = from;
    place = start;
  }

  /** Learns nothing more from this line. */
  void stop() {
    place = null;
  }

  /**
   * The parser has accepted a value.
   *
   * @param keys its state, but for the names in the object of variables or fields that it is in
   * @param inSameObject whether the last value was in that object too
   */
  void learn(
      int value,
      ColumnBuilder column,
      int from,
      int to,
      int keys,
      boolean addressed,
      boolean inSameObject) {
    if (place == null) {
      return;
    }
    long names =
        column == null ? 0 : (column.number + 1L) * MOST_PLACES + (inSameObject ? place.number : 0);
    long state = names << LineParser.STATE_BITS | keys;
    int textEnd = value >= ShapeStep.STRING ? from + 1 : from;
    while (place != null && textEnd - position > ShapeStep.MOST_TEXT_BYTES) {
      follow(ShapeStep.MOST_TEXT_BYTES, ShapeStep.NOTHING, null, false, null);
    }
    if (place != null) {
      follow(textEnd - position, value, column, addressed, state);
    }
    position = to;
  }

  /** Moves along a step, which is added if it is new. With no state, it leads to a new place. */
  private void follow(int length, int value, ColumnBuilder column, boolean addressed, Long state) {
    ShapeStep step = ShapeStep.find(place.first, line, position);
    while (step != null && (step.length != length || step.value != value)) {
      step = ShapeStep.find(step.alternative, line, position);
    }
    if (step == null && placeCount < MOST_PLACES && alternatives() < MOST_ALTERNATIVES) {
      ShapeStep.Place next = value == ShapeStep.END_OF_EVENT ? start : placeFor(state);
      step = new ShapeStep(line, position, length, value, column, addressed, next);
      append(step);
    }
    place = step == null ? null : step.next;
    position += length;
  }

  private ShapeStep.Place placeFor(Long state) {
    ShapeStep.Place known = byState.get(state);
    if (known == null) {
      known = new ShapeStep.Place(placeCount++);
      if (state != null) {
        byState.put(state, known);
      }
    }
    return known;
  }

  private int alternatives() {
    int count = 0;
    for (ShapeStep step = place.first; step != null; step = step.alternative) {
      count++;
    }
    return count;
  }

  /** At the end, since what is common tends to be seen first. */
  private void append(ShapeStep step) {
    if (place.first == null) {
      place.first = step;
      return;
    }
    ShapeStep last = place.first;
    while (last.alternative != null) {
      last = last.alternative;
    }
    last.alternative = step;
  }
}
