package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * Vector clocks of a few processes, over only the messages among them. This is the run projected
 * onto the group: every order that it shows is real, but it misses what passes through outsiders.
 * Cost: the group's events times its size, in time and in memory.
 */
public final class GroupClocks {
  private final Events events;
  private final int[] members;

  /**
   * For each member, by state and then by member: the least state of that one beside this state.
   */
  private final int[][] least;

  /** Likewise, the greatest. */
  private final int[][] greatest;

  GroupClocks(EventOrder order, int[] members) {
    this.events = order.events();
    this.members = members;
    this.least = new int[members.length][];
    this.greatest = new int[members.length][];
    for (int member = 0; member < members.length; member++) {
      least[member] = new int[(events.countOf(members[member]) + 1) * members.length];
      greatest[member] = new int[least[member].length];
    }
    int[] position = new int[events.processCount()];
    Arrays.fill(position, -1);
    for (int member = 0; member < members.length; member++) {
      position[members[member]] = member;
    }
    sweepForward(order, position);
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
  private void sweepForward(EventOrder order, int[] position) {
    int[] done = new int[members.length];
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int member = 0; member < members.length; member++) {
        while (done[member] < events.countOf(members[member])
            && stamp(order.needs(), position, done, member)) {
          done[member]++;
          moved = true;
        }
      }
    }
  }

  private boolean stamp(Edges needs, int[] position, int[] done, int member) {
    int width = members.length;
    int[] clocks = least[member];
    int row = (done[member] + 1) * width;
    for (int other = row; other < row + width; other++) {
      clocks[other] = clocks[other - width];
    }
    int event = events.first(members[member]) + done[member];
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      int send = needs.target(edge);
      int sender = position[events.processOf(send)];
      if (sender >= 0) {
        int state = send - events.first(members[sender]) + 1;
        if (state > done[sender]) {
          return false;
        }
        for (int other = 0; other < width; other++) {
          clocks[row + other] = Math.max(clocks[row + other], least(sender, state, other));
        }
      }
    }
    clocks[row + member] = done[member] + 1;
    return true;
  }

  /** Another may go on for as long as it knows of no later state of the member. */
  private void invert() {
    int width = members.length;
    for (int other = 0; other < width; other++) {
      int[] known = least[other];
      for (int state = 0, row = 0; row < known.length; state++, row += width) {
        for (int member = 0; member < width; member++) {
          greatest[member][known[row + member] * width + other] = state;
        }
      }
    }
    for (int[] clocks : greatest) {
      for (int entry = width; entry < clocks.length; entry++) {
        clocks[entry] = Math.max(clocks[entry], clocks[entry - width]);
      }
    }
  }
}
