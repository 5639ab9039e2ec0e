package io.cutcheck.detect.graph;

import io.cutcheck.detect.order.EventOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The calls, or the answers, of the operations that count, sorted by key and then by time. A call
 * at the start is left out, since no answer can precede it.
 *
 * <p>One kind has the ranks of its events as times. The other is put off for as long as a schedule
 * can: its time is that of the first mark of the first kind that has it in its past. So requests
 * that are still on their way come after an answer, and need not be listed as missing from its
 * past.
 */
final class Marks {
  final int[] events;
  final int[] times;

  /** A read's number, or the complement of the value that a write or swap stores. */
  final int[] operations;

  final Buckets ofBlock;

  private final ValueBlocks blocks;
  private final int[] values;
  private final int[] firstOfKey;

  private Marks(ValueBlocks blocks, int[] all, IntUnaryOperator eventOf, int[] timeOfEvent) {
    OperationLog log = blocks.log;
    IntUnaryOperator valueOf =
        operation -> operation < 0 ? ~operation : log.readValues.getInt(operation);
    int[] allEvents = mapped(all, eventOf);
    int[] allTimes = mapped(allEvents, event -> event < 0 ? -1 : timeOfEvent[event]);
    int[] keys = mapped(mapped(all, valueOf), log.keyOfValue::getInt);
    int[] byTime = Buckets.of(all.length, timeOfEvent.length + 1, at -> allTimes[at]).members();
    Buckets byKey = Buckets.of(byTime.length, log.zeros.size(), at -> keys[byTime[at]]);
    int[] sorted = mapped(byKey.members(), at -> byTime[at]);
    this.blocks = blocks;
    this.firstOfKey = byKey.starts();
    this.operations = mapped(sorted, at -> all[at]);
    this.events = mapped(sorted, at -> allEvents[at]);
    this.times = mapped(sorted, at -> allTimes[at]);
    this.values = mapped(operations, valueOf);
    this.ofBlock = Buckets.of(events.length, log.values(), this::block);
  }

  private static int[] mapped(int[] numbers, IntUnaryOperator change) {
    int[] changed = new int[numbers.length];
    for (int at = 0; at < changed.length; at++) {
      changed[at] = change.applyAsInt(numbers[at]);
    }
    return changed;
  }

  static Marks calls(ValueBlocks blocks, int[] timeOfEvent) {
    OperationLog log = blocks.log;
    int[] all =
        IntStream.range(-log.values(), log.answers.size())
            .filter(it -> it >= 0 || blocks.blockOf(~it) != OperationLog.NONE)
            .toArray();
    return new Marks(
        blocks,
        all,
        it -> it < 0 ? log.writeCalls.getInt(~it) : log.readCalls.getInt(it),
        timeOfEvent);
  }

  static Marks answers(ValueBlocks blocks, int[] timeOfEvent) {
    IntArrayList answers = blocks.log.answers;
    return new Marks(
        blocks, IntStream.range(0, answers.size()).toArray(), answers::getInt, timeOfEvent);
  }

  /** By event, the time for a mark of the other kind. */
  int[] latestTimes(EventOrder order, boolean withOwnEvent) {
    BitSet marked = new BitSet();
    IntStream.of(events).forEach(marked::set);
    int[] latest = ClockSweep.firstAfter(order, marked::get);
    for (int mark = 0; withOwnEvent && mark < size(); mark++) {
      latest[events[mark]] = times[mark];
    }
    return latest;
  }

  int size() {
    return events.length;
  }

  /** The key's first mark; the number of keys gives the total. */
  int first(int key) {
    return firstOfKey[key];
  }

  int keys() {
    return firstOfKey.length - 1;
  }

  int block(int mark) {
    return blocks.blockOf(values[mark]);
  }

  int level(int mark) {
    return blocks.levelOfWrite(values[mark]) + (operations[mark] < 0 ? 0 : 1);
  }
}
