package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.ClockSweep;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * For each mark of one kind, the <em>asker</em>, which marks of the other kind and of its key are
 * in its past: those before its {@link #end}, but for a sparse bitmap of missing ones. Until {@link
 * #findMissing} is called, it knows only the schedule of their times.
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

  private final KeyedMarks items;
  private final KeyedMarks askers;
  private final EventOrder order;
  private final boolean withOwnEvent;
  private final int[] keys;
  private final int[] ends;

  /**
   * @param withOwnEvent whether a mark at the asker's own event is in its past
   */
  MarksInPast(KeyedMarks items, KeyedMarks askers, boolean withOwnEvent, EventOrder order) {
    this.items = items;
    this.askers = askers;
    this.order = order;
    this.ends = new int[askers.size()];
    this.from = new int[ends.length];
    this.to = new int[ends.length];
    this.keys = new int[ends.length];
    this.withOwnEvent = withOwnEvent;
    for (int key = 0; key < askers.keys(); key++) {
      int item = items.first(key);
      for (int asker = askers.first(key); asker < askers.first(key + 1); asker++) {
        while (item < items.first(key + 1) && items.times[item] <= askers.times[asker]) {
          item++;
        }
        keys[asker] = key;
        ends[asker] = item;
      }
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
   * An asker has all that an earlier one had, if it has that one's past. That is so of the last of
   * its own process, and where one server answers for a key, of the last that it answered.
   */
  void findMissing(Meter meter) {
    Edges needs = order.needs();
    BitSet asked = new BitSet();
    IntStream.of(askers.events).forEach(asked::set);
    IntStream withNeeds =
        asked.stream()
            .mapMulti(
                (event, all) -> {
                  all.accept(event);
                  for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
                    all.accept(needs.target(edge));
                  }
                });
    ClockSweep sweep =
        new ClockSweep(order, IntStream.concat(IntStream.of(items.events), withNeeds));
    Buckets atEvent =
        Buckets.of(ends.length, order.events().count(), asker -> askers.events[asker]);
    sweep.run(
        meter,
        event -> {
          for (int place = atEvent.start(event); place < atEvent.end(event); place++) {
            meter.charge(findMissing(atEvent.member(place), sweep));
          }
        });
  }

  /** Returns the steps that it took. */
  private long findMissing(int asker, ClockSweep sweep) {
    int first = askers.first(keys[asker]);
    int earlier = asker - 1;
    while (earlier >= first
        && !(withOwnEvent
            ? sweep.has(askers.events[earlier])
            : sweep.hasAllBefore(askers.events[earlier]))) {
      earlier--;
    }
    from[asker] = words.size();
    long steps = asker - earlier;
    int start = items.first(keys[asker]);
    if (earlier >= first) {
      start = ends[earlier];
      for (int word = from[earlier]; word < to[earlier]; word++) {
        long missing = 0;
        for (long rest = words.getLong(word); rest != 0; rest &= rest - 1, steps++) {
          missing |= sweep.has(items.events[markIn(word, rest)]) ? 0 : rest & -rest;
        }
        append(asker, places.getInt(word), missing);
      }
    }
    for (int item = start; item < ends[asker]; item++) {
      if (!sweep.has(items.events[item])) {
        append(asker, item >> 6, 1L << item);
      }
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
