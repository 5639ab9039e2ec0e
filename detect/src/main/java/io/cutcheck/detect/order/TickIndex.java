package io.cutcheck.detect.order;

/**
 * Finds a process's first event whose label of a {@link Timeline} has reached a tick, nearly always
 * in constant time. Each process divides the ticks into cells that hold a few of its events.
 */
final class TickIndex {
  private static final int EVENTS_PER_CELL = 2;
  private static final int MOST_COUNTED = 15;

  private final int[] labels;
  private final int ticks;

  // By process: its cells have two to this power of ticks, and where they start.
  private final int[] shifts;
  private final int[] offsets;

  /** The first event whose label lies in the cell or after it. */
  private final int[] cells;

  TickIndex(EventOrder order, int[] labels, int lastTick) {
    int[] least = order.least();
    int[] greatest = order.greatest();
    this.labels = labels;
    this.ticks = lastTick + 1;
    this.shifts = new int[least.length];
    this.offsets = new int[least.length + 1];
    for (int process = 0; process < least.length; process++) {
      int mostCells = (greatest[process] - least[process]) / EVENTS_PER_CELL + 1;
      shifts[process] = Integer.SIZE - Integer.numberOfLeadingZeros(ticks / mostCells);
      offsets[process + 1] = offsets[process] + (ticks >> shifts[process]) + 2;
    }
    this.cells = new int[offsets[least.length]];
    for (int process = 0; process < least.length; process++) {
      int first = order.events().first(process);
      fill(process, first + least[process], first + greatest[process]);
    }
  }

  /**
   * For some rows: of the open events, or else their end. The first loop's reads don't wait for
   * each other.
   */
  void findFirst(int[] rows, int count, int[] process, int[] wanted, int later, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = cells[cellOf(process[rows[i]], wanted[rows[i]] + later)];
    }
    for (int i = 0; i < count; i++) {
      int event = found[i];
      found[i] += labels[Math.min(event, labels.length - 1)] - wanted[rows[i]] - later >>> 31;
    }
    for (int i = 0; i < count; i++) {
      int tick = wanted[rows[i]] + later;
      found[i] = firstFrom(process[rows[i]], tick, found[i]);
    }
  }

  private int cellOf(int process, int tick) {
    return offsets[process] + (Math.min(tick, ticks) >> shifts[process]);
  }

  private int firstFrom(int process, int tick, int start) {
    int event = start;
    int end = cells[cellOf(process, tick) + 1];
    if (end - event > MOST_COUNTED) {
      return Galloping.firstAbove(labels, tick - 1, event, end, shifts[process] == 0 ? event : -1);
    }
    int last = Math.max(0, end - 1);
    event += 8 & labels[Math.min(event + 7, last)] - tick >> 31;
    event += 4 & labels[Math.min(event + 3, last)] - tick >> 31;
    event += 2 & labels[Math.min(event + 1, last)] - tick >> 31;
    event += 1 & labels[Math.min(event, last)] - tick >> 31;
    return Math.min(event, end);
  }

  private void fill(int process, int from, int to) {
    int shift = shifts[process];
    int second = offsets[process] + 1;
    for (int event = from; event < to; event++) {
      cells[second + (labels[event] >> shift)] = event + 1;
    }
    for (int cell = offsets[process], event = from; cell < offsets[process + 1]; cell++) {
      event = Math.max(event, cells[cell]);
      cells[cell] = event;
    }
  }
}
