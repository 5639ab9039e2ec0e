package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;
import java.util.Arrays;
import java.util.List;

/**
 * Narrows each window of a case by what its others imply, and drops the cases that have no cut
 * left. Either the windows or the timeline are often enough, so the conditions are tested between
 * the two, which change places when that is in vain.
 */
final class Narrowing implements Stage {
  private final JoinContext context;
  private final CutBounds bounds;
  private final Filter filter;
  private final Matches matches;
  private final int[] empty = new int[Batch.CAPACITY];
  private final int[] kept = new int[Batch.CAPACITY];

  private boolean prefersTicks;

  Narrowing(Scope scope, List<Scalar> conditions, Matches matches) {
    this.context = scope.context;
    this.bounds = context.bounds;
    this.filter = new Filter(scope, conditions);
    this.matches = matches;
  }

  /** Only changes the batch. */
  @Override
  public void push(Batch batch) {
    withoutOrder(batch);
    if (batch.windows().length > 1 && mayNarrow(batch)) {
      boolean ticksFirst = prefersTicks;
      narrow(batch, ticksFirst);
      if (filter.applyIfUseful(batch)) {
        narrow(batch, !ticksFirst);
      }
      prefersTicks ^= filter.wasInVain() && bounds.repaysTicks(0);
    }
  }

  private void narrow(Batch batch, boolean byTicks) {
    if (!byTicks) {
      byWindows(batch, true);
    } else if (bounds.repaysTicks(batch.size()) && bounds.findTicks(batch)) {
      byTicks(batch);
    }
  }

  /** Events that a cut only has to have are always in some cut together. */
  private boolean mayNarrow(Batch batch) {
    for (int window : batch.windows()) {
      if (context.windowAt(window) == JoinContext.Window.CURRENT_STATE
          || bounds.lacksAnEvent(batch, window)) {
        return true;
      }
    }
    return false;
  }

  /** All that is needed while there is only one name, whose windows always have a cut. */
  void withoutOrder(Batch batch) {
    for (int window : batch.windows()) {
      if (context.windowAt(window) == JoinContext.Window.PAST_STATE) {
        requireFirstState(batch.column(window - 2), batch.column(window + 1), batch.size());
      }
    }
    matches.dropLaterCases(batch);
  }

  /** The cut needs only some state of a past state's range, and the first asks least. */
  private static void requireFirstState(int[] rangeFrom, int[] windowFrom, int size) {
    for (int row = 0; row < size; row++) {
      windowFrom[row] = Math.max(windowFrom[row], rangeFrom[row]);
    }
  }

  /** A message often names the process of a state, and then that alone may settle the case. */
  void byMessages(Batch batch) {
    if (Arrays.stream(batch.windows()).anyMatch(this::isOfMessage)
        && !Arrays.stream(batch.windows()).allMatch(this::isOfMessage)) {
      byWindows(batch, false);
    }
  }

  /** Nothing reads a message's window, so it only has to meet those that could leave it empty. */
  private void byWindows(Batch batch, boolean byOrder) {
    for (int window : batch.windows()) {
      boolean isRead = isWorthNarrowing(batch, window);
      boolean mayEmpty = isOfMessage(window) && bounds.lacksAnEvent(batch, window);
      for (int other : batch.windows()) {
        if (other != window && (isRead || mayEmpty && isOfMessage(other))) {
          bounds.narrowByWindow(
              batch,
              other,
              batch.column(window),
              batch.column(window + 1),
              batch.column(window + 2),
              byOrder);
        }
      }
    }
    Arrays.fill(empty, 0, batch.size(), 0);
    dropEmpty(batch);
  }

  /** The others have narrowed a window before it was split, and its parts tell it nothing new. */
  private boolean isWorthNarrowing(Batch batch, int window) {
    return window != batch.splitSlot() && !isOfMessage(window);
  }

  private boolean isOfMessage(int window) {
    return context.windowAt(window) == JoinContext.Window.MESSAGE;
  }

  private void byTicks(Batch batch) {
    int count = 0;
    for (int row = 0; row < batch.size(); row++) {
      kept[count] = row;
      count += ~(bounds.lastTick[row] - bounds.firstTick[row]) >>> 31;
    }
    if (count < batch.size()) {
      Batch.gather(bounds.firstTick, kept, count, bounds.firstTick);
      Batch.gather(bounds.lastTick, kept, count, bounds.lastTick);
      batch.keep(kept, count);
    }
    for (int window : batch.windows()) {
      if (isWorthNarrowing(batch, window)) {
        bounds.narrowByTicks(
            batch.column(window), batch.column(window + 1), batch.column(window + 2), batch.size());
      }
    }
    Arrays.fill(empty, 0, batch.size(), 0);
    dropEmpty(batch);
  }

  /** Also drops the rows that are negative in {@link #empty}. */
  private void dropEmpty(Batch batch) {
    int size = batch.size();
    for (int window : batch.windows()) {
      int[] from = batch.column(window + 1);
      int[] to = batch.column(window + 2);
      for (int row = 0; row < size; row++) {
        empty[row] |= to[row] - from[row];
      }
      if (context.windowAt(window) == JoinContext.Window.PAST_STATE) {
        int[] rangeTo = batch.column(window - 1);
        for (int row = 0; row < size; row++) {
          rangeTo[row] = Math.min(rangeTo[row], to[row]);
        }
      }
    }
    int count = 0;
    for (int row = 0; row < size; row++) {
      kept[count] = row;
      count += ~empty[row] >>> 31;
    }
    batch.keep(kept, count);
  }
}
