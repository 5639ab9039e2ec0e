package io.cutcheck.trace.json;

import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.ShapeStep;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns how this run's events are spelled. A harness writes the same few shapes of line over and
 * over, with different values. So whatever {@link LineParser} accepts between two values becomes a
 * {@link ShapeStep} in a graph, which {@link FastLineParser} follows without looking at keys at
 * all.
 *
 * <p>Each place in the graph stands for one state of the parser, the line's keys seen so far
 * included. The parser is deterministic, so every path spells a line that it would accept, and the
 * elements of an array or a map form a loop. Only a repeated name in one object can't be seen from
 * the path; the fast parser tests for that itself.
 */
public final class ShapeLearner {
  private static final int MOST_PLACES = 1 << 13;
  private static final int MOST_ALTERNATIVES = 48;

  /** The name is part of the state because it is the best guide to the name that comes next. */
  private record State(int keys, ColumnBuilder name, int placeInMap) {}

  private static final ShapeStep.Meaning MORE_TEXT =
      new ShapeStep.Meaning(ShapeStep.NOTHING, null, null, false, false);

  final ShapeStep.Place start = new ShapeStep.Place();

  private final Map<State, ShapeStep.Place> byState = new HashMap<>();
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
   * The parser has accepted a value, which lies from here to there.
   *
   * @param keys the parser's state, apart from the value's own meaning
   */
  void learn(ShapeStep.Meaning meaning, int from, int to, int keys) {
    if (place == null) {
      return;
    }
    int textEnd = meaning.value() >= ShapeStep.STRING ? from + 1 : from;
    while (place != null && textEnd - position > ByteWords.SHORT_BYTES) {
      follow(ByteWords.SHORT_BYTES, MORE_TEXT, null);
    }
    if (place != null) {
      follow(textEnd - position, meaning, stateAfter(meaning, keys));
    }
    position = to;
  }

  private static State stateAfter(ShapeStep.Meaning meaning, int keys) {
    int position =
        switch (meaning.value()) {
          case ShapeStep.FIRST_KEY, ShapeStep.NEXT_KEY -> 1;
          case ShapeStep.EMPTY_PATCH, ShapeStep.CLEAR_MAP -> 2;
          default -> 0;
        };
    return new State(keys, meaning.column(), position);
  }

  /** Moves along a step, which is added if it is new. With no state, it leads to a new place. */
  private void follow(int length, ShapeStep.Meaning meaning, State state) {
    ShapeStep step = place.first;
    while (step != null
        && !(step.length == length
            && step.value == meaning.value()
            && step.matches(line, position))) {
      step = step.alternative;
    }
    if (step == null && placeCount < MOST_PLACES && place.size < MOST_ALTERNATIVES) {
      ShapeStep.Place next = meaning.value() == ShapeStep.END_OF_EVENT ? start : placeFor(state);
      step = new ShapeStep(line, position, length, meaning, next);
      place.add(step);
    }
    place = step == null ? null : step.next;
    position += length;
  }

  private ShapeStep.Place placeFor(State state) {
    ShapeStep.Place known = byState.get(state);
    if (known == null) {
      known = new ShapeStep.Place();
      placeCount++;
      if (state != null) {
        byState.put(state, known);
      }
    }
    return known;
  }
}
