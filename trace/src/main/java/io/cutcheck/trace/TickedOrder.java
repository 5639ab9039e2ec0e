package io.cutcheck.trace;

import java.util.Arrays;

/**
 * A run's order together with its {@link ClockTicks}, which are the events of one more process. An
 * event needs the last tick before it, and a tick needs the events whose deadlines it follows: at
 * most two more edges an event, and none where other edges imply them.
 */
public final class TickedOrder {
  private final Trace plain;
  private final ClockTicks ticks;
  private final int realEvents;
  private final TopologicalSort.Sorted sorted;

  // Made when first asked for. Many questions need only the ranks and the ticks.
  private int[] firstNeed;
  private int[] needs;

  /** The ticks must not contradict the run. */
  TickedOrder(Trace plain, ClockTicks ticks) {
    this.plain = plain;
    this.ticks = ticks;
    this.realEvents = plain.events().count();
    this.sorted = sortByTicks();
  }

  /** The run without the ticks. */
  public Trace plain() {
    return plain;
  }

  public ClockTicks ticks() {
    return ticks;
  }

  /** By event or tick, its first place in {@link #needs}; and the total. Shared: only read it. */
  public int[] firstNeed() {
    link();
    return firstNeed;
  }

  /** What each event or tick needs besides its predecessor. Shared: only read it. */
  public int[] needs() {
    link();
    return needs;
  }

  TopologicalSort.Sorted sorted() {
    return sorted;
  }

  private synchronized void link() {
    if (needs == null) {
      firstNeed = new int[realEvents + ticks.count() + 1];
      int[] edges = new int[plain.messages().count() + realEvents + 1];
      for (int process = 0; process < plain.events().processCount(); process++) {
        addNeedsOfEvents(process, edges);
      }
      needs = withNeedsOfTicks(edges);
    }
  }

  /** Each tick, and then the events whose past ends with it, in the run's own order. */
  private TopologicalSort.Sorted sortByTicks() {
    int[] next = new int[ticks.count() + 2];
    for (int event = 0; event < realEvents; event++) {
      next[ticks.lastInPast(event) + 1]++;
    }
    int[] order = new int[realEvents + ticks.count()];
    int[] ranks = new int[order.length];
    for (int tick = 1; tick <= ticks.count(); tick++) {
      next[tick] += next[tick - 1] + 1;
      ranks[eventOf(tick)] = next[tick] - 1;
      order[next[tick] - 1] = eventOf(tick);
    }
    for (int event : plain.order()) {
      ranks[event] = next[ticks.lastInPast(event)]++;
      order[ranks[event]] = event;
    }
    return new TopologicalSort.Sorted(order, ranks);
  }

  /** An event needs a tick only if its own timestamp is what first puts that in its past. */
  private void addNeedsOfEvents(int process, int[] edges) {
    int[] receipts = plain.messages().firstReceipts();
    int[] sends = plain.messages().sendsReceived();
    int known = 0;
    int end = plain.events().first(process + 1);
    for (int event = plain.events().first(process); event < end; event++) {
      int count = firstNeed[event];
      // The first receipt and the tick are written in any case, and kept if they are needed.
      edges[count] = sends.length == 0 ? 0 : sends[Math.min(receipts[event], sends.length - 1)];
      for (int more = receipts[event + 1] - receipts[event] - 1; more > 0; more--) {
        edges[count + more] = sends[receipts[event] + more];
      }
      count += receipts[event + 1] - receipts[event];
      int latest = ticks.lastInPast(event);
      edges[count] = eventOf(latest);
      firstNeed[event + 1] = count + (known < latest && ticks.needsLastByItself(event) ? 1 : 0);
      known = latest;
    }
  }

  /** A tick need not name an event if it, or an earlier tick, needs a later one of that process. */
  private int[] withNeedsOfTicks(int[] edges) {
    int[] room = new int[realEvents];
    Events events = plain.events();
    int count = 0;
    for (int process = 0; process < events.processCount(); process++) {
      int earliest = ClockTicks.NEVER;
      for (int event = events.first(process + 1) - 1; event >= events.first(process); event--) {
        int tick = ticks.firstAfter(event);
        room[count] = event;
        count += tick - earliest >>> 31;
        earliest = Math.min(earliest, tick);
      }
    }
    for (int at = 0; at < count; at++) {
      firstNeed[eventOf(ticks.firstAfter(room[at])) + 1]++;
    }
    for (int tick = realEvents; tick + 1 < firstNeed.length; tick++) {
      firstNeed[tick + 1] += firstNeed[tick];
    }
    int[] next = Arrays.copyOfRange(firstNeed, realEvents, firstNeed.length);
    int[] all = Arrays.copyOf(edges, firstNeed[firstNeed.length - 1]);
    for (int at = 0; at < count; at++) {
      all[next[ticks.firstAfter(room[at]) - 1]++] = room[at];
    }
    return all;
  }

  private int eventOf(int tick) {
    return realEvents + tick - 1;
  }
}
