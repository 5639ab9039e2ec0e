package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Vector clocks of a few processes, over only the messages that they send each other. The order
 * that they show is real, but may not be all of it. Members are numbered from 0.
 */
final class VectorClocks {
  /** By member, the clock of each of its states, one after the other. */
  final int[][] known;

  /** In the same layout, the last state of each member that knows no more of it than that state. */
  final int[][] latest;

  private final int size;

  /** The processes ascend. */
  VectorClocks(Run run, int[] processes, Meter meter) {
    size = processes.length;
    known = new int[size][];
    latest = new int[size][];
    int[] memberOf = new int[run.processes()];
    Arrays.fill(memberOf, -1);
    for (int member = 0; member < size; member++) {
      memberOf[processes[member]] = member;
      known[member] = new int[(run.length(processes[member]) + 1) * size];
      latest[member] = new int[known[member].length];
    }
    int[] done = new int[size];
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int member = 0; member < size; member++) {
        moved |= advance(run, processes[member], memberOf, done);
      }
      meter.poll(16L * size);
    }
    for (int member = 0; member < size; member++) {
      complete(latest[member], done);
    }
  }

  long entries() {
    return Stream.of(known).mapToLong(own -> 2L * own.length).sum();
  }

  /** Plays the process until it waits for another member's message; false if it already does. */
  private boolean advance(Run run, int process, int[] memberOf, int[] done) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int member = memberOf[process];
    int[] own = known[member];
    int start = done[member];
    for (int event = run.first(process) + start, end = run.first(process + 1);
        event < end;
        event++) {
      int at = (done[member] + 1) * size;
      for (int other = at; other < at + size; other++) {
        own[other] = Math.max(own[other], own[other - size]);
      }
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        int source = run.processOf(sends[slot]);
        int sender = memberOf[source];
        if (sender >= 0) {
          int state = sends[slot] - run.first(source) + 1;
          if (state > done[sender]) {
            return done[member] > start;
          }
          learn(member, done[member], known[sender], state * size);
        }
      }
      own[at + member] = ++done[member];
    }
    return done[member] > start;
  }

  /**
   * Merges a message's clock into that of the state after this one. Where that tells of a new state
   * of another member, it notes in {@link #latest} that earlier ones go with no later state here.
   */
  private void learn(int member, int state, int[] clocks, int from) {
    int[] own = known[member];
    for (int other = 0, at = (state + 1) * size; other < size; other++, at++) {
      int news = clocks[from + other];
      if (news > own[at]) {
        own[at] = news;
        latest[other][(news - 1) * size + member] = state + 1;
      }
    }
  }

  /** Turns those notes, each one more than a last state, into an entry for every state. */
  private void complete(int[] entries, int[] lengths) {
    for (int other = 0; other < size; other++) {
      for (int at = entries.length - size + other, last = lengths[other]; at >= 0; at -= size) {
        last = entries[at] == 0 ? last : entries[at] - 1;
        entries[at] = last;
      }
    }
  }
}
