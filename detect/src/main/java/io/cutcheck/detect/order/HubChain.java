package io.cutcheck.detect.order;

import io.cutcheck.trace.ClockTicks;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Picks a chain of open events, each needed by the next, through which many causal paths pass. Any
 * chain makes a correct {@link Timeline}; a well-connected one makes a sharp one.
 *
 * <p>The critical path follows the action when a token goes round or the busiest process crashes,
 * but a process that only listens captures it. So it competes with each single process. News must
 * flow both ways, so a chain counts as its sends or its receipts, whichever are fewer. Under a
 * small skew its ticks beat both, and no walk then has to pass through a tick, which needs
 * everyone.
 */
final class HubChain {
  private static final int NONE = -1;
  private static final int SAMPLES = 256;

  /** Even a good chain of messages leaves about so many events of each process open. */
  private static final int OPEN_EVENTS = 16;

  private HubChain() {}

  static int[] of(EventOrder order) {
    Events events = order.events();
    Messages messages = order.trace().messages();
    int[] least = order.least();
    int[] greatest = order.greatest();
    if (order.isTotal()) {
      int[] all = new int[order.openCount()];
      Arrays.setAll(all, order::eventAt);
      return all;
    }
    if (order.trace().ticked().filter(ticked -> areSharp(ticked.ticks(), order)).isPresent()) {
      int ticks = least.length - 1;
      return stretch(events.first(ticks) + least[ticks], greatest[ticks] - least[ticks]);
    }
    int[] path = criticalPath(order);
    int most = traffic(messages, path);
    int busiest = NONE;
    for (int process = 0; process < least.length; process++) {
      int from = order.trace().events().first(process) + least[process];
      int to = order.trace().events().first(process) + greatest[process];
      int traffic = Math.min(sends(messages, from, to), receipts(messages, from, to));
      if (traffic > most) {
        most = traffic;
        busiest = process;
      }
    }
    return busiest == NONE
        ? path
        : stretch(events.first(busiest) + least[busiest], greatest[busiest] - least[busiest]);
  }

  /** Whether the chain is all the ticks of a skew. */
  static boolean isOfTicks(int[] chain, EventOrder order) {
    int ticks = order.events().processCount() - 1;
    return order.trace().ticked().isPresent()
        && Arrays.equals(
            chain, stretch(order.events().first(ticks), order.events().countOf(ticks)));
  }

  /** Whether most events are soon followed by a tick. */
  private static boolean areSharp(ClockTicks ticks, EventOrder order) {
    Events events = order.events();
    int[] ranks = order.trace().ranks();
    int firstTick = events.first(events.processCount() - 1);
    int sharp = 0;
    for (int sample = 0; sample < SAMPLES && firstTick > 0; sample++) {
      int event = (int) ((long) sample * firstTick / SAMPLES);
      int after = ticks.firstAfter(event);
      if (after != ClockTicks.NEVER
          && ranks[firstTick + after - 1] - ranks[event] < OPEN_EVENTS * events.processCount()) {
        sharp++;
      }
    }
    return 4 * sharp >= 3 * SAMPLES;
  }

  private static int[] stretch(int first, int count) {
    int[] events = new int[count];
    for (int i = 0; i < count; i++) {
      events[i] = first + i;
    }
    return events;
  }

  /** Walks back from the end of the sweep, always to the latest event that is needed. */
  private static int[] criticalPath(EventOrder order) {
    IntArrayList path = new IntArrayList();
    int[] ranks = order.ranks();
    int event = order.openCount() == 0 ? NONE : order.eventAt(order.openCount() - 1);
    for (; event != NONE; event = latestNeeded(order, ranks, event)) {
      path.add(event);
    }
    return IntArrays.reverse(path.toIntArray());
  }

  /** Within a group it takes only steps along a process, so it can't go round in a circle. */
  private static int latestNeeded(EventOrder order, int[] ranks, int event) {
    int rank = order.events().numberOf(event) > 1 ? ranks[event - 1] : EventOrder.BEFORE;
    int latest = rank == EventOrder.BEFORE ? NONE : event - 1;
    Edges needs = order.needs();
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      int target = needs.target(edge);
      if (ranks[target] > rank && ranks[target] < ranks[event]) {
        rank = ranks[target];
        latest = target;
      }
    }
    return latest;
  }

  private static int traffic(Messages messages, int[] chain) {
    int sends = 0;
    int receipts = 0;
    for (int event : chain) {
      sends += sends(messages, event, event + 1);
      receipts += receipts(messages, event, event + 1);
    }
    return Math.min(sends, receipts);
  }

  private static int sends(Messages messages, int from, int to) {
    return messages.firstSent(to) - messages.firstSent(from);
  }

  private static int receipts(Messages messages, int from, int to) {
    return messages.firstReceipt(to) - messages.firstReceipt(from);
  }
}
