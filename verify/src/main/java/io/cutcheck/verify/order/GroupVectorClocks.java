package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Vector clocks of a few processes, over only the messages that they send each other. The order
 * that they show is real, but may not be all of it. Members are numbered from 0.
 */
final class GroupVectorClocks {
  private final int size;

  /** By member, the clock of each of its states, one after the other. */
  private final int[][] clocks;

  /** In the same layout, the last state of each member that knows no more of it than that state. */
  private final int[][] latest;

  /** The processes ascend. */
  GroupVectorClocks(Run run, int[] processes, Meter meter) {
    size = processes.length;
    clocks = new int[size][];
    Arrays.setAll(clocks, member -> new int[(run.length(processes[member]) + 1) * size]);
    int[] memberOf = new int[run.processes()];
    Arrays.fill(memberOf, -1);
    for (int member = 0; member < size; member++) {
      memberOf[processes[member]] = member;
    }
    int[] done = new int[size];
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int member = 0; member < size; member++) {
        moved |= advance(run, processes[member], memberOf, done);
      }
      meter.poll(16L * size);
    }
    latest = new int[size][];
    Arrays.setAll(latest, member -> new int[clocks[member].length]);
    for (int pair = 0; pair < size * size; pair++) {
      invert(pair / size, pair % size);
    }
  }

  private void invert(int member, int other) {
    int[] theirs = clocks[other];
    int[] own = latest[member];
    for (int state = 0, at = member; at < theirs.length; state++, at += size) {
      own[theirs[at] * size + other] = state;
    }
    for (int at = size + other; at < own.length; at += size) {
      own[at] = Math.max(own[at], own[at - size]);
    }
  }

  long entries() {
    return Stream.of(clocks).mapToLong(own -> 2L * own.length).sum();
  }

  /** Plays the process until it waits for another member's message; false if it already does. */
  private boolean advance(Run run, int process, int[] memberOf, int[] done) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int member = memberOf[process];
    int[] own = clocks[member];
    int start = done[member];
    for (int event = run.first(process) + start, end = run.first(process + 1);
        event < end;
        event++) {
      int at = (done[member] + 1) * size;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        int source = run.processOf(sends[slot]);
        int sender = memberOf[source];
        if (sender >= 0) {
          int state = sends[slot] - run.first(source) + 1;
          if (state > done[sender]) {
            return done[member] > start;
          }
          merge(clocks[sender], state * size, own, at);
        }
      }
      merge(own, at - size, own, at);
      own[at + member] = ++done[member];
    }
    return done[member] > start;
  }

  private void merge(int[] source, int from, int[] target, int to) {
    for (int i = 0; i < size; i++) {
      target[to + i] = Math.max(target[to + i], source[from + i]);
    }
  }

  /** How many events of the other member lie in the past of this member's state. */
  int known(int member, int state, int other) {
    return clocks[member][state * size + other];
  }

  /** The other member's last state whose past has no later state of this member. */
  int latest(int member, int state, int other) {
    return latest[member][state * size + other];
  }
}
