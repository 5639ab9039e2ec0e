package io.cutcheck.query.fit;

import io.cutcheck.trace.Messages;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;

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
    if (trace.messages().count() == 0 && times.allIntegers() && neverFall(trace)) {
      return new LeastSkew(BigDecimal.ZERO, NONE, NONE);
    }
    TimestampRanks ranks = trace.timestampRanks();
    BigDecimal skew = BigDecimal.ZERO;
    Timestamps.SkewOrder byClock = times.within(skew);
    int later = NONE;
    for (int event = 0; event < trace.events().count(); event++) {
      int latest = ranks.latestInPast(event);
      if (latest > ranks.of(event)
          && times.has(event)
          && byClock.precedes(event, ranks.example(latest))) {
        skew = times.exact(ranks.example(latest)).subtract(times.exact(event));
        byClock = times.within(skew);
        later = event;
      }
    }
    return new LeastSkew(skew, later == NONE ? NONE : latestBefore(later, trace), later);
  }

  private static boolean neverFall(Trace trace) {
    Timestamps times = trace.timestamps();
    for (int process = 0; process < trace.processNames().size(); process++) {
      long last = Long.MIN_VALUE;
      for (int event = trace.events().first(process), end = trace.events().first(process + 1);
          event < end;
          event++) {
        long time = times.has(event) ? times.floorOf(event) : last;
        if (time < last) {
          return false;
        }
        last = time;
      }
    }
    return true;
  }

  /** The event in this one's past that has the greatest timestamp, found by walking back to it. */
  private static int latestBefore(int later, Trace trace) {
    TimestampRanks ranks = trace.timestampRanks();
    Messages messages = trace.messages();
    int latest = ranks.latestInPast(later);
    int event = later;
    while (ranks.of(event) != latest) {
      int next = event - 1;
      for (int slot = messages.firstReceipt(event);
          slot < messages.firstReceipt(event + 1);
          slot++) {
        int send = messages.sendsReceived()[slot];
        next = ranks.latestInPast(send) == latest ? send : next;
      }
      event = next;
    }
    return event;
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
