package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * For each mark of one kind, the <em>asker</em>, which marks of the other kind and of its key are
 * in its past: those before its {@link #end}, but for a sparse bitmap of missing ones. Until {@link
 * #findMissing} is called, it knows only the run's own schedule.
 */
final class MarksInPast {
  /**
   * An asker's words of missing marks are those from {@code from[asker]} up to {@code to[asker]}.
   */
  final int[] from;

  final int[] to;

  /** By word, which 64 marks it is about. */
  final IntArrayList places = new IntArrayList();

  final LongArrayList words = new LongArrayList();

  private final Marks items;
  private final Marks askers;
  private final EventOrder order;
  private final int[] ends;

  /**
   * @param withOwnEvent whether a mark at the asker's own event is in its past
   */
  MarksInPast(Marks items, Marks askers, boolean withOwnEvent, EventOrder order) {
    this.items = items;
    this.askers = askers;
    this.order = order;
    this.ends = new int[askers.size()];
    this.from = new int[ends.length];
    this.to = new int[ends.length];
    int[] ranks = order.ranks();
    for (int asker = 0, item = 0; asker < ends.length; asker++) {
      int key = askers.key(asker);
      int limit = ranks[askers.events[asker]] + (withOwnEvent ? 1 : 0);
      item = Math.max(item, items.first(key));
      while (item < items.first(key + 1) && ranks[items.events[item]] < limit) {
        item++;
      }
      ends[asker] = item;
    }
  }

  int end(int asker) {
    return ends[asker];
  }

  boolean has(int asker, int item) {
    if (item >= ends[asker]) {
      return false;
    }
    int word = Arrays.binarySearch(places.elements(), from[asker], to[asker], item >> 6);
    return word < 0 || (words.getLong(word) >>> item & 1) == 0;
  }

  /** The first mark that a word's bits stand for. */
  int markIn(int word, long bits) {
    return places.getInt(word) << 6 | Long.numberOfTrailingZeros(bits);
  }

  /**
   * An asker has all that the last one of its process and key had, so each process finds an item
   * once.
   */
  void findMissing(Meter meter) {
    Events events = order.events();
    ClockSweep sweep = new ClockSweep(order, IntStream.of(items.events));
    int[] columns = IntStream.of(items.events).map(sweep::columnOf).toArray();
    Buckets atEvent = Buckets.of(ends.length, events.count(), asker -> askers.events[asker]);
    int[] earlier = new int[ends.length];
    int[] lastOfProcess = new int[events.processCount()];
    Arrays.fill(lastOfProcess, -1);
    for (int asker = 0; asker < ends.length; asker++) {
      int process = events.processOf(askers.events[asker]);
      earlier[asker] =
          lastOfProcess[process] >= askers.first(askers.key(asker)) ? lastOfProcess[process] : -1;
      lastOfProcess[process] = asker;
    }
    sweep.run(
        meter,
        (event, clock) -> {
          for (int place = atEvent.start(event); place < atEvent.end(event); place++) {
            int asker = atEvent.member(place);
            meter.charge(findMissing(asker, earlier[asker], clock, columns));
          }
        });
  }

  /** Returns the steps that it took. */
  private long findMissing(int asker, int earlier, int[] clock, int[] columns) {
    int[] itemEvents = items.events;
    from[asker] = words.size();
    long steps = 0;
    for (int word = earlier < 0 ? 0 : from[earlier]; earlier >= 0 && word < to[earlier]; word++) {
      long missing = 0;
      for (long rest = words.getLong(word); rest != 0; rest &= rest - 1, steps++) {
        int item = markIn(word, rest);
        missing |= (long) (clock[columns[item]] - itemEvents[item] >>> 31) << item;
      }
      append(asker, places.getInt(word), missing);
    }
    int start = earlier < 0 ? items.first(askers.key(asker)) : ends[earlier];
    for (int item = start, end = ends[asker]; item < end; ) {
      int place = item >> 6;
      long missing = 0;
      for (int stop = Math.min(end, place + 1 << 6); item < stop; item++) {
        missing |= (long) (clock[columns[item]] - itemEvents[item] >>> 31) << item;
      }
      append(asker, place, missing);
    }
    to[asker] = words.size();
    return 4 + (steps + ends[asker] - start) / 2;
  }

  private void append(int asker, int place, long missing) {
    if (missing == 0) {
      return;
    }
    if (words.size() > from[asker] && places.topInt() == place) {
      words.elements()[words.size() - 1] |= missing;
    } else if (words.size() == EngineLimits.CONCURRENT_WORDS) {
      throw new TooManyRows(
          "the clients of a key are hardly ordered, and only a skew could order them");
    } else {
      places.add(place);
      words.add(missing);
    }
  }
}
