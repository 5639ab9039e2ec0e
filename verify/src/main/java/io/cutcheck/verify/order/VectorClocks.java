package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Vector clocks of a few processes, over only the messages that they send each other. The order
 * that they show is real, but may not be all of it. Members are numbered from 0, and so are the
 * <em>rows</em>: one for each state, member by member.
 */
final class VectorClocks {
  /** By row and member, the last state of that member that the row's state needs. */
  final int[] entries;

  /** By member, the row of its state 0; and at the end the total. */
  final int[] firstRow;

  /** The members. */
  final int width;

  /** By two members, once it has been asked for: see {@link #limits}. */
  private final Inverse[] inverses;

  private record Inverse(int[] limits) {}

  /** The processes ascend. */
  VectorClocks(Run run, int[] processes, Meter meter) {
    int size = processes.length;
    width = size;
    inverses = new Inverse[size * size];
    firstRow = new int[size + 1];
    // By process, what turns an event into its row. It turns those of outsiders negative.
    int[] toRow = new int[run.processes()];
    Arrays.fill(toRow, Integer.MIN_VALUE);
    for (int member = 0; member < size; member++) {
      firstRow[member + 1] = firstRow[member] + run.length(processes[member]) + 1;
      toRow[processes[member]] = firstRow[member] + 1 - run.first(processes[member]);
    }
    entries = new int[firstRow[size] * width];
    int[][] links = new int[size][];
    for (int member = 0; member < size; member++) {
      links[member] = links(run, processes[member], toRow);
      number(member);
    }
    play(links, meter);
  }

  /**
   * Each of the process's events as its row, followed by the row of a member's send that it
   * receives, or else by row 0, which knows nothing. An event with several receipts comes again.
   */
  private static int[] links(Run run, int process, int[] toRow) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived().length == 0 ? new int[1] : run.sendsReceived();
    int[] links =
        new int
            [2 * CausalSweep.entryCount(firstReceipts, run.first(process), run.first(process + 1))];
    for (int event = run.first(process), at = 0; at < links.length; event++) {
      int slot = firstReceipts[event];
      int end = firstReceipts[event + 1];
      do {
        // All ones if the event receives, so that choosing by it needs no branch.
        int receives = slot - end >> 31;
        int send = sends[slot & receives];
        links[at++] = event + toRow[process];
        links[at++] = Math.max(0, send + toRow[run.processOf(send)]) & receives;
      } while (++slot < end);
    }
    return links;
  }

  private void number(int member) {
    for (int row = firstRow[member], state = 0; row < firstRow[member + 1]; row++) {
      entries[row * width + member] = state++;
    }
  }

  /** Lets the members take turns, each until it waits for another's message. */
  private void play(int[][] links, Meter meter) {
    boolean[] isDone = new boolean[firstRow[links.length]];
    isDone[0] = true;
    int[] next = new int[links.length];
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int member = 0; member < links.length; member++) {
        int start = next[member];
        next[member] = advance(links[member], start, isDone);
        moved |= next[member] > start;
      }
      meter.poll(8L * width);
    }
  }

  private int advance(int[] links, int start, boolean[] isDone) {
    int at = start;
    for (; at < links.length && isDone[links[at + 1]]; at += 2) {
      int own = links[at] * width;
      int sent = links[at + 1] * width;
      for (int end = own + width; own != end; own++, sent++) {
        entries[own] = Math.max(entries[own], Math.max(entries[own - width], entries[sent]));
      }
      isDone[links[at]] = at + 2 == links.length || links[at + 2] != links[at];
    }
    return at;
  }

  /**
   * By a member's state, the last state of another that needs no later one. Threads that race only
   * make it twice.
   */
  int[] limits(int member, int other) {
    Inverse known = inverses[member * width + other];
    if (known == null) {
      inverses[member * width + other] = known = new Inverse(invert(member, other));
    }
    return known.limits;
  }

  private int[] invert(int member, int other) {
    int[] last = new int[firstRow[member + 1] - firstRow[member]];
    for (int row = firstRow[other], start = row, end = firstRow[other + 1]; row < end; row++) {
      last[entries[row * width + member]] = row - start;
    }
    for (int state = 0, most = 0; state < last.length; state++) {
      last[state] = most = Math.max(most, last[state]);
    }
    return last;
  }
}
