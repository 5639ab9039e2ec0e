package io.cutcheck.detect.formula;

import io.cutcheck.detect.limits.EngineLimits;

/**
 * Limits how large one query may grow when its aggregates are written out. It counts what is built,
 * never the heap, so that the limit is reached at the same point on every machine.
 */
public final class MemoryLimit {
  private final long mostWords;
  private long words;

  /** For a run of so many events. */
  public MemoryLimit(int events) {
    this.mostWords = EngineLimits.formulaWords(events);
  }

  /** Charges for so many 8-byte words that stay in use. */
  public void keep(long count) {
    words += count;
    if (words > mostWords) {
      throw new Exceeded();
    }
  }

  /** Takes back a charge for words that are no longer in use. */
  public void release(long count) {
    words -= count;
  }

  /** The query is too large to write out. */
  public static final class Exceeded extends RuntimeException {
    Exceeded() {
      super(null, null, false, false);
    }
  }
}
