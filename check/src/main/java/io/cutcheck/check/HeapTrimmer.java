package io.cutcheck.check;

/**
 * Collects garbage at moments when little of the heap is alive. Left to themselves, the JVM's
 * collectors would rather grow the heap for each large array, to three times what a run needs.
 */
final class HeapTrimmer {
  private static final long GARBAGE_WORTH_COLLECTING = 128L << 20;

  /** While a run is alive, a collection moves it. That is not worth doing on a smaller heap. */
  private static final long TOLERATED_BYTES = 1000L << 20;

  /** A full collection after such runs would free nothing more, and cost a third of their time. */
  private static final long MOST_EVENTS_THAT_DIE_YOUNG = 50_000;

  private long aliveBytes;

  /** Nothing is alive between runs, so a full collection costs little beside a large one. */
  static void betweenRuns(long lastEvents) {
    if (lastEvents > MOST_EVENTS_THAT_DIE_YOUNG && usedBytes() > GARBAGE_WORTH_COLLECTING) {
      System.gc();
    }
  }

  /** Only the run and its caches are alive between questions, if they are asked on one thread. */
  void betweenQuestions() {
    if (usedBytes() > Math.max(TOLERATED_BYTES, aliveBytes + aliveBytes / 2)) {
      System.gc();
      aliveBytes = usedBytes();
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
