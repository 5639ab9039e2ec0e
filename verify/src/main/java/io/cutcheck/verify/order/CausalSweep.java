package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;

/**
 * Carries labels along the order that processes and messages give, in one pass over a run. The
 * events are listed in topological order, each with two that directly precede it, so that a pass
 * has no branch to mispredict. An event with fewer repeats one, or names itself; one with more is
 * listed again.
 */
final class CausalSweep {
  private static final int ENTRIES_BETWEEN_POLLS = 3 << 14;

  /** By event, the length of the longest causal chain that ends in it. */
  final int[] lamportTimes;

  private final Run run;
  private final int[] entries;

  CausalSweep(Run run) {
    this.run = run;
    this.lamportTimes = new int[run.events()];
    this.entries = new int[3 * entryCount(run.firstReceipts(), 0, run.events())];
    for (int rank = 0, at = 0; rank < run.events(); rank += ENTRIES_BETWEEN_POLLS) {
      at = list(rank, Math.min(run.events(), rank + ENTRIES_BETWEEN_POLLS), at);
    }
  }

  static int entryCount(int[] firstReceipts, int firstEvent, int endEvent) {
    int count = 0;
    for (int event = firstEvent + 1; event <= endEvent; event++) {

      count += Math.max(1, firstReceipts[event] - firstReceipts[event - 1]);
    }
    return count;
  }

  private int list(int firstRank, int endRank, int start) {
    int[] order = run.topologicalOrder();
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived().length == 0 ? new int[1] : run.sendsReceived();
    int[] times = lamportTimes;
    int at = start;
    for (int rank = firstRank; rank < endRank; rank++) {
      int event = order[rank];
      int previous = Math.max(event - 1, run.first(run.processOf(event)));
      int slot = firstReceipts[event];
      int end = firstReceipts[event + 1];
      int time = times[previous];
      do {
        // All ones if the event receives, so that choosing by it needs no branch.
        int receives = slot - end >> 31;
        int other = sends[slot & receives] & receives | previous & ~receives;
        entries[at++] = event;
        entries[at++] = previous;
        entries[at++] = other;
        time = Math.max(time, times[other]);
      } while (++slot < end);
      times[event] = time + 1;
    }
    return at;
  }

  /**
   * Raises each past label to its predecessors', and lowers each future label to its successors'.
   */
  ChainLabels spread(ChainLabels chain, Meter meter) {
    for (int from = 0; from < entries.length; from += ENTRIES_BETWEEN_POLLS) {
      int to = Math.min(entries.length, from + ENTRIES_BETWEEN_POLLS);
      forwards(entries, chain.past().labels, from, to);
      backwards(entries, chain.future().labels, entries.length - to, entries.length - from);
      meter.poll(to - from);
    }
    return chain;
  }

  private static void forwards(int[] entries, int[] labels, int from, int to) {
    for (int at = from; at < to; at += 3) {
      int event = entries[at];
      labels[event] =
          Math.max(labels[event], Math.max(labels[entries[at + 1]], labels[entries[at + 2]]));
    }
  }

  private static void backwards(int[] entries, int[] labels, int from, int to) {
    for (int at = to - 3; at >= from; at -= 3) {
      int label = labels[entries[at]];
      int previous = entries[at + 1];
      int other = entries[at + 2];
      labels[previous] = Math.min(labels[previous], label);
      labels[other] = Math.min(labels[other], label);
    }
  }

  int[] longestChain() {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int event = 0;
    for (int process = 1; process <= run.processes(); process++) {
      int last = Math.max(0, run.first(process) - 1);
      event = last > event && lamportTimes[last] > lamportTimes[event] ? last : event;
    }
    int[] chain = new int[run.events() == 0 ? 0 : lamportTimes[event]];
    for (int left = chain.length; left > 0; ) {
      chain[--left] = event;
      // Following a message where there is a choice takes the chain past more processes.
      int send = -1;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        send = lamportTimes[sends[slot]] == left ? Math.max(send, sends[slot]) : send;
      }
      event = send >= 0 ? send : event - 1;
    }
    return chain;
  }
}
