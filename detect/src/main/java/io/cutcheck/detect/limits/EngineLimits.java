package io.cutcheck.detect.limits;

/**
 * The most that each of the engine's methods takes on before it gives up, or leaves a question to
 * the next. None of these can make a verdict wrong, but each can change which are reached, so a
 * change makes a new version of the engine. Sizes that only tune a method's speed stay in its
 * class.
 */
public final class EngineLimits {

  // The budget of one question.

  /** Planning may always take so many steps, and so many more for each event. */
  public static final long FREE_STEPS = 500_000_000;

  public static final long FREE_STEPS_PER_EVENT = 2_000;

  /** The last resort has steps of its own, since the others may have been spent. */
  public static final long LAST_RESORT_STEPS = 300_000_000;

  public static final long LAST_RESORT_STEPS_PER_EVENT = 500;

  /**
   * The default budget has so many more steps for windows and their check, but no more than so many
   * for each event.
   */
  public static final long DEFAULT_WINDOW_STEPS = 24_000_000_000L;

  public static final long DEFAULT_WINDOW_STEPS_PER_EVENT = 125_000;

  /** The engine's share of the steps for windows. Their check has the rest. */
  public static final int WINDOW_PERCENT = 40;

  /** Gates get one in so many of those. More would only close in on a threshold that is tight. */
  public static final int SHARE_FOR_GATES = 8;

  /** The search can cover a formula on so many processes, and so goes before the windows. */
  public static final int PROCESSES_FOR_SEARCH_FIRST = 20;

  /** On a shorter run they would get too few steps to do what the search could not. */
  public static final int LEAST_EVENTS_FOR_WINDOWS = 10_000;

  /**
   * With {@code -Dcutcheck.windowsFirst=true}, windows go before all rules, on a run of any size.
   * It lets outside oracles test them, and gains nothing else. It is off because it is slow and
   * changes witnesses, so never turn it on for a node. See journal/solver.md.
   */
  public static final boolean WINDOWS_FIRST = Boolean.getBoolean("cutcheck.windowsFirst");

  /** So that a limit in passes leaves room for a formula's own costs on a short run. */
  public static final int LEAST_STEPS_PER_PASS = 100_000;

  /** What the rules get beyond the cost of visiting all cuts, where those are few. */
  public static final long STEPS_BEYOND_FEW_CUTS = 5_000_000;

  /** For annealing and beams, before the search proper. */
  public static final long STEPS_FOR_WALKING = 500_000_000;

  // Each rule's share of those steps, in passes over the run.

  public static final int JOIN_PASSES = 1_000;
  public static final int SHORT_JOIN_PASSES = 10;

  /** A join with aggregates pauses after so many, for a try of the written-out form. */
  public static final int FIRST_JOIN_PASSES = 100;

  public static final int FIRST_JOIN_PASSES_ON_FEW_CASES = 40;
  public static final int QUICK_BINDING_PASSES = 25;
  public static final int PATIENT_BINDING_PASSES = 150;
  public static final int PEAK_BINDING_PASSES = 60;
  public static final int LOCKSTEP_PASSES = 300;
  public static final int BOX_PASSES = 100;
  public static final int BOX_PASSES_ON_WIDE_SUMS = 3;
  public static final int PATIENT_BOX_PASSES = 400;
  public static final int BALANCE_PASSES = 600;
  public static final int LAW_PASSES = 500;

  public static final int CUTTING_PLANE_PASSES = 600;
  public static final int FIRST_TIME_PASSES = 1_000;
  public static final int BOTTLENECK_PASSES = 300;
  public static final int BOTTLENECK_TEST_PASSES = 200;

  /** On a short run, a test costs mostly what it takes to set up a flow. */
  public static final long LEAST_BOTTLENECK_TEST_STEPS = 60_000_000;

  public static final int OVERLAP_PASSES = 600;
  public static final int LOW_SUM_SCHEDULE_PASSES = 300;
  public static final int FEW_PROCESSES_PASSES = 300;

  /** With two cases that stay open, only a witness could still spare the search. */
  public static final int PASSES_ON_OPEN_CASES = 400;

  /** The rules for formulas must leave steps for the boxes, or for a join. */
  public static final int WRITE_OUT_PASSES = 1_000;

  public static final long WRITE_OUT_STEPS = 500_000_000;

  /** On a shorter run a pass for each case is cheap, and so is the search. */
  public static final int LEAST_EVENTS_FOR_BOXES = 10_000;

  // Joins.

  /** Planning a join takes time quadratic in its parts and its names. */
  public static final int JOIN_PARTS = 2_000;

  public static final int JOIN_NAMES = 24;
  public static final int JOIN_ALTERNATIVES = 16;

  /** Beyond these, a case depends on too much of the cut for splitting to end soon. */
  public static final int HALVING_DEPTH = 300;

  public static final int HALVING_PROCESSES = 20;

  /**
   * A join that splits cases by more processes than this settles them soon or seldom ends. So a
   * short turn has only so many steps for those. See journal/work-in-vain.md.
   */
  public static final int NARROW_CASE_PROCESSES = 6;

  public static final long STEPS_ON_WIDE_CASES = 8_000_000;

  // The largest formulas that a rule takes.

  public static final int ALTERNATIVES = 16;
  public static final int DISTRIBUTED_CASES = 4096;
  public static final int GROUPED_VALUES = 20_000;
  public static final int PIVOT_CASES = 1024;
  public static final int CONJUNCTS_TRIED_ALONE = 8;
  public static final int STAIRCASE_PROCESSES = 32;
  public static final int ADDEND_OPERATORS = 2_000;
  public static final int BLENDED_SUMS = 8;
  public static final int BLENDED_NODES = 400;
  public static final int BRANCH_AND_CUT_DEPTH = 100;
  public static final int SPANNED_SUMS = 4;
  public static final int FIRST_TIME_DISJUNCTS = 3;
  public static final int OVERLAP_DISJUNCTS = 512;
  public static final int OVERLAP_TURNS = 128;
  public static final int FEW_PROCESSES = 8;

  // Memory. These count what is built, never the heap, so they are reached alike on every machine.

  public static final long FORMULA_WORDS = 32L << 20;

  /** The inputs of the gates of one window, at about 50 bytes each. */
  public static final long WINDOW_INPUTS = 2_000_000;

  /** The parts of a question that the windows keep written out, at about 100 bytes each. */
  public static final double KEPT_PARTS_PER_EVENT = 1.5;

  /**
   * A count is swept if so many passes list its cases, and so many ints for each event hold them.
   */
  public static final int CASE_PASSES = 400;

  public static final int CASE_FIELDS_PER_EVENT = 8;

  /** The ints that hold the cases of one member while they are listed, in place of a window. */
  public static final long STACKED_CASE_FIELDS = 6 * WINDOW_INPUTS;

  /** A count is not swept if more cases than this are live at one tick. */
  public static final int LIVE_CASES = 8_192;

  public static final int CACHED_AGGREGATES = 1 << 20;

  /** The members of one aggregate that are sorted, at about 50 bytes each. */
  public static final int SORTED_MEMBERS = 4 << 20;

  /** The edges that counting cuts under a bound on skew may make, which must fit the heap. */
  public static final long SKEW_EDGES = 32L << 20;

  /** For the index of the two frontiers that a search of schedules has. Their cuts are on disk. */
  public static final long FRONTIER_INDEX_BYTES = 48L << 20;

  public static final long PROJECTION_EDGES = 1L << 23;
  public static final int CUT_COUNT_WORDS = 1 << 21;

  /** The edges of one graph, or the operations of one query, at about 50 bytes each. */
  public static final int GENERATED_ROWS = 12 << 20;

  /** The edges of a graph's outline, at about 20 bytes each. */
  public static final int OUTLINED_EDGES = 30 << 20;

  /** The bindings of a {@code for} that are decided one by one, at about 150 bytes each. */
  public static final int OPEN_BINDINGS = 1 << 20;

  /** The pairs of edges that can follow each other at some cut, at about 16 bytes each. */
  public static final int EDGE_LINKS = 24 << 20;

  /** The four-byte words of the clocks that one sweep holds at a time. */
  public static final long SWEEP_WORDS = 48L << 20;

  /** The words, of twelve bytes with their places, that say which calls an answer lacks. */
  public static final int CONCURRENT_WORDS = 24 << 20;

  /** The four-byte words of the cuts that a walk through the lattice remembers. */
  public static final long VISITED_WORDS = 32L << 20;

  private EngineLimits() {}

  /** A formula, and apart from it the groups of messages that are kept while it is written out. */
  public static long formulaWords(int events) {
    return Math.max(FORMULA_WORDS, 16L * events);
  }

  /** Eight bytes each. The narrowest clusters get their clocks first. */
  public static long clusterClockEntries(int events) {
    return Math.max(32L << 20, 8L * events);
  }

  public static long clockColumnInts(int events) {
    return Math.max(16L << 20, 4L * events);
  }

  /**
   * The changes of value that one join's columns may have, at 12 to 50 bytes each. There is room to
   * read all the run's variables, and to compute with them.
   */
  public static long joinColumnSteps(int states, long assignments) {
    return (16 << 20) + 16L * states + 4 * assignments;
  }

  /** How long a join may look for an earlier match after its first. */
  public static long stepsForEarlierMatch(int events) {
    return (1 << 20) + 6L * events;
  }
}
