package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** Builds functions of one process's state, one after another, piece by piece in order of state. */
public final class StepFunctions {
  private int[] states = new int[8];
  private long[] values = new long[8];
  private int size;

  /** The first piece must start at state 0, and each later one after the one before. */
  public void add(int state, long value) {
    if (size == 0 || values[size - 1] != value) {
      if (size == states.length) {
        states = Arrays.copyOf(states, 2 * size);
        values = Arrays.copyOf(values, 2 * size);
      }
      states[size] = state;
      values[size++] = value;
    }
  }

  /** Adds a change of a value that starts as 0, unless it is set in state 0. */
  public void change(int state, long value) {
    if (size == 0 && state > 0) {
      add(0, 0);
    }
    add(state, value);
  }

  /** The function of the pieces so far, which are then forgotten. With none, it is 0. */
  public GroundTerm build(int process) {
    int pieces = size;
    size = 0;
    if (pieces <= 1) {
      return pieces == 0 ? Constant.ZERO : new Constant(values[0]);
    }
    return Local.of(
        process, Arrays.copyOf(states, pieces), Arrays.copyOf(values, pieces), 0, pieces - 1);
  }

  /**
   * The function with these steps, which is 0 before the first. It may share the arrays.
   *
   * @param origin what has been added to the states
   */
  public static GroundTerm ofSteps(
      int process, int[] states, int origin, long[] values, int first, int end) {
    if (states[first] == 0) {

      return Local.of(process, states, values, first, end - 1);
    }
    int zeros = states[first] == origin ? 0 : 1;
    int[] ownStates = new int[zeros + end - first];
    long[] ownValues = new long[ownStates.length];
    for (int piece = zeros; piece < ownStates.length; piece++) {
      ownStates[piece] = states[first + piece - zeros] - origin;
      ownValues[piece] = values[first + piece - zeros];
    }
    return Local.of(process, ownStates, ownValues, 0, ownStates.length - 1);
  }

  /** In each piece of the selector, follows the constant or local that is given for its value. */
  public GroundTerm select(Local selector, LongFunction<GroundTerm> termFor) {
    for (int piece = selector.first(); piece <= selector.last(); piece++) {
      int start = piece == selector.first() ? 0 : selector.states()[piece];
      GroundTerm term = termFor.apply(selector.values()[piece]);
      add(start, term instanceof Local local ? local.valueAt(start) : term.min());
      if (term instanceof Local local) {
        for (int next = local.pieceAt(start); local.end(next) < selector.end(piece); next++) {
          add(local.end(next), local.values()[next + 1]);
        }
      }
    }
    return build(selector.process());
  }

  /** Whether the two terms depend on at most one process between them, and on nothing else. */
  public static boolean canCombine(GroundTerm a, GroundTerm b) {
    return a instanceof Local left && b instanceof Local right
        ? left.process() == right.process()
        : (a instanceof Constant || a instanceof Local)
            && (b instanceof Constant || b instanceof Local);
  }

  static int count(GroundTerm term) {
    return term instanceof Local local ? local.pieces() : 1;
  }

  /**
   * The first piece, the last, and each at which the local turns from rising to falling or back.
   */
  static int[] turningPoints(Local local) {
    long[] values = local.values();
    IntArrayList turns = IntArrayList.of(local.first());
    for (int piece = local.first() + 1; piece < local.last(); piece++) {
      if (values[piece - 1] < values[piece] != values[piece] < values[piece + 1]) {
        turns.add(piece);
      }
    }
    turns.add(local.last());
    return turns.toIntArray();
  }

  /** Where the local passes a test against a bound, which flips at most once between two turns. */
  GroundTerm compare(Local local, int[] turns, LongPredicate test) {
    size = 0;
    long[] all = local.values();
    add(0, test.test(all[local.first()]) ? 1 : 0);
    for (int turn = 1; turn < turns.length; turn++) {
      int before = turns[turn - 1];
      int after = turns[turn];
      boolean passes = test.test(all[after]);
      if (passes != test.test(all[before])) {
        while (after - before > 1) {
          int middle = (before + after) >>> 1;
          if (test.test(all[middle]) == passes) {
            after = middle;
          } else {
            before = middle;
          }
        }
        add(local.states()[after], passes ? 1 : 0);
      }
    }
    return build(local.process());
  }

  /** Adds up many locals of one process, by sorting all their changes. */
  GroundTerm sum(List<GroundTerm.Part> parts, Meter meter) {
    size = 0;
    // Each has a state in its high half. In the low is the place of the amounts before and after.
    LongArrayList changes = new LongArrayList(2 * parts.size());
    LongArrayList amounts = new LongArrayList(3 * parts.size());
    long total = 0;
    for (GroundTerm.Part part : parts) {
      Local local = (Local) part.term();
      amounts.add(Math.multiplyExact(part.factor(), local.values()[local.first()]));
      total = Math.addExact(total, amounts.topLong());
      for (int piece = local.first() + 1; piece <= local.last(); piece++) {
        changes.add((long) local.states()[piece] << 32 | amounts.size() - 1);
        amounts.add(Math.multiplyExact(part.factor(), local.values()[piece]));
      }
    }
    meter.charge(8L * amounts.size());
    Arrays.sort(changes.elements(), 0, changes.size());
    int state = 0;
    for (int i = 0; i < changes.size(); i++) {
      long change = changes.getLong(i);
      if (change >> 32 > state) {
        add(state, total);
        state = (int) (change >> 32);
      }
      total = Math.subtractExact(total, amounts.getLong((int) change));
      total = Math.addExact(total, amounts.getLong((int) change + 1));
    }
    add(state, total);
    return build(((Local) parts.getFirst().term()).process());
  }

  /** Applies the operation where the mask is not 0. Elsewhere the result is 0. */
  GroundTerm under(Local mask, Operation operation, Local other, Meter meter) {
    size = 0;
    for (int piece = mask.first(); piece <= mask.last(); piece++) {
      long value = mask.values()[piece];
      int state = piece == mask.first() ? 0 : mask.states()[piece];
      if (value == 0) {
        add(state, 0);
        continue;
      }
      int first = other.pieceAt(state);
      int next = first;
      for (; state < mask.end(piece); state = other.end(next++)) {
        add(state, operation.apply(value, other.values()[next]));
      }
      meter.charge(16L + next - first);
    }
    return build(mask.process());
  }

  /** Applies the operation state by state. At least one of the terms is a local. */
  GroundTerm combine(Operation operation, GroundTerm a, GroundTerm b) {
    size = 0; // an earlier call may have overflowed half way
    if (a instanceof Local left && b instanceof Local right) {
      int i = left.first();
      int j = right.first();
      for (int state = 0; state != Integer.MAX_VALUE; ) {
        add(state, operation.apply(left.values()[i], right.values()[j]));
        state = Math.min(left.end(i), right.end(j));
        i += left.end(i) == state ? 1 : 0;
        j += right.end(j) == state ? 1 : 0;
      }
      return build(left.process());
    }
    boolean onLeft = a instanceof Local;
    Local local = (Local) (onLeft ? a : b);
    long other = (onLeft ? b : a).min();
    for (int piece = local.first(); piece <= local.last(); piece++) {
      long value = local.values()[piece];
      add(
          piece == local.first() ? 0 : local.states()[piece],
          operation.apply(onLeft ? value : other, onLeft ? other : value));
    }
    return build(local.process());
  }
}
