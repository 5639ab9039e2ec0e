package io.cutcheck.verify.solved;

/** Says when a shortcut is worth trying. After some misses in a row, each doubles the pause. */
final class Backoff {
  private static final int FREE_MISSES = 4;
  private static final int MOST_DOUBLINGS = 5;

  private int missesInARow;
  private int pause;

  boolean isDue() {
    return pause-- <= 0;
  }

  /** Notes whether the shortcut worked, and returns that. */
  boolean record(boolean hasWorked) {
    missesInARow = hasWorked ? 0 : missesInARow + 1;
    pause = (1 << Math.clamp(missesInARow - FREE_MISSES, 0, MOST_DOUBLINGS)) - 1;
    return hasWorked;
  }
}
