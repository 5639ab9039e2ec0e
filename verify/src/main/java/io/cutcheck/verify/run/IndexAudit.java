package io.cutcheck.verify.run;

import io.cutcheck.trace.Messages;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Timestamps;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Holds the indexes that engine and checker both read against a trace's plain columns, in linear
 * time. One slip in them would otherwise mislead both alike. They are those of the order of events
 * and of timestamps, which are far quicker to check than to make again.
 *
 * <p>Most loops gather their tests in one number, which turns negative if any fails. Without a
 * branch, their cache misses overlap.
 */
record IndexAudit(Run run) {
  private static final int BATCH = 1024;

  static void require(boolean agrees, String name) {
    if (!agrees) {
      throw new IllegalStateException("the index of " + name + " disagrees with the run");
    }
  }

  /** Each event comes after all that it depends on, and lists its own sends and receipts. */
  boolean agreesOnOrder() {
    return run.topologicalOrder().length == run.events()
        && IntStream.range(0, run.processes()).allMatch(this::agreesOnEvents)
        && agreesOnRanks()
        && agreesOnSends()
        && agreesOnReceipts();
  }

  private boolean agreesOnRanks() {
    int[] order = run.topologicalOrder();
    int differences = 0;
    for (int rank = 0; rank < order.length; rank++) {
      differences |= run.rank(order[rank]) ^ rank;
    }
    return differences == 0;
  }

  /** Ranks rise along the process. Its lists follow each other. */
  private boolean agreesOnEvents(int process) {
    int[] slots = run.firstReceipts();
    int differences = 0;
    int tests = 0;
    for (int event = run.first(process), end = run.first(process + 1), least = 0;
        event < end;
        event++) {
      int rank = run.rank(event);
      differences |= run.processOf(event) ^ process;
      tests |= rank - least | slots[event + 1] - slots[event];
      tests |= run.firstSent(event + 1) - run.firstSent(event);
      least = rank + 1;
    }
    return differences == 0 && tests >= 0;
  }

  private boolean agreesOnSends() {
    int tests = 0;
    for (int message = 0, end = run.messages(); message < end; message++) {
      int send = run.send(message);
      tests |= message - run.firstSent(send) | run.firstSent(send + 1) - 1 - message;
    }
    return tests >= 0 && run.firstSent(0) == 0 && run.firstSent(run.events()) == run.messages();
  }

  /** The slots have different messages, each at its receive, and as many as are not lost. */
  private boolean agreesOnReceipts() {
    int[] slots = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int[] receives = new int[BATCH];
    int[] ranks = new int[BATCH];
    BitSet listed = new BitSet();
    for (int start = 0; start < sends.length; start += BATCH) {
      int count = Math.min(BATCH, sends.length - start);
      if (!lookUpEnds(start, count, receives, ranks)
          || !agreesOnSlots(start, count, receives, ranks, listed)) {
        return false;
      }
    }

    int received = 0;
    for (int message = 0, end = run.messages(); message < end; message++) {
      received += run.receive(message) == Run.LOST ? 0 : 1;
    }
    return slots[0] == 0 && slots[run.events()] == received && sends.length == received;
  }

  /**
   * Gives the receives of some slots' messages, and the ranks of their sends. False if one is lost,
   * or has another send.
   */
  private boolean lookUpEnds(int start, int count, int[] receives, int[] ranks) {
    int[] sends = run.sendsReceived();
    int differences = 0;
    for (int i = 0; i < count; i++) {
      int message = run.received(start + i);
      receives[i] = run.receive(message);
      ranks[i] = run.rank(sends[start + i]);
      differences |= run.send(message) ^ sends[start + i] | receives[i] >> 31;
    }
    return differences == 0;
  }

  /** Only an event with several slots could list a message twice. */
  private boolean agreesOnSlots(int start, int count, int[] receives, int[] ranks, BitSet listed) {
    int[] slots = run.firstReceipts();
    int tests = 0;
    for (int i = 0; i < count; i++) {
      int slot = start + i;
      int margins = slot - slots[receives[i]] | slots[receives[i] + 1] - 1 - slot;
      tests |= margins | run.rank(receives[i]) - 1 - ranks[i];
      if (margins > 0) {
        tests |= listed.get(run.received(slot)) ? -1 : 0;
        listed.set(run.received(slot));
      }
    }
    return tests >= 0;
  }

  /** All deliveries add up. */
  boolean agreesOnDeliveries() {
    Messages messages = run.trace.messages();
    boolean agree = true;
    long duplicates = 0;
    for (int message = 0; message < run.messages(); message++) {
      int deliveries = messages.deliveries(message);
      agree &= run.receive(message) == Run.LOST ? deliveries == 0 : deliveries > 0;
      duplicates += Math.max(0, deliveries - 1);
    }
    return agree && duplicates == messages.duplicateCount();
  }

  /** Each state has its process's last timestamp. */
  boolean agreesOnTimesOfStates() {
    Timestamps times = run.trace.timestamps();
    boolean agree = true;
    for (int process = 0; process < run.processes(); process++) {
      long last = 0;
      for (int state = 1; state <= run.length(process); state++) {
        int event = run.first(process) + state - 1;
        last = run.hasTimestamp(event) ? run.timestampFloor(event) : last;
        agree &= times.floorAt(process, state) == last;
      }
    }
    return agree;
  }

  boolean agreesOnTimestampRanks() {
    TimestampRanks ranks = run.trace.timestampRanks();
    if (run.hasFixedPointTimestamps()) {
      return new RankedTimes(run, ranks).agreeWith(run, ranks);
    }
    boolean agree = true;
    for (int rank = 2; rank <= ranks.count(); rank++) {
      agree &= compare(ranks.example(rank - 1), ranks.example(rank)) < 0;
    }
    for (int event = 0; event < run.events(); event++) {
      int rank = ranks.of(event);
      agree &=
          run.hasTimestamp(event)
              ? rank > 0 && compare(event, ranks.example(rank)) == 0
              : rank == 0;
    }
    return agree;
  }

  private int compare(int event, int other) {
    return run.timestamp(event).compareTo(run.timestamp(other));
  }
}
