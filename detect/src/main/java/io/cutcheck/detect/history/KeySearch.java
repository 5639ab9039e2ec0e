package io.cutcheck.detect.history;

import io.cutcheck.detect.history.OrderSearch.Mode;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation.Repeats;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether one key has a linearization, in rounds of growing patience. A round first looks
 * greedily for an order. Where that stalls, it tries to refute the last few operations alone, which
 * spares both it and the checker all the orders of the earlier ones. Only then does it keep account
 * of the operations without an answer.
 */
public final class KeySearch {
  /** How many answers before the stall the first anchor lies. Each further one is twice as far. */
  private static final int NEAREST_ANCHOR = 2;

  /**
   * How many answers before the stall a sweep starts, and how many times the patience it may take.
   */
  private static final int SWEEP_BACK = 8;

  private static final long STEPS_PER_OPERATION = 10;
  private static final int SWEEP_PATIENCE = 8;
  private static final long PATIENCE_FOR_AN_ORDER = 1_000_000;

  private static final int NONE = -1;

  /**
   * What has no order.
   *
   * @param repeating that is so even if these operations may be repeated
   * @param anchor the row of an operation such that what follows it fails alone; or -1
   * @param excerpt the rows of some of a queue's operations that fail alone; or none
   */
  public record Refutation(Repeats repeating, int anchor, int[] excerpt, DeadEnd deadEnd) {}

  private final KeyHistory history;
  private final Machine machine;
  private final boolean hasUnanswered;
  private final Set<Mode> finished = EnumSet.noneOf(Mode.class);
  private Furthest furthest = new Furthest();
  private int[] order;
  private Refutation refutation;

  public KeySearch(KeyHistory history) {
    this.history = history;
    this.machine = history.all().machine(history.rows());
    this.hasUnanswered =
        IntStream.range(history.answered(), history.rows().length)
            .anyMatch(it -> !machine.onlyLooks(it));
  }

  /** Only looks for an order. */
  public boolean passesQuickly(long patience, Meter meter) {
    return run(Mode.GREEDY, NONE, patience, meter) == SearchResult.PASSES;
  }

  /**
   * One round. With {@link KeyHistory#forAllSchedules}, a failure only says that it has found no
   * order that does for all.
   */
  public SearchResult search(long patience, Meter meter) {
    if (!finished.contains(Mode.GREEDY) && passesQuickly(patience, meter)) {
      return SearchResult.PASSES;
    } else if (!history.forAllSchedules()
        && (failsInAnExcerpt(patience, meter)
            || failsInASweep(patience, meter)
            || failsAfterAnAnchor(patience, meter))) {
      return SearchResult.FAILS;
    } else if (!hasUnanswered && !(machine instanceof QueueMachine)) {
      return finished.contains(Mode.GREEDY) ? fails(Repeats.NONE, NONE) : SearchResult.STALLED;
    } else if (machine.isFinite()
        && !finished.contains(Mode.REPEATING)
        && run(Mode.REPEATING, NONE, patience, meter) == SearchResult.FAILS) {
      return fails(Repeats.UNANSWERED, NONE);
    }
    SearchResult found = run(Mode.EXACT, NONE, patience, meter);
    return found == SearchResult.FAILS ? fails(Repeats.NONE, NONE) : found;
  }

  private SearchResult run(Mode mode, int anchor, long patience, Meter meter) {
    OrderSearch search = new OrderSearch(history, machine, mode, meter);
    if (anchor != NONE) {
      search.startAfter(anchor, furthest.blocked());
    }
    SearchResult found = search.run(patience);
    if (anchor == NONE && found != SearchResult.STALLED) {
      finished.add(mode);
    }
    if (anchor == NONE && mode != Mode.REPEATING && found == SearchResult.PASSES) {
      order = search.order();
    } else if (anchor == NONE
        && found != SearchResult.PASSES
        && (search.furthest().blocked() > furthest.blocked()
            || found == SearchResult.FAILS && mode == Mode.EXACT)) {
      furthest = search.furthest();
    }
    return found;
  }

  private SearchResult fails(Repeats repeating, int anchor) {
    DeadEnd deadEnd = history.forAllSchedules() ? null : furthest.describe(history, machine, false);
    refutation =
        new Refutation(
            repeating, anchor == NONE ? NONE : history.rows()[anchor], new int[0], deadEnd);
    return SearchResult.FAILS;
  }

  private boolean failsInAnExcerpt(long patience, Meter meter) {
    Optional<QueueExcerpts.Excerpt> found =
        machine instanceof QueueMachine queue && furthest.blocked() != NONE
            ? new QueueExcerpts(history, queue, patience, meter).around(furthest.blocked())
            : Optional.empty();
    found.ifPresent(
        it -> refutation = new Refutation(Repeats.NONE, NONE, it.part().rows(), it.deadEnd()));
    return found.isPresent();
  }

  /**
   * A failure beyond the stall has no order to show, so the search gets a few rounds to reach it.
   */
  private boolean failsInASweep(long patience, Meter meter) {
    if (!machine.isFinite()) {
      return false;
    }
    meter.charge(STEPS_PER_OPERATION * history.rows().length);
    int stale = patience < PATIENCE_FOR_AN_ORDER ? NONE : StaleValues.anchor(history, machine);
    return stale != NONE && failsInASweep(stale, patience, meter)
        || failsInASweep(anchorUpTo(furthest.blocked() - SWEEP_BACK), patience, meter);
  }

  private boolean failsInASweep(int anchor, long patience, Meter meter) {
    long steps = SWEEP_PATIENCE * Math.min(patience, Long.MAX_VALUE / SWEEP_PATIENCE);
    int blocked = new StateSweep(history, machine).firstBlocked(anchor, steps, meter);
    if (blocked == StateSweep.NONE
        || blocked > furthest.blocked() && patience < PATIENCE_FOR_AN_ORDER) {
      return false;
    }
    fails(Repeats.ALL, anchor);
    if (blocked > furthest.blocked()) {
      DeadEnd.Taken operation = DeadEnd.Taken.of(history.all(), history.rows()[blocked]);
      refutation =
          new Refutation(Repeats.ALL, refutation.anchor, new int[0], DeadEnd.without(operation));
    }
    return true;
  }

  /** The last operation up to this one whose state is certain. The first does not count. */
  private int anchorUpTo(int last) {
    int anchor = last;
    while (anchor > 0 && machine.certainlyAfter(anchor) == Machine.REFUSED) {
      anchor--;
    }
    return anchor > 0 ? anchor : NONE;
  }

  private boolean failsAfterAnAnchor(long patience, Meter meter) {
    Set<Mode> modes =
        hasUnanswered && machine.isFinite()
            ? EnumSet.of(Mode.REPEATING, Mode.EXACT)
            : EnumSet.of(Mode.EXACT);
    for (int back = NEAREST_ANCHOR; back < furthest.blocked(); back *= 2) {
      int anchor = anchorUpTo(furthest.blocked() - back);
      for (Mode mode : modes) {
        SearchResult found =
            anchor == NONE ? SearchResult.STALLED : run(mode, anchor, patience, meter);
        if (found != SearchResult.PASSES) {
          return found == SearchResult.FAILS
              && fails(mode == Mode.REPEATING ? Repeats.UNANSWERED : Repeats.NONE, anchor) == found;
        }
      }
    }
    return false;
  }

  /** Once it passes, the rows of a linearization. */
  public int[] order() {
    return order;
  }

  /** Once it fails. */
  public Refutation refutation() {
    return refutation;
  }
}
