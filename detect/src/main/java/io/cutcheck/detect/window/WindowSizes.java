package io.cutcheck.detect.window;

import io.cutcheck.detect.limits.EngineLimits;

/**
 * How the windows divide their work. No choice of these makes an answer wrong.
 *
 * @param fewEvents a window with so many events is not worth halving
 * @param firstEffort the solver's steps in a window's first turn
 * @param mostWritten the most events on which the question is written out at once
 * @param keptPartsPerEvent limits the written-out parts that are kept
 */
public record WindowSizes(
    int fewEvents, long firstEffort, int mostWritten, double keptPartsPerEvent) {
  public static final WindowSizes USUAL =
      new WindowSizes(200, 800_000, Integer.MAX_VALUE, EngineLimits.KEPT_PARTS_PER_EVENT);
}
