package io.cutcheck.query.fit;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * The least bound on clock skew that does not contradict a run: the most by which {@code ts} ever
 * goes back along its causal order. Any smaller bound would put {@code later} before {@code
 * earlier}. Any other bound gives no cycle, since along a path that alternates between the two
 * orders the timestamps that start a step of clock order keep rising.
 *
 * @param earlier an event that causally precedes {@code later} and whose ts is greater by {@code
 *     skew}; both are {@link #NONE} if ts never goes back
 */
public record LeastSkew(BigDecimal skew, int earlier, int later) {
  public static final int NONE = -1;

  /** One pass over the run, whose timestamps must all be comparable. */
  public static LeastSkew of(Trace trace) {
    Timestamps times = trace.timestamps();
    Events events = trace.events();
    Messages messages = trace.messages();
    int[] sends = messages.sendsReceived();
    LeastSkew least = new LeastSkew(BigDecimal.ZERO, NONE, NONE);
    Timestamps.SkewOrder byClock = times.within(least.skew);
    int[] latestInPast = new int[events.count()];
    int[] latestOfProcess = new int[events.processCount()];
    Arrays.fill(latestOfProcess, NONE);
    for (int event : trace.order()) {
      int process = events.processOf(event);
      int latest = latestOfProcess[process];
      for (int slot = messages.firstReceipt(event);
          slot < messages.firstReceipt(event + 1);
          slot++) {
        latest = later(times, latest, latestInPast[sends[slot]]);
      }
      if (times.has(event)) {
        if (latest != NONE && byClock.precedes(event, latest)) {
          least = new LeastSkew(times.exact(latest).subtract(times.exact(event)), latest, event);
          byClock = times.within(least.skew);
        }
        latest = later(times, latest, event);
      }
      latestInPast[event] = latestOfProcess[process] = latest;
    }
    return least;
  }

  private static int later(Timestamps times, int one, int other) {
    return one == NONE || (other != NONE && times.compare(other, one) >= 0) ? other : one;
  }

  /** The least skew as a suite would give it. */
  public String text() {
    return skew.stripTrailingZeros().toPlainString();
  }

  /** The two events in words. There must be some. */
  public String describe(Trace trace) {
    return "%s (ts %s) comes before %s (ts %s)"
        .formatted(
            placeOf(earlier, trace),
            trace.timestamps().exact(earlier).toPlainString(),
            placeOf(later, trace),
            trace.timestamps().exact(later).toPlainString());
  }

  static String placeOf(int event, Trace trace) {
    return trace.fileOf(trace.events().processOf(event)) + ":" + trace.lineOf(event);
  }
}
