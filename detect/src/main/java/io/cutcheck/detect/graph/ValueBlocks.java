package io.cutcheck.detect.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The values that must have been stored, in <em>blocks</em>: a write, and the chain of swaps that
 * follows it. A block is named by its first value. An order of a key's blocks, with the zero's
 * first, gives the j-th value's write the <em>level</em> 2j and its reads 2j + 1. It is a
 * linearization exactly if no answer comes at or before a call of a lower level.
 */
final class ValueBlocks {
  final OperationLog log;

  private final int[] blockOf;
  private final int[] children;
  private final int[] levels;

  /** Why the values alone make a key fail. */
  record Fault(int key, Anomaly anomaly) {}

  ValueBlocks(OperationLog log) {
    this.log = log;
    this.blockOf = new int[log.values()];
    this.children = new int[log.values()];
    this.levels = new int[log.values()];
    Arrays.fill(blockOf, OperationLog.NONE);
    Arrays.fill(children, OperationLog.NONE);
  }

  /** Chains the values that were read, directly or through swaps. Call it first. */
  Optional<Fault> chain() {
    log.zeros.forEach(zero -> blockOf[zero] = zero);
    IntArrayList walk = new IntArrayList();
    for (int read = 0; read < log.readValues.size(); read++) {
      walk.clear();
      int value = log.readValues.getInt(read);
      while (blockOf[value] == OperationLog.NONE) {
        int parent = log.parents.getInt(value);
        if (log.writeCalls.getInt(value) == OperationLog.UNWRITTEN) {
          return fault(
              value,
              Anomaly.Kind.NEVER_STORED,
              IntStream.of(walk.isEmpty() ? read : ~walk.topInt()));
        } else if (parent == OperationLog.NONE) {
          blockOf[value] = value;
        } else if (children[parent] == value) {
          return fault(
              value,
              Anomaly.Kind.LOOP_OF_SWAPS,
              walk.intStream().skip(walk.indexOf(value)).map(it -> ~it));
        } else if (children[parent] != OperationLog.NONE) {
          return fault(value, Anomaly.Kind.LOST_UPDATE, IntStream.of(~children[parent], ~value));
        } else {
          children[parent] = value;
          walk.add(value);
          value = parent;
        }
      }
      for (int later : walk) {
        blockOf[later] = blockOf[value];
      }
    }
    return Optional.empty();
  }

  private Optional<Fault> fault(int value, Anomaly.Kind kind, IntStream operations) {
    return Optional.of(
        new Fault(
            log.keyOfValue.getInt(value),
            new Anomaly(kind, operations.mapToObj(log::describe).toList())));
  }

  /** {@link OperationLog#NONE} for a value that nobody read. */
  int blockOf(int value) {
    return blockOf[value];
  }

  boolean isZero(int block) {
    return log.writeCalls.getInt(block) == OperationLog.UNWRITTEN;
  }

  /** Gives a key's values their levels. The blocks are all but the zero's. */
  void arrange(int key, IntList blocks) {
    int next = number(log.zeros.getInt(key), 0);
    for (int at = 0; at < blocks.size(); at++) {
      next = number(blocks.getInt(at), next);
    }
  }

  private int number(int block, int first) {
    int next = first;
    for (int value = block; value != OperationLog.NONE; value = children[value], next += 2) {
      levels[value] = next;
    }
    return next;
  }

  int levelOfWrite(int value) {
    return levels[value];
  }
}
