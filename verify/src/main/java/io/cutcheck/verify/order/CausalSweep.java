package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Carries labels along the order that processes and messages give, in one pass over a run. The
 * events are listed in topological order, each with two that directly precede it, so that a pass
 * has no branch to mispredict. An event with fewer repeats one, or names itself; one with more is
 * listed again.
 */
final class CausalSweep {
  private static final int ENTRIES_BETWEEN_POLLS = 3 << 14;

  private final Run run;
  private final int[] entries;

  CausalSweep(Run run) {
    this.run = run;
    int[] firstReceipts = run.firstReceipts();
    int[] order = run.topologicalOrder();
    int[] places = new int[order.length];
    int size = 0;
    for (int event : order) {
      places[event] = size;
      size += 3 * Math.max(1, firstReceipts[event + 1] - firstReceipts[event]);
    }
    entries = new int[size];
    for (int process = 0; process < run.processes(); process++) {
      list(run.first(process), run.first(process + 1), places);
    }
  }

  private void list(int first, int end, int[] places) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    for (int event = first; event < end; event++) {
      int slot = firstReceipts[event];
      int at = places[event];
      do {
        boolean receives = slot < firstReceipts[event + 1];
        int other = receives ? sends[slot] : Math.max(first, event - 1);
        entries[at++] = event;
        entries[at++] = event == first ? other : event - 1;
        entries[at++] = other;
      } while (++slot < firstReceipts[event + 1]);
    }
  }

  /**
   * Raises each past label to its predecessors', and lowers each future label to its successors'.
   */
  ChainLabels spread(ChainLabels chain, Meter meter) {
    for (int from = 0; from < entries.length; from += ENTRIES_BETWEEN_POLLS) {
      int to = Math.min(entries.length, from + ENTRIES_BETWEEN_POLLS);
      forwards(chain.past().labels, from, to);
      backwards(chain.future().labels, entries.length - to, entries.length - from);
      meter.poll(to - from);
    }
    return chain;
  }

  private void forwards(int[] labels, int from, int to) {
    for (int at = from; at < to; at += 3) {
      int event = entries[at];
      labels[event] =
          Math.max(labels[event], Math.max(labels[entries[at + 1]], labels[entries[at + 2]]));
    }
  }

  private void backwards(int[] labels, int from, int to) {
    for (int at = to - 3; at >= from; at -= 3) {
      int label = labels[entries[at]];
      labels[entries[at + 1]] = Math.min(labels[entries[at + 1]], label);
      labels[entries[at + 2]] = Math.min(labels[entries[at + 2]], label);
    }
  }

  /** Labels against the given events, each of which happens before the next. */
  ChainLabels labels(int[] chain, Meter meter) {
    ChainLabels labels = ChainLabels.blank(run);
    for (int position = 1; position <= chain.length; position++) {
      labels.set(chain[position - 1], position, position);
    }
    return spread(labels, meter);
  }

  /** By event, the most of the counted events on one path that ends with it. */
  int[] depths(BitSet counted) {
    long[] words = Arrays.copyOf(counted.toLongArray(), run.events() / Long.SIZE + 1);
    int[] depths = new int[run.events()];
    for (int from = 0; from < entries.length; from += ENTRIES_BETWEEN_POLLS) {
      deepen(depths, words, from, Math.min(entries.length, from + ENTRIES_BETWEEN_POLLS));
    }
    return depths;
  }

  private void deepen(int[] depths, long[] counted, int from, int to) {
    for (int at = from; at < to; at += 3) {
      int event = entries[at];
      int before = Math.max(depths[entries[at + 1]], depths[entries[at + 2]]);
      depths[event] = Math.max(depths[event], before + (int) (counted[event >> 6] >>> event & 1));
    }
  }

  /** A longest chain among the counted events, from their {@link #depths}. */
  int[] longestChain(BitSet counted, int[] depths) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int event = 0;
    for (int other = 1; other < depths.length; other++) {
      event = depths[other] > depths[event] ? other : event;
    }
    int[] chain = new int[depths.length == 0 ? 0 : depths[event]];
    for (int left = chain.length; left > 0; ) {
      if (counted.get(event)) {
        chain[--left] = event;
      }
      // Following a message where there is a choice takes the chain past more processes.
      int send = -1;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        send = depths[sends[slot]] == left ? Math.max(send, sends[slot]) : send;
      }
      event = send >= 0 ? send : event - 1;
    }
    return chain;
  }
}
