package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.function.Supplier;

/**
 * A cut that moves only forwards or only backwards, and moves other processes as far as it must to
 * stay consistent. Rising, it pulls in what its new events need; falling, it drops what needs the
 * events that it gave up. Each edge is looked at once, so all its moves together cost one pass over
 * the graph.
 */
public final class MovingCut {
  /** What {@link #settleNext} returns when no process has moved. */
  public static final int SETTLED = -1;

  /** A leap takes a search in each process, so it must pass so many events of each. */
  private static final int LEAST_LEAP = 32;

  private final Events events;
  private final Edges edges;
  private final boolean rising;
  private final int[] settled;
  private final int[] wanted;
  private final int[] limit;
  private final int[] queue;
  private Edges added;

  /** Null until it may leap. */
  private Timeline timeline;

  private Supplier<Timeline> timelineSource;
  private long eventsToWalk = Long.MAX_VALUE;

  /** The tick of the last leap, and its cut. The edges behind that need not be followed. */
  private int leapTick;

  private int[] leapt;
  private int head;
  private int waiting;
  private boolean stuck;

  MovingCut(Events events, Edges edges, boolean rising, int[] start, int[] limit) {
    this.events = events;
    this.edges = edges;
    this.rising = rising;
    this.settled = start.clone();
    this.wanted = start.clone();
    this.limit = limit;
    this.queue = new int[start.length];
  }

  public boolean isRising() {
    return rising;
  }

  /** Whether a move went past the far bound: then no cut lies this way. */
  public boolean isStuck() {
    return stuck;
  }

  public int state(int process) {
    return wanted[process];
  }

  /** Moves the process to this state, unless it is there or past it already. */
  public void moveTo(int process, int state) {
    if (rising ? state <= wanted[process] : state >= wanted[process]) {
      return;
    }
    if (rising ? state > limit[process] : state < limit[process]) {
      stuck = true;
      return;
    }
    if (wanted[process] == settled[process]) {
      int tail = head + waiting++;
      queue[tail < queue.length ? tail : tail - queue.length] = process;
    }
    wanted[process] = state;
  }

  /** Moves just past the event: rising, so that it is in; falling, so that it is out. */
  public void pass(int event) {
    int process = events.processOf(event);
    moveTo(process, event - events.first(process) + (rising ? 1 : 0));
  }

  /** Follows the edges of one process that has moved, and returns it. */
  public int settleNext() {
    if (waiting == 0 || stuck) {
      return SETTLED;
    }
    int process = queue[head];
    head = head + 1 == queue.length ? 0 : head + 1;
    waiting--;
    int from = events.first(process) + Math.min(settled[process], wanted[process]);
    int to = events.first(process) + Math.max(settled[process], wanted[process]);
    settled[process] = wanted[process];
    eventsToWalk -= to - from;
    if (eventsToWalk < 0) {
      eventsToWalk = Long.MAX_VALUE;
      timeline = timelineSource.get();
      leapTick = rising || timeline == null ? 0 : timeline.lastTick();
    }
    if (timeline != null && to - from > LEAST_LEAP) {
      leapTo(rising ? timeline.since(to - 1) : timeline.until(from));
    }
    if (leapt == null) {
      follow(edges, from, to);
    } else {
      int edge = Math.clamp(events.first(process) + leapt[process], from, to);
      follow(edges, rising ? edge : from, rising ? to : edge);
    }
    if (added != null) {
      follow(added, from, to);
    }
    return process;
  }

  /** Follows all edges, and says whether that ended at a cut. */
  public boolean settle() {
    while (waiting > 0 && !stuck) {
      settleNext();
    }
    return !stuck;
  }

  public int[] cut() {
    return wanted.clone();
  }

  /** After so many events, long moves leap to a cut of the timeline, unless that is null. */
  MovingCut leapingBy(Supplier<Timeline> source, int eventsFirst) {
    timelineSource = source;
    eventsToWalk = eventsFirst;
    return this;
  }

  private void leapTo(int tick) {
    int passed =
        rising
            ? timeline.eventsBegunBetween(leapTick, tick)
            : timeline.eventsBegunBetween(tick, leapTick);
    if (passed > LEAST_LEAP * wanted.length) {
      leapTick = tick;
      leapt = rising ? timeline.leastFrom(tick) : timeline.greatestUpTo(tick);
      for (int process = 0; process < leapt.length; process++) {
        moveTo(process, leapt[process]);
      }
    }
  }

  /** Obeys a second set of edges, those of the events that lie behind the start included. */
  void alsoFollow(Edges more) {
    added = more;
    for (int process = 0; process < settled.length; process++) {
      int at = events.first(process) + settled[process];
      if (rising) {
        follow(added, events.first(process), at);
      } else {
        follow(added, at, events.first(process + 1));
      }
    }
  }

  private void follow(Edges these, int fromEvent, int toEvent) {
    for (int edge = these.first(fromEvent), end = these.first(toEvent); edge < end; edge++) {
      pass(these.target(edge));
    }
  }
}
