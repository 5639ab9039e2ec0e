package io.cutcheck.verify.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The values that must have been stored: those that were read, and those that their swaps found.
 * Each write starts a <em>chain</em> of swaps, which no other value can come between; the zero
 * starts one too. Along a chain, a value's write has an even <em>step</em>, and its reads the next.
 * Any other write or swap is taken never to have had effect, which can only help.
 */
final class SwapChains {
  final RegisterHistory history;

  /**
   * The keys that fail whatever the schedule: a value comes from nowhere, two swaps find one value,
   * or swaps form a loop.
   */
  final BitSet broken = new BitSet();

  /**
   * The operations that count and that an answer could precede, which a call at the start can't.
   */
  final int[] calls;

  private final int[] next;
  private final int[] firsts;
  private final int[] steps;

  SwapChains(RegisterHistory history) {
    this.history = history;
    int count = history.keys.size();
    next = new int[count];
    firsts = new int[count];
    steps = new int[count];
    Arrays.fill(next, RegisterHistory.NONE);
    Arrays.fill(firsts, RegisterHistory.NONE);
    BitSet stored = new BitSet();
    history.zeros.forEach(stored::set);
    for (int read : history.found) {
      for (int value = read;
          value != RegisterHistory.NONE && !stored.get(value);
          value = history.replaced.getInt(value)) {
        stored.set(value);
        link(value);
      }
    }
    stored.stream()
        .filter(value -> history.replaced.getInt(value) == RegisterHistory.NONE)
        .forEach(this::number);
    stored.stream()
        .filter(value -> firsts[value] == RegisterHistory.NONE)
        .forEach(value -> broken.set(history.keys.getInt(value)));
    calls =
        IntStream.concat(
                stored.stream().map(value -> ~value), IntStream.range(0, history.found.size()))
            .filter(operation -> history.callOf(operation) >= 0)
            .toArray();
  }

  /** Of two swaps that find one value, the first is left off its chain. */
  private void link(int value) {
    if (history.storedAt.getInt(value) == RegisterHistory.NONE) {
      broken.set(history.keys.getInt(value));
    } else if (history.replaced.getInt(value) != RegisterHistory.NONE) {
      next[history.replaced.getInt(value)] = value;
    }
  }

  private void number(int first) {
    for (int value = first, step = 0;
        value != RegisterHistory.NONE;
        value = next[value], step += 2) {
      firsts[value] = first;
      steps[value] = step;
    }
  }

  /** The first value of the chain of an operation whose key is not broken. */
  int chainOf(int operation) {
    return firsts[history.valueOf(operation)];
  }

  int stepOf(int operation) {
    return steps[history.valueOf(operation)] + (operation < 0 ? 0 : 1);
  }

  boolean isOfZero(int operation) {
    return chainOf(operation) == history.zeros.getInt(history.keyOfOperation(operation));
  }

  /** Whether the operation takes effect before the read does, in any order of the chains. */
  boolean mustPrecede(int operation, int read) {
    return chainOf(operation) == chainOf(read)
        ? stepOf(operation) < stepOf(read)
        : isOfZero(operation);
  }

  /**
   * By value, its write's <em>level</em> in one order of the chains: key by key, the zero's first,
   * then by these places. Its reads have the next level. An order is a linearization exactly if no
   * answer comes at or before a call of a lower level, since each operation can then take effect at
   * the latest of its own call and all those.
   */
  int[] levels(IntUnaryOperator placeOfChain) {
    int[] places = new int[firsts.length];
    int[] chains =
        IntStream.range(0, firsts.length).filter(value -> firsts[value] == value).toArray();
    for (int first : chains) {
      places[first] =
          isOfZero(~first) ? Integer.MIN_VALUE : Math.max(0, placeOfChain.applyAsInt(first));
    }
    int[] keys = history.keys.elements();
    IntArrays.mergeSort(
        chains,
        (one, other) ->
            keys[one] != keys[other]
                ? Integer.compare(keys[one], keys[other])
                : Integer.compare(places[one], places[other]));
    int[] levels = new int[firsts.length];
    int level = 0;
    for (int first : chains) {
      for (int value = first; value != RegisterHistory.NONE; value = next[value], level += 2) {
        levels[value] = level;
      }
    }
    return levels;
  }
}
