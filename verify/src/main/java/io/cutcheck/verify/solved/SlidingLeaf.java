package io.cutcheck.verify.solved;

import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Traffic;

/**
 * A sliding term that reads events. It starts at the least cut of an interval, and is told of each
 * of its events that the lower or the upper cut of the window then takes or gives up.
 */
abstract sealed class SlidingLeaf extends SlidingTerm {
  interface EventSink {
    /** The event leads to this state, and the leaf knows it by the tag. */
    void accept(SlidingLeaf leaf, int process, int state, int tag);
  }

  /** Whether it has been told of an event since its bounds were set. */
  boolean isStale;

  /** Lists its events that are open in the interval. Call it before the window moves. */
  abstract void listEvents(CutInterval cuts, EventSink sink);

  /** The direction is 1 if the cut takes the event, and -1 if it gives it up. */
  abstract void pass(int tag, boolean isUpper, int direction);

  /** Sets the bounds, and says how many terms that visited. */
  abstract long refresh();

  /** A {@link Local}, of which the window has the pieces {@code first} to {@code last}. */
  static final class Pieces extends SlidingLeaf {
    private static final int UNEVEN = -1;

    final int process;
    final int[] states;
    final long[] values;
    int first;
    int last;
    private final int end;

    /** If the values are 0 and 1 in turn, that of the even pieces, which saves reading them. */
    private final int atEven;

    Pieces(Local local, CutInterval cuts) {
      process = local.process();
      states = local.states();
      values = local.values();
      first = local.pieceAt(cuts.lower()[process]);
      last = first;
      end = local.pieceAt(cuts.upper()[process]);
      boolean alternates = local.isBoolean();
      for (int piece = first; piece < end && alternates; piece++) {
        alternates = values[piece] != values[piece + 1];
      }
      atEven = alternates ? (int) values[first] ^ first & 1 : UNEVEN;
      refresh();
    }

    long valueOf(int piece) {
      return atEven == UNEVEN ? values[piece] : atEven ^ piece & 1;
    }

    @Override
    void listEvents(CutInterval cuts, EventSink sink) {
      for (int piece = first + 1; piece <= end; piece++) {
        sink.accept(this, process, states[piece], 0);
      }
    }

    @Override
    void pass(int tag, boolean isUpper, int direction) {
      if (isUpper) {
        last += direction;
      } else {
        first += direction;
      }
    }

    @Override
    long refresh() {
      if (atEven != UNEVEN) {
        return first < last ? setBounds(0, 1) : setBounds(valueOf(first), valueOf(first));
      }
      long least = values[first];
      long most = least;
      for (int piece = first + 1; piece <= last; piece++) {
        least = Math.min(least, values[piece]);
        most = Math.max(most, values[piece]);
      }
      return (last - first) / 16 + setBounds(least, most);
    }
  }

  /** A {@link Traffic}. A message is open if the window leaves open whether it is in flight. */
  static final class Flights extends SlidingLeaf {
    // What the lower cut has of a message. The upper cut's bits come two places higher.
    private static final int SENT = 1;
    private static final int RECEIVED = 2;
    private static final int UPPER = 2;

    final int[] messages;
    final long[] weights;
    final boolean arePositive;
    private final byte[] stages;
    private final long[] openSlots;
    private int openCount;
    private long least;
    private long most;

    Flights(Traffic traffic, CutInterval cuts) {
      messages = traffic.messages();
      weights = traffic.weights();
      arePositive = traffic.min() == 0;
      stages = new byte[messages.length];
      openSlots = Bits.forSize(messages.length);
      Run run = cuts.run();
      for (int slot = 0; slot < messages.length; slot++) {
        int stage =
            (run.isIn(run.send(messages[slot]), cuts.lower()) ? SENT : 0)
                | (run.isReceived(messages[slot], cuts.lower()) ? RECEIVED : 0);
        stages[slot] = (byte) (stage | stage << UPPER);
        least += stage == SENT ? weights[slot] : 0;
      }
      most = least;
      refresh();
    }

    /** The slot of the first open message from this one on, or -1. */
    int nextOpen(int from) {
      return Bits.next(openSlots, from);
    }

    int openCount() {
      return openCount;
    }

    boolean isSurelySent(int slot) {
      return (stages[slot] & SENT) != 0;
    }

    boolean mayBeReceived(int slot) {
      return (stages[slot] & RECEIVED << UPPER) != 0;
    }

    private static int certain(int stage) {
      return (stage & (SENT | RECEIVED << UPPER)) == SENT ? 1 : 0;
    }

    private static int possible(int stage) {
      return (stage & (SENT << UPPER | RECEIVED)) == SENT << UPPER ? 1 : 0;
    }

    @Override
    void listEvents(CutInterval cuts, EventSink sink) {
      Run run = cuts.run();
      for (int slot = 0; slot < messages.length; slot++) {
        int send = run.send(messages[slot]);
        int receive = run.receive(messages[slot]);
        listIfOpen(run.processOf(send), send, slot << UPPER | SENT, cuts, sink);
        if (receive != Run.LOST) {
          listIfOpen(
              run.destination(messages[slot]), receive, slot << UPPER | RECEIVED, cuts, sink);
        }
      }
    }

    private void listIfOpen(int process, int event, int tag, CutInterval cuts, EventSink sink) {
      int state = event - cuts.order().first(process) + 1;
      if (state > cuts.lower()[process] && state <= cuts.upper()[process]) {
        sink.accept(this, process, state, tag);
      }
    }

    @Override
    void pass(int tag, boolean isUpper, int direction) {
      int slot = tag >>> UPPER;
      int before = stages[slot];
      int after = before ^ (tag & (SENT | RECEIVED)) << (isUpper ? UPPER : 0);
      stages[slot] = (byte) after;
      long weight = weights[slot];
      long ofCertain = weight * (certain(after) - certain(before));
      long ofPossible = weight * (possible(after) - possible(before));
      least += weight > 0 ? ofCertain : ofPossible;
      most += weight > 0 ? ofPossible : ofCertain;
      openCount += possible(after) - certain(after) - (possible(before) - certain(before));
      Bits.put(openSlots, slot, certain(after) != possible(after));
    }

    @Override
    long refresh() {
      return setBounds(least, most);
    }
  }
}
