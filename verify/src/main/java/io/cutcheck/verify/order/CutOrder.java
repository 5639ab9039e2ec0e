package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What one process's state says of another's, in the cuts that one question is about: all the
 * consistent ones, or those of one schedule. For one thread.
 *
 * <p>A state <em>needs</em> another if every cut that has got as far as the first has got as far as
 * the second. The quick tests use clocks and labels, and may miss that. They never claim it
 * wrongly.
 */
public final class CutOrder {
  private final EventPrecedence events;
  private final Run run;
  private final Meter meter;
  private final int[] first;
  private final int[] lastAnswers;

  /** The one chain of all events, if only the cuts of a schedule count; or null. */
  private final ChainLabels[] schedule;

  private final boolean onlyMessagesOrder;

  public CutOrder(EventPrecedence events, Optional<ChainLabels> schedule, Meter meter) {
    this.events = events;
    this.run = events.order().run();
    this.meter = meter;
    this.first = IntStream.rangeClosed(0, run.processes()).map(run::first).toArray();
    this.lastAnswers = new int[run.processes()];
    this.schedule = schedule.map(it -> new ChainLabels[] {it}).orElse(null);
    this.onlyMessagesOrder = schedule.isEmpty() && !events.order().hasTicks();
  }

  /** The chains that stay the same for the whole question. */
  public List<Supplier<ChainLabels>> lastingChains() {
    return schedule == null ? events.sharedChains() : List.of(() -> schedule[0]);
  }

  /** The chains that the quick tests use just now. */
  public ChainLabels[] chains() {
    return schedule == null ? events.chains() : schedule;
  }

  /** By event, a number that rises along the order. */
  public int[] times() {
    return schedule == null ? events.lamportTimes() : schedule[0].past();
  }

  /** The chain's last position that the state needs. It may be one beyond its process's last. */
  public int past(ChainLabels chain, int process, int state) {
    return label(chain.past(), process, state);
  }

  /** The chain's first position that needs the state. */
  public int future(ChainLabels chain, int process, int state) {
    return label(chain.future(), process, state);
  }

  private int label(int[] labels, int process, int state) {
    int event = first[process] + state - 1;
    return state == 0 ? 0 : event < first[process + 1] ? labels[event] : ChainLabels.NEVER;
  }

  /** Whether the two have vector clocks together, to which chains have little to add. */
  public boolean areGrouped(int process, int other) {
    return onlyMessagesOrder && events.clocksOf(process, other) != null;
  }

  /** The quick test, for states of two processes that both follow an event. */
  public boolean surelyNeeds(int process, int state, int other, int otherState) {
    if (leastBeside(process, state, other) >= otherState) {
      return true;
    }
    if (!areGrouped(process, other)) {
      for (ChainLabels chain : chains()) {
        if (chain.orders(first[other] + otherState - 1, first[process] + state - 1)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The exact test, for the same. */
  public boolean needs(int process, int state, int other, int otherState) {
    return schedule == null
        ? events.isBefore(other, otherState, process, state)
        : surelyNeeds(process, state, other, otherState);
  }

  /** The last state of the other process that, by their group's clocks, this state needs; or 0. */
  public int leastBeside(int process, int state, int other) {
    GroupVectorClocks group = events.clocksOf(process, other);
    return group == null ? 0 : group.known(events.memberOf(process), state, events.memberOf(other));
  }

  /** The last state of the other process that, by those clocks, needs no later state than this. */
  public int greatestBeside(int process, int state, int other) {
    GroupVectorClocks group = events.clocksOf(process, other);
    return group == null
        ? Integer.MAX_VALUE
        : group.latest(events.memberOf(process), state, events.memberOf(other));
  }

  /** The last state in the range that the chain's position needs; or the first of the range. */
  public int leastWith(ChainLabels chain, int position, int process, int from, int to) {
    return lastBelow(chain.future(), position + 1, process, from, to);
  }

  /** The last state in the range that does not need the position; or the first of the range. */
  public int greatestWithout(ChainLabels chain, int position, int process, int from, int to) {
    return lastBelow(chain.past(), position, process, from, to);
  }

  /** It gallops from the last answer for this process, since cases mostly come in order of time. */
  private int lastBelow(int[] labels, int label, int process, int from, int to) {
    int before = first[process] - 1;
    if (from == to || labels[before + from + 1] >= label) {
      return from;
    }
    if (labels[before + to] < label) {
      return to;
    }
    int low = Math.clamp(lastAnswers[process], from, to);
    int high = low + 1;
    for (int stride = 2; low > from && labels[before + low] >= label; stride *= 4) {
      high = low;
      low = Math.max(from, low - stride);
    }
    for (int stride = 2; high <= to && labels[before + high] < label; stride *= 4) {
      low = high;
      high = Math.min(to + 1, high + stride);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (labels[before + middle] < label) {
        low = middle;
      } else {
        high = middle;
      }
    }
    lastAnswers[process] = low;
    return low;
  }

  /** The least and the greatest cut within these ranges of states, if there is any. */
  public Optional<CutBox> close(int[] lower, int[] upper) {
    int[] inside = events(lower, process -> lower[process] > 0, -1);
    int[] outside = events(upper, process -> upper[process] < run.length(process), 0);
    if (schedule == null) {
      return CutInterval.whole(events.order())
          .with(meter, inside)
          .flatMap(cuts -> cuts.without(meter, outside))
          .map(CutBox::of);
    }
    int[] positions = schedule[0].past();
    int floor = IntStream.of(inside).map(event -> positions[event]).max().orElse(0);
    int ceiling =
        IntStream.of(outside).map(event -> positions[event]).min().orElse(ChainLabels.NEVER);
    return floor < ceiling
        ? Optional.of(new CutBox(cutBefore(floor + 1), cutBefore(ceiling)))
        : Optional.empty();
  }

  private int[] events(int[] cut, IntPredicate exists, int shift) {
    return IntStream.range(0, cut.length)
        .filter(exists)
        .map(p -> first[p] + cut[p] + shift)
        .toArray();
  }

  private int[] cutBefore(int position) {
    return IntStream.range(0, run.processes())
        .map(process -> greatestWithout(schedule[0], position, process, 0, run.length(process)))
        .toArray();
  }
}
