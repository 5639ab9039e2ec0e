package io.cutcheck.trace.columns;

import io.cutcheck.trace.partial.BlockColumn;
import java.util.Arrays;

/** The line of each event of a block, in the JSON log that the column log stands for. */
public final class BlockLines {
  private static final int[] NO_EVENTS = {};

  /** The line before that of the block's first event, were there no blank lines. */
  private long before;

  private int[] eventsAfterBlanks = NO_EVENTS;
  private long[] blanksSoFar;

  /** For a block with {@code init}, the line before its first event is 1. */
  void startBlock(long lineBefore) {
    before = lineBefore;
    eventsAfterBlanks = NO_EVENTS;
  }

  void add(BlockColumn blankLines) {
    eventsAfterBlanks = Arrays.copyOf(blankLines.owners, blankLines.size);
    blanksSoFar = Arrays.copyOf(blankLines.values, blankLines.size);
    for (int i = 1; i < blanksSoFar.length; i++) {
      blanksSoFar[i] += blanksSoFar[i - 1];
    }
  }

  /** The events that have blank lines just before them. */
  int[] eventsAfterBlanks() {
    return eventsAfterBlanks;
  }

  /** The event is counted from 1, and 0 is {@code init}. */
  public long lineOf(int event) {
    int found = Arrays.binarySearch(eventsAfterBlanks, event);
    int last = found >= 0 ? found : -found - 2;
    return before + event + (last < 0 ? 0 : blanksSoFar[last]);
  }
}
