package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Numbers a run's different timestamps from 1, in ascending order, so that they compare as ints.
 * Rank 0 stands for no timestamp. Every bound on clock skew is derived from these.
 */
public final class TimestampRanks {
  /** Integer timestamps are sorted by counting if they span at most so many values an event. */
  private static final int MOST_VALUES_PER_EVENT = 4;

  private final int[] own;
  private final int[] latestInPast;

  /** An event of each rank, from rank 1 on. */
  private final IntArrayList examples = new IntArrayList();

  /** The run's timestamps must all be comparable. */
  TimestampRanks(Trace trace) {
    Timestamps times = trace.timestamps();
    own = new int[trace.events().count()];
    long least = times.least();
    long width = times.greatest() - least;
    boolean dense = width >= 0 && width < (long) MOST_VALUES_PER_EVENT * own.length;
    if (times.any() && times.allIntegers() && dense) {
      rankByCounting(times, least, (int) width + 1);
    } else {
      rankBySorting(times);
    }
    latestInPast = followMessages(trace);
  }

  /** The greatest rank. */
  public int count() {
    return examples.size();
  }

  /** The rank of the event's own timestamp. */
  public int of(int event) {
    return own[event];
  }

  /** The greatest rank in the event's causal past, the event included. */
  public int latestInPast(int event) {
    return latestInPast[event];
  }

  /** An event whose timestamp has this rank. */
  public int example(int rank) {
    return examples.getInt(rank - 1);
  }

  /** By rank less 1, its timestamp, rounded down. */
  long[] floors(Timestamps times) {
    return times.floorsOf(examples.elements(), examples.size());
  }

  private void rankByCounting(Timestamps times, long least, int width) {
    int[] byTime = new int[width + 1]; // from 1, and 0 for no timestamp
    for (int event = 0; event < own.length; event++) {
      own[event] = times.has(event) ? (int) (times.floorOf(event) - least) + 1 : 0;
      byTime[own[event]] = event + 1;
    }
    byTime[0] = 0;
    for (int time = 1; time <= width; time++) {
      if (byTime[time] > 0) {
        examples.add(byTime[time] - 1);
        byTime[time] = examples.size();
      }
    }
    for (int event = 0; event < own.length; event++) {
      own[event] = byTime[own[event]];
    }
  }

  private void rankBySorting(Timestamps times) {
    int[] sorted = TimestampSort.timedEvents(times, own.length);
    long[] floors = times.floorsOf(sorted, sorted.length);
    boolean floorsAreExact = times.allIntegers() && times.allFixedPoint();
    int[] ranks = new int[sorted.length];
    examples.ensureCapacity(sorted.length);
    for (int at = 0; at < sorted.length; at++) {
      if (at == 0
          || floors[at - 1] != floors[at]
          || !floorsAreExact && times.compare(sorted[at - 1], sorted[at]) != 0) {
        examples.add(sorted[at]);
      }
      ranks[at] = examples.size();
    }
    examples.trim();
    // In a loop of their own, the cache misses overlap.
    for (int at = 0; at < sorted.length; at++) {
      own[sorted[at]] = ranks[at];
    }
  }

  private int[] followMessages(Trace trace) {
    Events events = trace.events();
    int[] receipts = trace.messages().firstReceipts();
    int[] sends = IntArrays.ensureCapacity(trace.messages().sendsReceived(), 1);
    int[] latest = own.clone();
    int[] ofProcess = new int[events.processCount()];
    for (int event : trace.order()) {
      int process = events.processOf(event);
      int known = Math.max(latest[event], ofProcess[process]);
      int slot = receipts[event];
      int end = receipts[event + 1];
      // All ones if the event receives. A branch on that would often be guessed wrongly.
      int receives = slot - end >> 31;
      do {
        known = Math.max(known, latest[sends[slot & receives] & receives | event & ~receives]);
      } while (++slot < end);
      latest[event] = ofProcess[process] = known;
    }
    return latest;
  }
}
