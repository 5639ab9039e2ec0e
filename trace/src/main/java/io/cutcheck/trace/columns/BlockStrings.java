package io.cutcheck.trace.columns;

import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.partial.MessageIds;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.JsonString;
import java.util.Arrays;

/**
 * What each string of a block is in a partial trace: a value, a process, a prefix of ids or a key.
 * Each is looked up when it is first used so, and text that no event uses gets no place.
 */
final class BlockStrings {
  private final BlockDecoder decoder;
  private final PartialTrace partial;
  private final JsonString spelling = new JsonString();

  // By index, the number plus one, or 0 until it is known.
  private int[] values = {};
  private int[] processes = {};
  private int[] prefixes = {};
  private int[] keys = {};

  BlockStrings(BlockDecoder decoder, PartialTrace partial) {
    this.decoder = decoder;
    this.partial = partial;
  }

  void startBlock() {
    values = cleared(values);
    processes = cleared(processes);
    prefixes = cleared(prefixes);
    keys = cleared(keys);
  }

  private int[] cleared(int[] numbers) {
    if (numbers.length < decoder.strings()) {
      return new int[decoder.strings()];
    }
    Arrays.fill(numbers, 0, decoder.strings(), 0);
    return numbers;
  }

  /** Replaces indexes with the codes of their strings. */
  void toCodes(long[] indexes, int count) {
    int[] known = values;
    for (int i = 0; i < count; i++) {
      int index = (int) indexes[i];
      if (known[index] == 0) {
        known[index] = partial.codeOf(decoder.string(index)) + 1;
      }
      indexes[i] = known[index] - 1;
    }
  }

  /** Replaces indexes with processes. Stops at a name that is none, and returns where; else -1. */
  int toProcesses(long[] indexes, int count) {
    int[] known = processes;
    for (int i = 0; i < count; i++) {
      int index = (int) indexes[i];
      if (known[index] == 0) {
        known[index] = partial.processes.find(decoder.string(index)) + 1;
        if (known[index] == 0) {
          return i;
        }
      }
      indexes[i] = known[index] - 1;
    }
    return -1;
  }

  int keyOf(long index) {
    if (keys[(int) index] == 0) {
      keys[(int) index] = partial.keyOf(decoder.string(index)) + 1;
    }
    return keys[(int) index] - 1;
  }

  void addIds(BlockColumn column, MessageIds ids) {
    long bytes = 0;
    for (int i = 0; i < column.size; i++) {
      int index = (int) column.codes[i];
      long number = column.numbers[i];
      if (index == BlockColumn.WHOLE) {
        ids.add(decoder.text(column, number));
      } else if (ids.addCounter(prefixOf(index, ids), number)) {
        bytes += MemoryAccount.MESSAGE_END + decoder.length(index) + ByteWords.digitsOf(number);
      } else {
        ids.add(spelling.spell(decoder.string(index), number));
      }
    }
    partial.memory.spend(bytes);
  }

  private int prefixOf(int index, MessageIds ids) {
    if (prefixes[index] == 0 && ids.areCounters()) {
      prefixes[index] = ids.numberOf(decoder.string(index)) + 1;
    }
    return prefixes[index] - 1;
  }
}
