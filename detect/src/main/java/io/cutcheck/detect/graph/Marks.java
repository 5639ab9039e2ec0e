package io.cutcheck.detect.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The calls, or the answers, of the operations that count where values are unique. An operation is
 * a read's number, or the complement of the value that a write or swap stores.
 */
final class Marks extends KeyedMarks {
  final Buckets ofBlock;

  private final ValueBlocks blocks;
  private final int[] values;

  private Marks(ValueBlocks blocks, int[] all, IntUnaryOperator eventOf, int[] timeOfEvent) {
    OperationLog log = blocks.log;
    IntUnaryOperator valueOf =
        operation -> operation < 0 ? ~operation : log.readValues.getInt(operation);
    super(
        all,
        eventOf,
        it -> log.keyOfValue.getInt(valueOf.applyAsInt(it)),
        log.zeros.size(),
        timeOfEvent);
    this.blocks = blocks;
    this.values = mapped(operations, valueOf);
    this.ofBlock = Buckets.of(events.length, log.values(), this::block);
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

  int block(int mark) {
    return blocks.blockOf(values[mark]);
  }

  int level(int mark) {
    return blocks.levelOfWrite(values[mark]) + (operations[mark] < 0 ? 0 : 1);
  }
}
