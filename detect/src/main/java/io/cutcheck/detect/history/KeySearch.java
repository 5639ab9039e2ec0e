package io.cutcheck.detect.history;

import io.cutcheck.detect.history.OrderSearch.Mode;
import io.cutcheck.query.meter.Meter;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether one key has a linearization, in rounds of growing patience. A round first looks
 * greedily for an order. Where that stalls, it tries to refute the last few operations alone, which
 * spares both it and the checker all the orders of the earlier ones. Only then does it keep account
 * of the operations without an answer.
 */
public final class KeySearch {
  /**
   * How many answers before the stall the first anchor lies. Each further one is four times as far.
   */
  private static final int NEAREST_ANCHOR = 4;

  private final KeyHistory history;
  private final Machine machine;
  private final boolean hasUnanswered;
  private final Set<Mode> finished = EnumSet.noneOf(Mode.class);
  private Furthest furthest;
  private int[] order;
  private boolean repeating;
  private int anchor = -1;

  public KeySearch(KeyHistory history) {
    this.history = history;
    this.machine = history.all().machine(history.rows());
    this.hasUnanswered =
        IntStream.range(history.answered(), history.rows().length)
            .anyMatch(it -> !machine.onlyLooks(it));
  }

  /** Only looks for an order. */
  public boolean passesQuickly(long patience, Meter meter) {
    return findOrder(Mode.GREEDY, patience, meter) == SearchResult.PASSES;
  }

  /**
   * One round. With {@link KeyHistory#forAllSchedules}, a failure only says that it has found no
   * order that does for all.
   */
  public SearchResult search(long patience, Meter meter) {
    if (!finished.contains(Mode.GREEDY)) {
      SearchResult found = findOrder(Mode.GREEDY, patience, meter);
      if (found == SearchResult.PASSES) {
        return found;
      }
    }
    if (!history.forAllSchedules() && failsAfterAnAnchor(patience, meter)) {
      return SearchResult.FAILS;
    } else if (!hasUnanswered) {
      return finished.contains(Mode.GREEDY) ? SearchResult.FAILS : SearchResult.STALLED;
    } else if (machine.isFinite() && !finished.contains(Mode.REPEATING)) {
      SearchResult found = refute(Mode.REPEATING, -1, patience, meter);
      if (found == SearchResult.FAILS) {
        return found;
      } else if (found == SearchResult.PASSES) {
        finished.add(Mode.REPEATING);
      }
    }
    return findOrder(Mode.EXACT, patience, meter);
  }

  private SearchResult findOrder(Mode mode, long patience, Meter meter) {
    OrderSearch search = new OrderSearch(history, machine, mode, meter);
    SearchResult found = search.run(patience);
    if (found != SearchResult.STALLED) {
      finished.add(mode);
    }
    if (found == SearchResult.PASSES) {
      order = search.order();
    } else if (furthest == null || search.furthest().due() > furthest.due()) {
      furthest = search.furthest();
    }
    return found;
  }

  private boolean failsAfterAnAnchor(long patience, Meter meter) {
    for (int back = NEAREST_ANCHOR; back < furthest.due(); back *= 4) {
      int start = furthest.due() - back;
      while (start > 0 && machine.certainlyAfter(start) == Machine.REFUSED) {
        start--;
      }
      if (start == 0) {
        return false;
      }
      for (Mode mode :
          hasUnanswered && machine.isFinite()
              ? EnumSet.of(Mode.REPEATING, Mode.EXACT)
              : EnumSet.of(Mode.EXACT)) {
        SearchResult found = refute(mode, start, patience, meter);
        if (found == SearchResult.FAILS) {
          return true;
        } else if (found == SearchResult.STALLED) {
          return false;
        }
      }
    }
    return false;
  }

  private SearchResult refute(Mode mode, int start, long patience, Meter meter) {
    OrderSearch search = new OrderSearch(history, machine, mode, meter);
    if (start >= 0) {
      search.startAfter(start, furthest.due());
    }
    SearchResult found = search.run(patience);
    if (found == SearchResult.FAILS) {
      repeating = mode == Mode.REPEATING;
      anchor = start;
      furthest =
          search.furthest().due() > furthest.due() && start < 0 ? search.furthest() : furthest;
    }
    return found;
  }

  /** Once it passes, the rows of a linearization. */
  public int[] order() {
    return order;
  }

  /** Once it fails, whether it does so even if operations without an answer may be repeated. */
  public boolean failsRepeating() {
    return repeating;
  }

  /** Once it fails, the row of an operation such that what follows it fails alone; or -1. */
  public int anchor() {
    return anchor < 0 ? -1 : history.rows()[anchor];
  }

  /** Once it fails. */
  public DeadEnd deadEnd() {
    return furthest.describe(history, machine);
  }
}
