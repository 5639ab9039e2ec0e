package io.cutcheck.detect.order;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Carries vector clocks along a run's messages, with a column for each of some processes. A clock
 * is kept only while a later event needs it. The ticks of a skew are one chain, so a number for
 * each event says what passes through them. Cost: the messages times the columns, of which three to
 * five share a word and are merged together, without a branch (Lamport 1975).
 */
public final class ClockSweep {
  private static final int WORDS_PER_STEP = 3;
  private static final int EVENTS_PER_CHARGE = 256;

  /**
   * The column, a whole word, with one more than the rank of the last tick. The others have the
   * number of their process's last event. A column is named by its lowest bit in the clock.
   */
  private static final int TICK = 0;

  private final EventOrder order;
  private final Events events;
  private final Edges needs;
  private final int firstTick;

  /** By event, the rank of the first tick after it; null without ticks. */
  private final int[] deadlines;

  private final int[] columnOfProcess;

  /** By column, the event before its process's first. */
  private final int[] bases;

  /** A column has so many bits, and above them one that is clear. */
  private final int bits;

  private final long mask;
  private final long guards;
  private long[] clock;

  /** Negative events are ignored. The others are those that it can be asked about. */
  public ClockSweep(EventOrder order, IntStream asked) {
    this.order = order;
    this.events = order.events();
    this.needs = order.needs();
    this.firstTick = events.first(order.trace().processNames().size());
    this.deadlines = firstTick == events.count() ? null : firstAfter(order, it -> it >= firstTick);
    this.columnOfProcess = new int[events.processCount()];
    BitSet followed = new BitSet();
    asked.filter(it -> it >= 0 && it < firstTick).forEach(it -> followed.set(events.processOf(it)));
    int longest = followed.stream().map(events::countOf).max().orElse(1);
    this.bits = Integer.SIZE - Integer.numberOfLeadingZeros(longest);
    this.mask = (1L << bits) - 1;
    int perWord = Long.SIZE / (bits + 1);
    this.guards = IntStream.range(0, perWord).mapToLong(it -> mask + 1 << it * (bits + 1)).sum();
    int[] processes = followed.stream().toArray();
    this.clock = new long[1 + Math.ceilDiv(processes.length, perWord)];
    this.bases = new int[clock.length * Long.SIZE];
    for (int at = 0; at < processes.length; at++) {
      int column = (1 + at / perWord) * Long.SIZE + at % perWord * (bits + 1);
      columnOfProcess[processes[at]] = column;
      bases[column] = events.first(processes[at]) - 1;
    }
  }

  /** By event, the least rank of a marked one that it is before; or the number of events. */
  public static int[] firstAfter(EventOrder order, IntPredicate isMarked) {
    Events events = order.events();
    Edges needs = order.needs();
    int[] firsts = new int[events.count()];
    Arrays.fill(firsts, firsts.length);
    for (int rank = firsts.length - 1; rank >= 0; rank--) {
      int event = order.eventAt(rank);
      int first = isMarked.test(event) ? rank : firsts[event];
      if (events.numberOf(event) > 1) {
        firsts[event - 1] = Math.min(firsts[event - 1], first);
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        firsts[needs.target(edge)] = Math.min(firsts[needs.target(edge)], first);
      }
    }
    return firsts;
  }

  public int columnOf(int event) {
    return columnOfProcess[events.processOf(event)];
  }

  /** Whether an event, which has this column, is the present one or before it. At first none is. */
  public boolean has(int column, int event) {
    return column != TICK && lastEventIn(clock, column) >= event
        || deadlines != null && deadlines[event] < clock[TICK];
  }

  private int lastEventIn(long[] some, int column) {
    return bases[column] + (int) (some[column >>> 6] >>> column & mask);
  }

  /** The same, for any event that it can be asked about, or a tick. */
  public boolean has(int event) {
    return event < firstTick ? has(columnOf(event), event) : order.ranks()[event] < clock[TICK];
  }

  /**
   * Whether it has the past of an event. It must have been told of that one, and of what it needs.
   */
  public boolean hasAllBefore(int event) {
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (!has(needs.target(edge))) {
        return false;
      }
    }
    return events.numberOf(event) == 1 || has(event - 1);
  }

  /** Makes each event but the ticks the present one, after all in its past. */
  public void run(Meter meter, IntConsumer visitor) {
    runWhile(
        meter,
        event -> {
          visitor.accept(event);
          return true;
        });
  }

  /** The same, until the visitor says to stop. */
  public void runWhile(Meter meter, IntPredicate visitor) {
    int[] users = new int[events.count()];
    for (int edge = needs.first(firstTick) - 1; edge >= 0; edge--) {
      users[needs.target(edge)]++;
    }
    int[] ranks = order.ranks();
    int[] sweep = order.sweep();
    int width = clock.length;
    requireRoom(events.processCount());
    long[][] current = new long[events.processCount()][width];
    int[] lastReceipts = new int[current.length];
    // Once an event is done, users has the place of its clock in these. Its users follow the clock.
    long[][] saved = new long[1][];
    int places = 0;
    IntArrayList spare = new IntArrayList();
    long steps = 0;
    for (int rank = 0; rank < sweep.length; rank++) {
      int event = sweep[rank];
      if (event >= firstTick) {
        continue;
      }
      int process = events.processOf(event);
      int own = columnOfProcess[process];
      long[] mine = current[process];
      long tick = mine[TICK];
      for (int edge = needs.first(event), end = needs.first(event + 1); edge < end; edge++) {
        int needed = needs.target(edge);
        if (needed >= firstTick) {
          tick = Math.max(tick, ranks[needed] + 1);
          continue;
        }
        int place = users[needed];
        long[] sent = saved[place];
        if (own != TICK && lastEventIn(sent, own) >= lastReceipts[process]) {
          // As with most replies, the sender knows all that this process has heard.
          System.arraycopy(sent, 0, mine, 0, width);
        } else {
          merge(mine, sent, guards, bits);
        }
        tick = Math.max(tick, sent[TICK]);
        lastReceipts[process] = event;
        steps += width / WORDS_PER_STEP;
        if (--sent[width] == 0) {
          spare.push(place);
        }
      }
      mine[TICK] = tick;
      if (own != TICK) {
        mine[own >>> 6] = mine[own >>> 6] & ~(mask << own) | (long) (event - bases[own]) << own;
      }
      clock = mine;
      steps += 2;
      if (!visitor.test(event)) {
        break;
      }
      if (users[event] > 0) {
        if (spare.isEmpty()) {
          requireRoom(current.length + places + 1L);
          saved = ObjectArrays.grow(saved, places + 1);
          saved[places] = new long[width + 1];
          spare.push(places++);
        }
        long[] copy = saved[spare.topInt()];
        System.arraycopy(mine, 0, copy, 0, width);
        copy[width] = users[event];
        users[event] = spare.popInt();
      }
      if (rank % EVENTS_PER_CHARGE == 0) {
        meter.charge(steps);
        steps = 0;
      }
    }
    meter.charge(steps);
  }

  private void requireRoom(long clocks) {
    if (clocks * clock.length * Long.BYTES > EngineLimits.SWEEP_WORDS * Integer.BYTES) {
      throw new TooManyRows(
          "the clocks of its processes and messages in flight would be too large");
    }
  }

  /** Where the clock is ahead, the guard survives a subtraction, and selects the lead. */
  private static void merge(long[] clock, long[] other, long guards, int bits) {
    for (int word = TICK + 1; word < clock.length; word++) {
      long theirs = other[word];
      long lead = (clock[word] | guards) - theirs;
      long ahead = lead & guards;
      clock[word] = theirs + (lead & ahead - (ahead >>> bits));
    }
  }
}
