package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A cut that moves through an interval in one direction, and is kept consistent. Going up it starts
 * at the least cut and takes in the past of whatever it has. Going down it starts at the greatest
 * cut and drops the future of whatever it lacks. Each message is followed at most once.
 */
public final class CausalClosure {
  /** A process that moves further than this first takes a chain's labels along. */
  private static final int LONGEST_MOVE = 1024;

  private final HappenedBefore order;
  private final Run run;
  private final boolean up;
  private final int[] members;
  private final BitSet neverInFlight;
  private final Meter meter;

  // By process, the first event that the cut lacks: now, when last followed, and at the far end.
  private final int[] frontier;
  private final int[] followed;
  private final int[] limit;

  /** By process, how far a chain's labels have moved it. The links up to there need no look. */
  private final int[] implied;

  /** By process, the ticks up to which they imply no more; going down, that number negated. */
  private final int[] quietUntil;

  private final boolean[] queued;
  private final int[] queue;
  private int head;
  private int waiting;
  private final BitSet moved = new BitSet();
  private EventLabels labels;
  private int label;

  /**
   * @param members the processes that move; links to others are ignored, which leaves more cuts
   * @param neverInFlight messages whose send needs their receive too; null if there are none
   */
  CausalClosure(CutInterval cuts, boolean up, int[] members, BitSet neverInFlight, Meter meter) {
    this.order = cuts.order();
    this.run = cuts.run();
    this.up = up;
    this.members = members;
    this.neverInFlight = neverInFlight;
    this.meter = meter;
    int processes = order.processes();
    frontier = new int[processes];
    followed = new int[processes];
    limit = new int[processes];
    queued = new boolean[processes];
    queue = new int[processes];
    Arrays.fill(frontier, up ? Integer.MAX_VALUE : -1);
    for (int process : members) {
      int first = order.first(process);
      frontier[process] = followed[process] = first + (up ? cuts.lower() : cuts.upper())[process];
      limit[process] = first + (up ? cuts.upper() : cuts.lower())[process];
    }
    implied = frontier.clone();
    quietUntil = new int[processes];
    Arrays.fill(quietUntil, Integer.MIN_VALUE);
    moved.set(0, processes);
    meter.charge(20 + processes / 2);
    if (neverInFlight != null) {
      meter.charge(run.messages() / 64);
      neverInFlight.stream().forEach(this::land);
    }
  }

  public boolean goesUp() {
    return up;
  }

  /** Whether nothing has moved since the last {@link #close}. */
  public boolean isClosed() {
    return waiting == 0;
  }

  public int state(int process) {
    return frontier[process] - order.first(process);
  }

  int[] cut() {
    int[] cut = new int[frontier.length];
    Arrays.setAll(cut, this::state);
    return cut;
  }

  /** Moves the process at least as far as this state, which may be one beyond its log. */
  public void moveTo(int process, int state) {
    reach(process, order.first(process) + state);
  }

  /** Takes the event in when going up, and drops it when going down. */
  void pass(int event) {
    reach(order.processOf(event), up ? event + 1 : event);
  }

  /** Going up, drops an event that nothing else in the cut needs. */
  void retract(int event) {
    int process = order.processOf(event);
    frontier[process] = followed[process] = implied[process] = event;
    quietUntil[process] = Integer.MIN_VALUE;
  }

  boolean has(int event) {
    return event < frontier[order.processOf(event)];
  }

  /** From now on, gives this label to each event that the cut passes for the first time. */
  void labelPassedEvents(EventLabels newLabels, int newLabel) {
    labels = newLabels;
    label = newLabel;
  }

  /** Some process that has moved since it was last returned here, or -1. At first all have. */
  public int nextMoved() {
    int process = moved.nextSetBit(0);
    if (process >= 0) {
      moved.clear(process);
    }
    return process;
  }

  /** Makes the cut consistent. False if that would take it out of the interval. */
  public boolean close() {
    while (waiting > 0) {
      int process = queue[head];
      head = head + 1 == queue.length ? 0 : head + 1;
      waiting--;
      queued[process] = false;
      int now = frontier[process];
      if (up ? now > limit[process] : now < limit[process]) {
        return false;
      }
      int before = followed[process];
      followed[process] = now;
      moved.set(process);
      if (labels != null) {
        int state = Math.min(before, now) - order.first(process) + 1;
        label(labels.base[process] + state, Math.abs(now - before));
      }
      if (process == order.tickProcess()) {
        followTicks(now - order.first(process));
      } else if (unknownFrom(process, before, now) != now) {
        follow(process, before, now);
      }
    }

    return true;
  }

  private void label(int place, int count) {
    int[] all = labels.labels;
    for (int end = place + count; place < end; place++) {
      all[place] = up ? Math.min(all[place], label) : label;
    }
  }

  private void follow(int process, int before, int now) {

    int ticks = up ? order.lastTickBefore(now - 1) : order.firstTickAfter(now) - 1;
    moveTo(order.tickProcess(), ticks);
    if (Math.abs(now - unknownFrom(process, before, now)) > LONGEST_MOVE
        && neverInFlight == null
        && members.length == frontier.length) {
      ChainLabels chain = order.clocks.longestChain(meter).labels();
      int position = up ? chain.past().labels[now - 1] : chain.future().labels[now] - 1;
      for (int other = 0; other < order.tickProcess(); other++) {
        followChain(chain, position, other);
      }
      meter.charge(8L * members.length);
    }
    if (up) {
      followUp(unknownFrom(process, before, now), now);
    } else {
      followDown(now, unknownFrom(process, before, now));
    }
  }

  /** Where the part of a move starts whose messages must be followed. */
  private int unknownFrom(int process, int before, int now) {
    return neverInFlight != null
        ? before
        : Math.clamp(implied[process], Math.min(before, now), Math.max(before, now));
  }

  private void followUp(int from, int to) {
    int[] sends = run.sendsReceived();
    int start = run.firstReceipts()[from];
    int end = run.firstReceipts()[to];
    for (int slot = end - 1; slot >= start; slot--) {
      int sender = run.processOf(sends[slot]);
      if (sends[slot] >= frontier[sender]) {
        advance(sender, sends[slot] + 1);
      }
    }
    meter.charge(4 + end - start);
    if (neverInFlight != null) {
      for (int message = run.firstSent(from), stop = run.firstSent(to); message < stop; message++) {
        land(message);
      }
    }
  }

  private void followDown(int from, int to) {
    int start = run.firstSent(from);
    int end = run.firstSent(to);
    for (int message = start; message < end; message++) {
      int receive = run.receive(message);
      if (receive < frontier[run.destination(message)] && receive != Run.LOST) {
        advance(run.destination(message), receive);
      }
    }
    meter.charge(4 + end - start);
    if (neverInFlight != null) {
      for (int slot = run.firstReceipts()[from], stop = run.firstReceipts()[to];
          slot < stop;
          slot++) {
        land(run.received(slot));
      }
    }
  }

  /** Moves the cut, if need be, so that a message that may not be in flight is not. */
  private void land(int message) {
    if (neverInFlight.get(message) && has(run.send(message))) {
      int receiver = run.destination(message);
      int receive =
          run.receive(message) == Run.LOST ? order.first(receiver + 1) : run.receive(message);
      if (receive >= frontier[receiver]) {
        if (up) {
          reach(receiver, receive + 1);
        } else {
          pass(run.send(message));
        }
      }
    }
  }

  private void followTicks(int ticks) {
    for (int process : members) {
      if ((up ? ticks : -ticks) > quietUntil[process] && process != order.tickProcess()) {
        followChain(order.ticks, ticks, process);
        int state = implied[process] - order.first(process);
        quietUntil[process] =
            up
                ? order.ticks.future().at(process, state + 1) - 1
                : -order.ticks.past().at(process, state);
      }
    }
    meter.charge(members.length);
  }

  /**
   * Takes in the process's part of the past of a chain's position, or drops its part of the future
   * of the next one. All those parts together are closed under messages already.
   */
  private void followChain(ChainLabels chain, int position, int process) {
    int[] all = (up ? chain.future() : chain.past()).labels;
    int end = order.first(up ? process + 1 : process);
    int event = implied[process];
    // Leaps double while they succeed, and then halve.
    for (int leap = 1; leap > 0; ) {
      boolean passes =
          leap <= Math.abs(end - event)
              && (up ? all[event + leap - 1] <= position : all[event - leap] > position);
      event += passes ? up ? leap : -leap : 0;
      leap = passes ? 2 * leap : leap / 2;
    }
    implied[process] = event;
    reach(process, event);
  }

  private void reach(int process, int event) {
    if (up ? event > frontier[process] : event < frontier[process]) {
      advance(process, event);
    }
  }

  private void advance(int process, int event) {
    frontier[process] = event;
    if (!queued[process]) {
      queued[process] = true;
      int place = head + waiting++;
      queue[place < queue.length ? place : place - queue.length] = process;
    }
  }
}
