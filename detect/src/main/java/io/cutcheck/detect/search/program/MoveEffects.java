package io.cutcheck.detect.search.program;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * What each move adds to which inputs: its effects are {@code first(move)} up to {@code first(move
 * + 1)}. Amounts may wrap, since the values that they add up to do not.
 */
public final class MoveEffects {
  private final int[] first;
  private final int[] inputs;
  private final long[] amounts;

  private MoveEffects(int[] first, int[] inputs, long[] amounts) {
    this.first = first;
    this.inputs = inputs;
    this.amounts = amounts;
  }

  public int first(int move) {
    return first[move];
  }

  public int input(int effect) {
    return inputs[effect];
  }

  public long amount(int effect) {
    return amounts[effect];
  }

  public boolean any(int move) {
    return first[move] < first[move + 1];
  }

  /** The moves that have any. */
  public BitSet moves() {
    long[] words = new long[first.length / Long.SIZE + 1];
    for (int word = 0; word < words.length; word++) {
      int start = Math.min(first.length - 1, Long.SIZE * word);
      int end = Math.min(first.length - 1, start + Long.SIZE);
      long bits = 0;
      for (int move = first[start] == first[end] ? end : start; move < end; move++) {
        bits |= (long) (first[move] - first[move + 1] >>> 31) << move;
      }
      words[word] = bits;
    }
    return BitSet.valueOf(words);
  }

  /** The same effects by move, not by event. Every event that has any must be a move. */
  MoveEffects renumbered(int moves, IntUnaryOperator eventOf) {
    int[] starts = new int[moves + 1];
    for (int move = 0; move < moves; move++) {
      starts[move + 1] = first[eventOf.applyAsInt(move) + 1];
    }
    return new MoveEffects(starts, inputs, amounts);
  }

  /** Collects effects by event, one input after another. */
  static final class Builder {
    private final IntArrayList events = new IntArrayList();
    private final IntArrayList inputs = new IntArrayList();
    private final LongArrayList amounts = new LongArrayList();

    void add(int event, int input, long amount) {
      events.add(event);
      inputs.add(input);
      amounts.add(amount);
    }

    int size() {
      return events.size();
    }

    MoveEffects build(int eventCount) {
      int[] first = new int[eventCount + 1];
      events.forEach(event -> first[event]++);
      for (int event = 0, total = 0; event <= eventCount; event++) {
        total += first[event];
        first[event] = total;
      }
      int[] sortedInputs = new int[events.size()];
      long[] sortedAmounts = new long[events.size()];
      for (int effect = events.size() - 1; effect >= 0; effect--) {
        int slot = --first[events.getInt(effect)];
        sortedInputs[slot] = inputs.getInt(effect);
        sortedAmounts[slot] = amounts.getLong(effect);
      }
      cancel(first, sortedInputs, sortedAmounts);
      return new MoveEffects(first, sortedInputs, sortedAmounts);
    }

    /** Adds up an event's effects on one input, and drops those that come to nothing. */
    private static void cancel(int[] first, int[] inputs, long[] amounts) {
      int kept = 0;
      for (int event = 0, effect = 0; event < first.length - 1; event++) {
        int end = first[event + 1];
        first[event] = kept;
        while (effect < end) {
          int input = inputs[effect];
          long amount = 0;
          while (effect < end && inputs[effect] == input) {
            amount += amounts[effect++];
          }
          if (amount != 0) {
            inputs[kept] = input;
            amounts[kept++] = amount;
          }
        }
      }
      first[first.length - 1] = kept;
    }
  }
}
