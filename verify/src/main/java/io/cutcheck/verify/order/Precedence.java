package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells whether one state <em>needs</em> another: whether every cut that has got as far as the
 * first has got as far as the second. The quick test uses clocks and labels, and may miss that. The
 * exact one then walks back from the later event. For one question, on one thread.
 */
public final class Precedence {
  private static final int STEPS_PER_EVENT = 4;

  public final HappenedBefore order;
  public final GroupClocks groups;
  public final RecentPast trail;

  private final Run run;
  private final Meter meter;

  /** By process, one more than the last event that the present walk has reached; or 0. */
  private final int[] reached;

  private final IntArrayList queue = new IntArrayList();
  private RunClocks.LongestChain longest;
  private ChainLabels[] chains;
  private ChainLabels[] finestChains;

  public Precedence(HappenedBefore order, List<int[]> groups, Meter meter) {
    this.order = order;
    this.groups = new GroupClocks(order.clocks, groups, meter);
    this.run = order.run();
    this.trail = new RecentPast(run);
    this.meter = meter;

    this.reached = new int[run.processes()];
  }

  /** How many {@link #chains} there are, without making them. */
  public int chainCount() {
    return order.hasTicks() ? 2 : 1;
  }

  /** The chain of the ticks if there are any, and a longest one. */
  public ChainLabels[] chains() {
    if (chains == null) {
      longest = order.clocks.longestChain(meter);
      chains =
          Stream.of(order.ticks, longest.labels())
              .filter(Objects::nonNull)
              .toArray(ChainLabels[]::new);
    }
    return chains;
  }

  /** The same, without a chain that orders far less than the other. */
  public ChainLabels[] finestChains() {
    if (finestChains == null) {
      finestChains = chains();
      if (order.hasTicks()) {
        double ofTicks = order.ticks.unorderedShare(run, order.tickCount());
        double ofLongest = longest.labels().unorderedShare(run, longest.events().length);
        if (Math.max(ofTicks, ofLongest) > 2 * Math.min(ofTicks, ofLongest)) {
          finestChains = new ChainLabels[] {ofTicks < ofLongest ? order.ticks : longest.labels()};
        }
      }
    }
    return finestChains;
  }

  /** A number that tends to rise along each process and message, and with the ticks. */
  public int timeOf(int event) {
    chains();
    return (int) ((long) run.rank(event) * longest.events().length / run.events())
        + order.lastTickBefore(event);
  }

  /** The quick test. The second state follows an event. */
  public boolean surelyNeeds(int process, int state, int other, int otherState) {
    if (process == other) {
      return state >= otherState;
    }
    if (groups.areGrouped(process, other)) {
      boolean needs = groups.leastBeside(process, state, other) >= otherState;
      // To a group's clocks the chains have little to add, unless one is of ticks.
      if (needs || !order.hasTicks()) {
        return needs;
      }
    }
    return trail.paysFor(1) && trail.heardOf(process, state, other, otherState) >= otherState
        || chainsShow(finestChains(), process, state, other, otherState);
  }

  private boolean chainsShow(
      ChainLabels[] asked, int process, int state, int other, int otherState) {
    for (ChainLabels chain : asked) {
      if (chain.future().at(other, otherState) <= chain.past().at(process, state)) {
        return true;
      }
    }
    return false;
  }

  /** The exact test, for two states that both follow an event. */
  public boolean needs(int process, int state, int other, int otherState) {
    if (process == other) {
      return state >= otherState;
    }
    int earlier = order.first(other) + otherState - 1;
    int later = order.first(process) + state - 1;
    return groups.areGrouped(process, other)
            && groups.leastBeside(process, state, other) >= otherState
        || trail.heardOf(process, state, other, otherState) >= otherState
        || chainsShow(chains(), process, state, other, otherState)
        || mayFollow(later, earlier)
            && (trail.leadsTo(process, state, other, otherState) || walk(earlier, later));
  }

  /** The language's {@code before}, for a state of each of two processes. */
  public boolean isBefore(int process, int state, int laterProcess, int laterState) {
    return state == 0 || laterState == 0 || process == laterProcess
        ? state < laterState
        : needs(laterProcess, laterState, process, state);
  }

  /** Searches back from the later event, breadth first, through all that may follow the earlier. */
  private boolean walk(int earlier, int later) {

    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int targetEnd = run.first(run.processOf(earlier) + 1);
    boolean found = false;
    long events = 0;
    queue.clear();
    queue.add(later);
    for (int next = 0; next < queue.size() && !found; next++) {
      int event = queue.getInt(next);
      int process = run.processOf(event);
      int floor = Math.max(reached[process], run.first(process));
      reached[process] = Math.max(reached[process], event + 1);
      for (; event >= floor && !found && mayFollow(event, earlier); event--, events++) {
        for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
          found |= sends[slot] >= earlier && sends[slot] < targetEnd;
          queue.add(sends[slot]);
        }
      }
    }
    for (int i = 0; i < queue.size(); i++) {
      reached[run.processOf(queue.getInt(i))] = 0;
    }
    meter.charge(STEPS_PER_EVENT * (events + queue.size()));
    return found;
  }

  /** Along a path of messages, ranks rise and no label falls. */
  private boolean mayFollow(int event, int earlier) {
    int[] past = longest.labels().past().labels;
    int[] future = longest.labels().future().labels;
    return run.rank(event) > run.rank(earlier)
        && past[event] >= past[earlier]
        && future[event] >= future[earlier]
        && order.lastTickBefore(event) >= order.lastTickBefore(earlier);
  }
}
