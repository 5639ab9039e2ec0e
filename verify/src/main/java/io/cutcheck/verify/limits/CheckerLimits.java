package io.cutcheck.verify.limits;

/**
 * The limits on the checker's time and memory. None decides whether a claim is true: at a limit the
 * checker recomputes, takes a slower way, or gives up.
 */
public final class CheckerLimits {
  /** The steps that verifying a published verdict may take by default, beyond the free ones. */
  public static final long STEPS = 600_000_000;

  /**
   * How many times those steps a search of cuts may go on for, whatever the budget. It is far
   * slower than the engine's, and has only one thread.
   */
  public static final int SEARCH_FACTOR = 4;

  /** The changes of variables and maps that are kept between questions, at about 16 bytes each. */
  public static final long CACHED_CHANGES = 4_000_000;

  /** The entries of vector clocks that are kept, at four bytes each. */
  public static final long CLOCK_ENTRIES = 32_000_000;

  /** The operators that one join may compile. Each has three arrays of a batch's size. */
  public static final int JOIN_OPERATORS = 20_000;

  /** The blocks into which one condition is expanded. */
  public static final int BLOCKS = 32;

  /** The names beyond which no more quantifiers are pulled out into a block. */
  public static final int BLOCK_NAMES = 12;

  /** The rows of one table of a join, at about 20 bytes each. */
  public static final int TABLE_ROWS = 30_000_000;

  /** The batches of cases that may wait to be halved. */
  public static final int WAITING_HALVES = 2_000;

  private CheckerLimits() {}
}
