package io.cutcheck.detect.order;

import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.TickedOrder;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/**
 * A partial order of events, and so a set of cuts: those from {@link #least} to {@link #greatest}
 * that hold, with each event, all that it {@link #needs}. For a whole run the edges are its
 * messages; a slice has more, and they may form cycles. The events of a cycle are a <em>group</em>,
 * in a cut together or not at all. Both bounds are such cuts themselves, and the events between
 * them are the <em>open</em> ones.
 */
public final class EventOrder {
  public static final int BEFORE = -1;
  public static final int AFTER = Integer.MAX_VALUE;

  private static final int LEAST_SLAB = 1 << 16;
  private static final int SLAB_PER_PROCESS = 32;

  /** A frontier asks for the timeline once it has walked past one in so many events. */
  private static final int EVENTS_PER_WALKED = 32;

  private final Trace trace;
  private final Events events;

  private final int[] least;
  private final int[] greatest;
  private final int[] sweep;
  private final BitSet joinsNext;
  private final BitSet forbiddenAfter;
  private final boolean total;
  private final Recomputable<Edges> neededBy = new Recomputable<>(this::reverse);
  private final Recomputable<Timeline> timeline = new Recomputable<>(() -> new Timeline(this));
  private final Recomputable<RankedEdges> ranked = new Recomputable<>(() -> new RankedEdges(this));
  private int[] ranks;

  /**
   * Null until those of a skew are asked for. Threads may race to wrap them, which does no harm.
   */
  private Edges needs;

  private EventOrder withoutTicks = this;

  private EventOrder(Trace trace, Edges needs, int[] sweep, boolean total) {
    this.total = total;
    this.trace = trace;
    this.events = trace.events();
    this.forbiddenAfter = new BitSet();
    this.needs = needs;
    this.least = new int[trace.events().processCount()];
    this.greatest = trace.events().fullCut();
    this.sweep = sweep;
    this.joinsNext = new BitSet();
    this.ranks = sweep == trace.order() ? trace.ranks() : null;
  }

  private EventOrder(EventOrder parent, Implications implications, int[] least, int[] greatest) {
    this.needs = implications.hasEdges() ? implications.joinedWith(parent.needs()) : parent.needs();
    this.events = parent.events;
    this.forbiddenAfter = (BitSet) parent.forbiddenAfter.clone();
    implications.markForbidden(forbiddenAfter);
    StrongComponents groups = new StrongComponents(parent, needs, least, greatest);
    this.trace = parent.trace;
    this.total = false;
    this.least = least;
    this.greatest = greatest;
    this.sweep = groups.sweep;
    this.joinsNext = groups.joinsNext;
  }

  /** All consistent cuts of the run. */
  public static EventOrder of(Trace trace) {
    return trace
        .ticked()
        .map(ticked -> of(ticked.plain()).withTicks(trace))
        .orElseGet(
            () -> new EventOrder(trace, Edges.toSends(trace.messages()), trace.order(), false));
  }

  /** The cuts of this whole run under a skew. */
  public EventOrder withTicks(Trace ticked) {

    EventOrder order = new EventOrder(ticked, null, ticked.order(), false);
    order.withoutTicks = this;
    return order;
  }

  /** For a whole run under a skew, the run as it was logged; for any other order, itself. */
  public EventOrder withoutTicks() {
    return withoutTicks;
  }

  RankedEdges rankedEdges() {
    return ranked.get();
  }

  /** The cuts that one schedule of a whole run passes: each event needs the one before. */
  public EventOrder along(int[] schedule) {
    int[] later = Arrays.copyOfRange(schedule, Math.min(1, schedule.length), schedule.length);
    return new EventOrder(
        trace, Edges.between(schedule.length, later, schedule, later.length), schedule, true);
  }

  /** The slice: those of these cuts that also obey the implications, if there is one. */
  public Optional<EventOrder> slice(Implications implications) {
    MovingCut low = frontier(true, implications);
    if (!low.settle()) {
      return Optional.empty();
    }
    MovingCut high = frontier(false, implications);
    high.settle();
    return Optional.of(new EventOrder(this, implications, low.cut(), high.cut()));
  }

  /**
   * A frontier that rises from the least cut, or falls from the greatest, obeying these too. Its
   * caller sees where it gets stuck, so whether it leaps must not depend on what happens to be
   * kept.
   */
  public MovingCut frontier(boolean rising, Implications implications) {
    Edges edges = rising ? needs() : neededBy();
    int[] low = new int[least.length];
    int[] high = new int[least.length];
    Arrays.setAll(low, process -> Math.max(least[process], implications.least[process]));
    Arrays.setAll(high, process -> Math.min(greatest[process], implications.greatest[process]));
    MovingCut frontier =
        new MovingCut(events(), edges, rising, rising ? least : greatest, rising ? high : low)
            .leapingBy(() -> isWholeRun() ? timeline() : null, openCount() / EVENTS_PER_WALKED);
    for (int process = 0; process < low.length; process++) {
      if (low[process] > high[process]) {
        frontier.moveTo(process, rising ? Integer.MAX_VALUE : -1);
      }
      frontier.moveTo(process, rising ? low[process] : high[process]);
    }
    if (implications.hasEdges()) {
      frontier.alsoFollow(implications.edges(rising));
    }
    return frontier;
  }

  /** Those of these cuts that lie between two of them. */
  public EventOrder between(int[] low, int[] high) {
    return new EventOrder(this, new Implications(events), low, high);
  }

  /** The open events in the order of their ranks. Only for a whole run is that a schedule. */
  public Schedule schedule() {
    return schedule(sweep);
  }

  /** These events, one after another. */
  public Schedule schedule(int[] inOrder) {
    int[] steps = new int[inOrder.length];
    for (int step = 0; step < steps.length; step++) {
      steps[step] = events.processOf(inOrder[step]);
    }
    return Schedule.ofSteps(steps);
  }

  public MovingCut rising() {
    return frontierAt(true, least);
  }

  /** A frontier that rises or falls from this cut. */
  public MovingCut frontierAt(boolean rising, int[] cut) {
    return new MovingCut(
        events(), rising ? needs() : neededBy(), rising, cut, rising ? greatest : least);
  }

  /** The least cut from these states on, or the greatest up to them; null if there is none. */
  public int[] nearestCut(boolean rising, int[] states) {
    if (Arrays.equals(states, least) || Arrays.equals(states, greatest)) {
      return states;
    }
    MovingCut cut = frontierAt(rising, rising ? least : greatest).leapingBy(timeline::ifKept, 0);
    for (int process = 0; process < states.length; process++) {
      cut.moveTo(process, states[process]);
    }
    return cut.settle() ? cut.cut() : null;
  }

  /** The least cut that holds these events; a negative one stands for none. */
  public int[] leastCutWith(int... wanted) {
    MovingCut frontier = rising().leapingBy(timeline::ifKept, 0);
    Arrays.stream(wanted).filter(event -> event >= 0).forEach(frontier::pass);
    if (!frontier.settle()) {
      throw new IllegalArgumentException("no cut holds " + Arrays.toString(wanted));
    }
    return frontier.cut();
  }

  public Trace trace() {
    return trace;
  }

  public Events events() {
    return events;
  }

  /** The events that lead to a state which a local condition of the slice forbids. Only read it. */
  public BitSet forbiddenAfter() {
    return forbiddenAfter;
  }

  /** From each event to those it needs besides its predecessor. Either end may not be open. */
  public Edges needs() {
    Edges known = needs;
    if (known == null) {
      TickedOrder ticks = trace.ticked().orElseThrow();
      known = new Edges(ticks.firstNeed(), ticks.needs());
      needs = known;
    }
    return known;
  }

  /** {@link #needs}, turned round. */
  public Edges neededBy() {
    return neededBy.get();
  }

  private Edges reverse() {
    return needs().areOf(trace.messages())
        ? Edges.toReceives(trace.messages(), events.count())
        : needs().reversed();
  }

  public Timeline timeline() {
    return timeline.get();
  }

  public int[] least() {
    return least.clone();
  }

  public int[] greatest() {
    return greatest.clone();
  }

  public boolean isOpen(int event) {
    return !events().isIn(event, least) && events().isIn(event, greatest);
  }

  /** Takes the events from one up to another, which are of one process. */
  @FunctionalInterface
  interface StretchAction {
    void accept(int from, int to);
  }

  /**
   * Covers the open events a slab of ranks at a time, so that what is read or written by rank, or
   * about nearby events, stays in the processor's cache.
   */
  void forEachOpenStretch(StretchAction action) {
    int[] ofEvent = ranks();
    int[] done = least();
    int slab = Math.max(LEAST_SLAB, SLAB_PER_PROCESS * least.length);
    for (int start = 0; start < sweep.length; start += slab) {
      for (int process = 0; process < least.length; process++) {
        int first = events.first(process);
        int from = first + done[process];
        int to =
            Galloping.firstAbove(
                ofEvent,
                start + slab - 1,
                from,
                first + greatest[process],
                from + (int) ((long) events.countOf(process) * slab / sweep.length));
        if (from < to) {
          action.accept(from, to);
          done[process] = to - first;
        }
      }
    }
  }

  /** Whether it has just the trace's own edges, and all its cuts. */
  public boolean isWholeRun() {
    return sweep == trace.order() && !total;
  }

  /** Whether it is known to be that of one schedule. */
  boolean isTotal() {
    return total;
  }

  public int openCount() {
    return sweep.length;
  }

  /**
   * The open event at this rank of a topological order. A group's events are neighbours in it, and
   * each process's events ascend.
   */
  public int eventAt(int rank) {
    return sweep[rank];
  }

  /** {@link #eventAt} every rank. The array is shared: only read it. */
  public int[] sweep() {
    return sweep;
  }

  /** For an order without groups: the cut that has the open events of all lower ranks. */
  public int[] cutAt(int rank) {
    if (rank <= 0 || rank >= sweep.length) {
      return rank <= 0 ? least() : greatest();
    }
    int[] cut = least();
    int[] ofEvent = ranks();
    for (int process = 0; process < cut.length; process++) {
      int first = events.first(process);
      int found =
          Arrays.binarySearch(ofEvent, first + least[process], first + greatest[process], rank);
      cut[process] = (found < 0 ? -found - 1 : found) - first;
    }
    return cut;
  }

  public boolean hasGroups() {
    return !joinsNext.isEmpty();
  }

  /** Whether the least cut and the events up to this rank, itself included, make a cut. */
  public boolean endsGroup(int rank) {
    return !joinsNext.get(rank);
  }

  /**
   * For each event, the last rank of its group: {@link #BEFORE} for one in the least cut, and
   * {@link #AFTER} for one outside the greatest. The array is shared: only read it.
   */
  public synchronized int[] ranks() {
    if (ranks == null) {
      ranks = new int[events().count()];
      for (int process = 0; process < least.length; process++) {
        int first = events().first(process);
        Arrays.fill(ranks, first, first + least[process], BEFORE);
        Arrays.fill(ranks, first + greatest[process], events().first(process + 1), AFTER);
      }
      for (int rank = sweep.length - 1, last = rank; rank >= 0; rank--) {
        last = endsGroup(rank) ? rank : last;
        ranks[sweep[rank]] = last;
      }
    }
    return ranks;
  }
}
