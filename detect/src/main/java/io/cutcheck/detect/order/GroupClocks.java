package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.util.Arrays;

/**
 * Vector clocks of a few processes, over only the messages among them. This is the run projected
 * onto the group: every order that it shows is real, but it misses what passes through outsiders.
 * Cost: the group's events times its size, in time and in memory.
 */
public final class GroupClocks {
  /** Clocks are merged so many entries at a time. Those beyond a row are written again later. */
  private static final int LANES = 4;

  private final Events events;
  private final int[] members;

  /**
   * For each member, by state and then by member: the least state of that one beside this state.
   */
  private final int[][] least;

  /** Likewise, the greatest. */
  private final int[][] greatest;

  GroupClocks(Trace trace, int[] members) {
    this.events = trace.events();
    this.members = members;
    this.least = new int[members.length][];
    this.greatest = new int[members.length][];
    for (int member = 0; member < members.length; member++) {
      least[member] = new int[(events.countOf(members[member]) + 1) * members.length + LANES];
      greatest[member] = new int[least[member].length];
    }
    int[] position = new int[events.processCount()];
    Arrays.fill(position, -1);
    for (int member = 0; member < members.length; member++) {
      position[members[member]] = member;
    }
    sweepForward(Edges.toSends(trace.messages()), position);
    invert();
  }

  /** How many entries the clocks of such a group have. */
  public static long sizeOf(Events events, int[] members) {
    return Arrays.stream(members).mapToLong(it -> events.countOf(it) + 1L).sum() * members.length;
  }

  /** No cut has the member in this state or a later one, and the other below the result. */
  public int least(int member, int state, int other) {
    return least[member][state * members.length + other];
  }

  /** No cut has the member in this state or an earlier one, and the other above the result. */
  public int greatest(int member, int state, int other) {
    return greatest[member][state * members.length + other];
  }

  /** Advances each member until it waits for a send that has no clock yet, round after round. */
  private void sweepForward(Edges needs, int[] position) {
    int[] done = new int[members.length];
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int member = 0; member < members.length; member++) {
        int before = done[member];
        advance(needs, position, done, member);
        moved |= done[member] > before;
      }
    }
  }

  private void advance(Edges needs, int[] position, int[] done, int member) {
    int width = members.length;
    int[] clocks = least[member];
    int first = events.first(members[member]);
    int last = events.countOf(members[member]);
    for (int state = done[member] + 1; state <= last; done[member] = state++) {
      int row = state * width;
      int knownRow = row - width;
      for (int edge = needs.first(first + state - 1); edge < needs.first(first + state); edge++) {
        int sender = position[events.processOf(needs.target(edge))];
        if (sender >= 0) {
          int sent = needs.target(edge) - events.first(members[sender]) + 1;
          if (sent > done[sender]) {
            return;
          }
          merge(clocks, row, knownRow, least[sender], sent * width);
          knownRow = row;
        }
      }
      if (knownRow < row) {
        merge(clocks, row, knownRow, clocks, knownRow);
      }
      clocks[row + member] = state;
    }
  }

  private void merge(int[] own, int row, int knownRow, int[] other, int otherRow) {
    int at = 0;
    do {
      own[row + at] = Math.max(own[knownRow + at], other[otherRow + at]);
      own[row + at + 1] = Math.max(own[knownRow + at + 1], other[otherRow + at + 1]);
      own[row + at + 2] = Math.max(own[knownRow + at + 2], other[otherRow + at + 2]);
      own[row + at + 3] = Math.max(own[knownRow + at + 3], other[otherRow + at + 3]);
      at += LANES;
    } while (at < members.length);
  }

  /** Another may go on for as long as it knows of no later state of the member. */
  private void invert() {
    for (int member = 0; member < members.length; member++) {
      for (int other = 0; other < members.length; other++) {
        invert(member, other);
      }
    }
  }

  private void invert(int member, int other) {
    int width = members.length;
    int[] known = least[other];
    int[] most = greatest[member];
    for (int state = 0, last = events.countOf(members[other]); state <= last; state++) {
      most[known[state * width + member] * width + other] = state;
    }
    for (int state = 0, last = events.countOf(members[member]), reach = 0; state <= last; state++) {
      reach = Math.max(reach, most[state * width + other]);
      most[state * width + other] = reach;
    }
  }
}
