package io.cutcheck.detect.formula;

/**
 * How large one query may grow when its aggregates are written out. It counts what is built and
 * tried, never bytes or seconds, so that running out is the same on every machine.
 */
public final class Allowance {
  private static final long MOST_WORDS = 32L << 20;
  private static final long MOST_WORK = 2_000_000_000L;

  private long words;
  private long work;

  /** Charges for so many 8-byte words that stay in use. */
  public void keep(long count) {
    words += count;
    if (words > MOST_WORDS) {
      throw new Exceeded();
    }
  }

  /** Takes back a charge for words that are no longer in use. */
  public void release(long count) {
    words -= count;
  }

  /** Charges for so many small operations. */
  public void work(long count) {
    work += count;
    if (work > MOST_WORK) {
      throw new Exceeded();
    }
  }

  /** The query is too large to write out. */
  public static final class Exceeded extends RuntimeException {
    Exceeded() {
      super(null, null, false, false);
    }
  }
}
