package io.cutcheck.detect.graph;

import io.cutcheck.detect.order.EventOrder;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The calls, or the answers, of the operations that count, sorted by key and then by the run's own
 * order. A call at the start is left out, since no answer can precede it.
 */
final class Marks {
  final int[] events;

  /** A read's number, or the complement of the value that a write or swap stores. */
  final int[] operations;

  final Buckets ofBlock;

  private final ValueBlocks blocks;
  private final int[] values;
  private final int[] firstOfKey;

  private Marks(ValueBlocks blocks, EventOrder order, int[] all, IntUnaryOperator eventOf) {
    OperationLog log = blocks.log;
    IntUnaryOperator valueOf =
        operation -> operation < 0 ? ~operation : log.readValues.getInt(operation);
    int[] ranks = order.ranks();
    int[] byTime =
        Buckets.of(
                all.length,
                ranks.length,
                at -> eventOf.applyAsInt(all[at]) < 0 ? -1 : ranks[eventOf.applyAsInt(all[at])])
            .members();
    Buckets byKey =
        Buckets.of(
            byTime.length,
            log.zeros.size(),
            at -> log.keyOfValue.getInt(valueOf.applyAsInt(all[byTime[at]])));
    this.blocks = blocks;
    this.firstOfKey = byKey.starts();
    this.operations = IntStream.of(byKey.members()).map(at -> all[byTime[at]]).toArray();
    this.events = IntStream.of(operations).map(eventOf).toArray();
    this.values = IntStream.of(operations).map(valueOf).toArray();
    this.ofBlock = Buckets.of(events.length, log.values(), this::block);
  }

  static Marks calls(ValueBlocks blocks, EventOrder order) {
    OperationLog log = blocks.log;
    int[] all =
        IntStream.range(-log.values(), log.answers.size())
            .filter(it -> it >= 0 || blocks.blockOf(~it) != OperationLog.NONE)
            .toArray();
    return new Marks(
        blocks, order, all, it -> it < 0 ? log.writeCalls.getInt(~it) : log.readCalls.getInt(it));
  }

  static Marks answers(ValueBlocks blocks, EventOrder order) {
    return new Marks(
        blocks,
        order,
        IntStream.range(0, blocks.log.answers.size()).toArray(),
        blocks.log.answers::getInt);
  }

  int size() {
    return events.length;
  }

  /** The key's first mark; the number of keys gives the total. */
  int first(int key) {
    return firstOfKey[key];
  }

  int key(int mark) {
    return blocks.log.keyOfValue.getInt(values[mark]);
  }

  int block(int mark) {
    return blocks.blockOf(values[mark]);
  }

  int level(int mark) {
    return blocks.levelOfWrite(values[mark]) + (operations[mark] < 0 ? 0 : 1);
  }
}
