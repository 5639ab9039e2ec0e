package io.cutcheck.verify.limits;

import io.cutcheck.verify.run.Run;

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

  /** The inputs of the gates of one window, at about 50 bytes each. */
  public static final long WINDOW_INPUTS = 6_000_000;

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

  /** The members of one aggregate that are listed and ranked, at up to 50 bytes each. */
  public static final int RANKED_MEMBERS = 5_000_000;

  /** The batches of cases that may wait to be halved. */
  public static final int WAITING_HALVES = 2_000;

  /** The size of the terms that one pass may build, in array entries of about 12 bytes. */
  public static final long MAX_SIZE = 24_000_000;

  /** The values of a variable that each get a case of their own. */
  public static final int GROUPED_VALUES = 20_000;

  /** The minima, maxima and conditionals that are lifted out of one comparison. */
  public static final int MAX_LIFTED_PARTS = 3;

  /** The size that lifting one of them may give. */
  public static final long MAX_LIFTED_SIZE = 1 << 20;

  /** The size that lifting several may give. */
  public static final long MAX_LIFTED_PRODUCT = 1 << 12;

  /** The cases that lifting several may give, with all that is nested in them. */
  public static final long MAX_LIFTED_NESTED = 1 << 15;

  /** The bounds on terms in windows that are kept, at eight bytes each. */
  public static final int MOST_REMEMBERED_BOUNDS = 1 << 21;

  /** The windows of a thinned chain. Bounds on most terms cost their size times this. */
  public static final int MOST_THINNED_WINDOWS = 4096;

  /** The array entries that a search of schedules may keep. */
  public static final long MAX_STORED = 32_000_000;

  /** The cases that are split off before a search starts. Each may cost passes over the run. */
  public static final int MOST_EARLY_CASES = 64;

  /** The rounds in which elimination and bounds feed each other, before a case is split. */
  public static final int MAX_ROUNDS = 16;

  /** The disjuncts that a step for every schedule is tried on. */
  public static final int MOST_DISJUNCTS = 16;

  /** The sums that a bound is tried on, if the term lacks the one that it names. */
  public static final int MOST_GUESSES = 4;

  /** The products of events that an induction keeps until they cancel, at about 100 bytes each. */
  public static final int MOST_PRODUCTS = 1 << 20;

  /** The parts into which an induction halves the box of one event. */
  public static final int MOST_PARTS_OF_A_BOX = 4096;

  /** The combinations of its variables' values that an equation is tried on. */
  public static final int MOST_COMBINATIONS = 1 << 16;

  /**
   * The steps that any question may take beyond its budget, with so many more for each event and
   * message.
   */
  public static final long FREE_STEPS = 20_000_000;

  public static final long FREE_STEPS_AN_EVENT = 600;

  /** The entries of the vector clocks that one sweep holds at a time, at four bytes each. */
  public static final long SWEPT_CLOCK_ENTRIES = 64_000_000;

  /** The edges of one graph, or the operations of one query, at about 40 bytes each. */
  public static final int MOST_ROWS = 18_000_000;

  /** The edges of one graph of which only the ends are kept, at about 16 bytes each. */
  public static final int SKETCHED_EDGES = 45_000_000;

  /** The bindings of a {@code for} that are kept, at about 250 bytes each. */
  public static final int MOST_BINDINGS = 1 << 20;

  /** The pairs of edges that can follow each other, at about 20 bytes each. */
  public static final int MOST_SUCCESSIONS = 32_000_000;

  /** The edges of a path that is followed by recursion. */
  public static final int LONGEST_PATH = 3_000;

  /** The events of the longest run to which the limits on memory apply as they are. */
  private static final long USUAL_EVENTS = 2_000_000;

  private CheckerLimits() {}

  /** A limit on memory for this run. A longer one gets more in proportion, as far as arrays go. */
  public static int scaled(long limit, Run run) {
    return (int) Math.min(1 << 30, limit * Math.max(USUAL_EVENTS, run.events()) / USUAL_EVENTS);
  }
}
