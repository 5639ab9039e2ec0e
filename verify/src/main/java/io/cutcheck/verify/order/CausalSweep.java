package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/**
 * Carries labels along the order that processes and messages give, in one pass over a run. The
 * events are listed in topological order, each with a send that it receives, so that a pass has no
 * branch to mispredict. An event with none names itself, and one with more is listed again. The
 * first event of a process is listed as its complement.
 */
final class CausalSweep {
  private static final int ENTRIES_BETWEEN_POLLS = 2 << 14;

  /** Each of these events directly needs the one before it. */
  final int[] longestChain;

  private final Run run;
  private final int[] entries;

  CausalSweep(Run run) {
    this.run = run;
    this.entries = new int[2 * entryCount(run.firstReceipts(), 0, run.events())];
    int[] starts =
        IntStream.range(0, run.processes())
            .filter(it -> run.length(it) > 0)
            .map(it -> run.rank(run.first(it)))
            .sorted()
            .toArray();
    for (int i = 0, at = 0; i < starts.length; i++) {
      int end = list(starts[i], i + 1 < starts.length ? starts[i + 1] : run.events(), at);
      entries[at] = ~entries[at];
      for (int again = at + 2; again < end && entries[again] == ~entries[at]; again += 2) {
        entries[again] = entries[at];
      }
      at = end;
    }
    this.longestChain = findLongestChain();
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
    int at = start;
    for (int rank = firstRank; rank < endRank; rank++) {
      int event = order[rank];
      int slot = firstReceipts[event];
      int end = firstReceipts[event + 1];
      // All ones if the event receives, so that choosing by it needs no branch.
      int receives = slot - end >> 31;
      do {
        entries[at++] = event;
        entries[at++] = sends[slot & receives] & receives | event & ~receives;
      } while (++slot < end);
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
    for (int at = from; at < to; at += 2) {
      int isFirst = entries[at] >> 31;
      int event = entries[at] ^ isFirst;
      labels[event] =
          Math.max(labels[event], Math.max(labels[event + ~isFirst], labels[entries[at + 1]]));
    }
  }

  private static void backwards(int[] entries, int[] labels, int from, int to) {
    for (int at = to - 2; at >= from; at -= 2) {
      int isFirst = entries[at] >> 31;
      int event = entries[at] ^ isFirst;
      int label = labels[event];
      int previous = event + ~isFirst;
      int send = entries[at + 1];
      labels[previous] = Math.min(labels[previous], label);
      labels[send] = Math.min(labels[send], label);
    }
  }

  /**
   * Goes back from the last event, always to the latest that it directly needs. That is a longest
   * chain as long as the order is by Lamport time.
   */
  private int[] findLongestChain() {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    IntArrayList chain = new IntArrayList();
    for (int next = run.events() == 0 ? -1 : run.topologicalOrder()[run.events() - 1];
        next >= 0; ) {
      int event = next;
      chain.add(event);
      next = run.number(event) > 1 ? event - 1 : -1;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        next = next < 0 || run.rank(sends[slot]) > run.rank(next) ? sends[slot] : next;
      }
    }

    return IntArrays.reverse(chain.toIntArray());
  }
}
