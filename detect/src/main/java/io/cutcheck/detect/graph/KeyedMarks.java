package io.cutcheck.detect.graph;

import io.cutcheck.detect.order.ClockSweep;
import io.cutcheck.detect.order.EventOrder;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The calls, or the answers, of some operations, sorted by key and then by time. A call at the
 * start is left out, since no answer can precede it.
 *
 * <p>One kind has the ranks of its events as times. The other is put off for as long as a schedule
 * can: its time is that of the first mark of the first kind that has it in its past. So requests
 * that are still on their way come after an answer, and need not be listed as missing from its
 * past.
 */
class KeyedMarks {
  final int[] events;
  final int[] times;
  final int[] operations;

  private final int[] firstOfKey;

  KeyedMarks(
      int[] all,
      IntUnaryOperator eventOf,
      IntUnaryOperator keyOf,
      int keyCount,
      int[] timeOfEvent) {
    int[] allEvents = mapped(all, eventOf);
    int[] allTimes = mapped(allEvents, event -> event < 0 ? -1 : timeOfEvent[event]);
    int[] keys = mapped(all, keyOf);
    int[] byTime = Buckets.of(all.length, timeOfEvent.length + 1, at -> allTimes[at]).members();
    Buckets byKey = Buckets.of(byTime.length, keyCount, at -> keys[byTime[at]]);
    int[] sorted = mapped(byKey.members(), at -> byTime[at]);
    this.firstOfKey = byKey.starts();
    this.operations = mapped(sorted, at -> all[at]);
    this.events = mapped(sorted, at -> allEvents[at]);
    this.times = mapped(sorted, at -> allTimes[at]);
  }

  static int[] mapped(int[] numbers, IntUnaryOperator change) {
    int[] changed = new int[numbers.length];
    for (int at = 0; at < changed.length; at++) {
      changed[at] = change.applyAsInt(numbers[at]);
    }
    return changed;
  }

  /** By event, the time for a mark of the other kind. */
  final int[] latestTimes(EventOrder order, boolean withOwnEvent) {
    BitSet marked = new BitSet();
    for (int event : events) {
      marked.set(event);
    }
    int[] latest = ClockSweep.firstAfter(order, marked::get);
    for (int mark = 0; withOwnEvent && mark < size(); mark++) {
      latest[events[mark]] = times[mark];
    }
    return latest;
  }

  final int size() {
    return events.length;
  }

  /** The key's first mark; the number of keys gives the total. */
  final int first(int key) {
    return firstOfKey[key];
  }

  final int keys() {
    return firstOfKey.length - 1;
  }
}
