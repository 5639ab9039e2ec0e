package io.cutcheck.verify.witness;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Says whether one event precedes another, for {@code before}.
 *
 * <p>A path of messages is found by following the earlier event's future along a topological order,
 * only as far as it is asked about. Under a bound on skew a path may also jump by the clocks. It
 * needs at most one such jump: if it has two, then in a run that the bound allows, the start of the
 * first precedes the end of the second by the clocks too.
 */
final class CausalOrder {
  private static final int MOST_KEPT_ENTRIES = 4_000_000;

  private final Run run;
  private final Meter meter;
  private final Int2ObjectMap<CausalFuture> futures = new Int2ObjectOpenHashMap<>();

  /** Null without a bound on skew. */
  private final BigDecimal skew;

  // By event, the ranks of the least timestamp among itself and all that its messages reach, and of
  // the greatest among itself and all whose messages reach it. They are filled on first use.
  private int[] earliestAfter;
  private int[] latestBefore;

  CausalOrder(Run run, ClockSkew skew, Meter meter) {
    this.run = run;
    this.meter = meter;
    this.skew = skew.bound().orElse(null);
  }

  /** A state 0 is before every event, and nothing is before it. */
  boolean isBefore(long a, long b) {
    if (PackedState.number(a) == 0
        || PackedState.number(b) == 0
        || PackedState.process(a) == PackedState.process(b)) {
      return PackedState.number(a) < PackedState.number(b);
    }
    return precedes(PackedState.eventOf(a, run), PackedState.eventOf(b, run));
  }

  private boolean precedes(int a, int b) {
    if (skew != null && latestBefore == null) {
      spreadTimestamps();
    }
    if (skew != null
        && CutConsistency.isEarlierByMore(run, earliestAfter[a], latestBefore[b], skew)) {
      return true;
    }
    if (run.rank(a) > run.rank(b)) {
      return false;
    }
    if ((long) futures.size() * run.processes() > MOST_KEPT_ENTRIES) {
      futures.clear();
    }
    return futures.computeIfAbsent(a, _ -> new CausalFuture(a)).has(b);
  }

  private void spreadTimestamps() {
    int[] order = run.topologicalOrder();
    meter.charge(8L * order.length);
    latestBefore = new int[order.length];
    Arrays.setAll(latestBefore, run.timestampRanks()::of);
    earliestAfter =
        IntStream.of(latestBefore).map(it -> it == 0 ? Integer.MAX_VALUE : it).toArray();
    for (int event : order) {
      if (run.number(event) > 1) {
        latestBefore[event] = Math.max(latestBefore[event], latestBefore[event - 1]);
      }
      for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
        latestBefore[event] =
            Math.max(latestBefore[event], latestBefore[run.sendsReceived()[slot]]);
      }
    }
    for (int i = order.length - 1; i >= 0; i--) {
      int event = order[i];
      if (run.number(event) > 1) {
        earliestAfter[event - 1] = Math.min(earliestAfter[event - 1], earliestAfter[event]);
      }
      for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
        int send = run.sendsReceived()[slot];
        earliestAfter[send] = Math.min(earliestAfter[send], earliestAfter[event]);
      }
    }
  }

  /** The events that one event reaches by messages, among those that have been looked at. */
  private final class CausalFuture {
    private static final int UNREACHED = Integer.MAX_VALUE;

    /** By process, the first event that is reached. All its later ones are too. */
    private final int[] firstReached = new int[run.processes()];

    private int nextRank;

    CausalFuture(int start) {
      meter.charge(firstReached.length / 8);
      Arrays.fill(firstReached, UNREACHED);
      firstReached[run.processOf(start)] = start;
      nextRank = run.rank(start) + 1;
    }

    boolean has(int event) {
      int process = run.processOf(event);
      int from = nextRank;
      while (firstReached[process] == UNREACHED && nextRank <= run.rank(event)) {
        lookAt(run.topologicalOrder()[nextRank++]);
      }
      meter.charge(nextRank - from);
      return firstReached[process] <= event;
    }

    private void lookAt(int event) {
      int process = run.processOf(event);
      for (int slot = run.firstReceipts()[event];
          slot < run.firstReceipts()[event + 1] && firstReached[process] == UNREACHED;
          slot++) {
        if (firstReached[run.processOf(run.sendsReceived()[slot])] <= run.sendsReceived()[slot]) {
          firstReached[process] = event;
        }
      }
    }
  }
}
