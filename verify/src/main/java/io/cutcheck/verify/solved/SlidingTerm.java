package io.cutcheck.verify.solved;

import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;

import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.Operation.Basic;

/**
 * A term whose bounds follow a window that moves. It is <em>open</em> while they differ.
 *
 * <p>Invariant: once all changes have been passed up, the bounds hold at each cut of the window.
 * Those of a {@link Total} are exactly those of its operands, weighted and added.
 */
abstract sealed class SlidingTerm permits SlidingLeaf, SlidingTerm.Fixed, SlidingTerm.Compound {
  private record Reader(Compound term, int slot, Reader next) {}

  long min;
  long max;

  // Most terms have one reader.
  private Compound firstReader;
  private int firstSlot;
  private Reader otherReaders;

  final boolean isOpen() {
    return min != max;
  }

  final boolean isShared() {
    return otherReaders != null;
  }

  /** The least that the term can be, if {@code high}; otherwise the least of its negation. */
  final long worst(boolean high) {
    return high ? min : Math.negateExact(max);
  }

  final long best(boolean high) {
    return high ? max : Math.negateExact(min);
  }

  private void addReader(Compound term, int slot) {
    if (firstReader == null) {
      firstReader = term;
      firstSlot = slot;
    } else {
      otherReaders = new Reader(term, slot, otherReaders);
    }
  }

  /** Passes any change up, and says how many terms that visited. */
  final long setBounds(long least, long greatest) {
    long oldMin = min;
    long oldMax = max;
    min = least;
    max = greatest;
    if (firstReader == null || least == oldMin && greatest == oldMax) {
      return 1;
    }
    long visits = 1 + firstReader.follow(firstSlot, this, oldMin, oldMax);
    for (Reader it = otherReaders; it != null; it = it.next) {
      visits += it.term.follow(it.slot, this, oldMin, oldMax);
    }
    return visits;
  }

  static final class Fixed extends SlidingTerm {
    Fixed(long value) {
      min = value;
      max = value;
    }
  }

  /** A term with operands. One with many knows which are open. */
  abstract static sealed class Compound extends SlidingTerm {
    private static final int FEW_OPERANDS = 8;

    final SlidingTerm[] operands;
    private final long[] openSlots;

    /** No operand is open yet. */
    Compound(SlidingTerm... operands) {
      this.operands = operands;
      openSlots = operands.length > FEW_OPERANDS ? Bits.forSize(operands.length) : null;
      for (int slot = 0; slot < operands.length; slot++) {
        operands[slot].addReader(this, slot);
      }
    }

    /** The slot of the first open operand from this one on, or -1. */
    final int nextOpen(int from) {
      if (openSlots != null) {
        return Bits.next(openSlots, from);
      }
      for (int slot = from; slot < operands.length; slot++) {
        if (operands[slot].isOpen()) {
          return slot;
        }
      }
      return -1;
    }

    private long follow(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      if (openSlots != null) {
        Bits.put(openSlots, slot, operand.isOpen());
      }
      return update(slot, operand, oldMin, oldMax);
    }

    /** The operand has just had these bounds. Others may have changed that are yet to say so. */
    abstract long update(int slot, SlidingTerm operand, long oldMin, long oldMax);
  }

  /** As a {@link GroundTerm.Sum}. */
  static final class Total extends Compound {
    final long[] factors;

    Total(long constant, long[] factors, SlidingTerm[] operands) {
      super(operands);
      this.factors = factors;
      min = constant;
      for (int slot = 0; slot < operands.length; slot++) {
        min = addExact(min, multiplyExact(factors[slot], operands[slot].min));
      }
      max = min;
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      long atMin = multiplyExact(factors[slot], subtractExact(operand.min, oldMin));
      long atMax = multiplyExact(factors[slot], subtractExact(operand.max, oldMax));
      return factors[slot] > 0
          ? setBounds(addExact(min, atMin), addExact(max, atMax))
          : setBounds(addExact(min, atMax), addExact(max, atMin));
    }
  }

  /** The greatest or the least of its operands. */
  abstract static sealed class Pick extends Compound {
    final boolean greatest;

    Pick(boolean greatest, SlidingTerm[] operands) {
      super(operands);
      this.greatest = greatest;
    }
  }

  /** Of conditions, which it counts. */
  static final class OfConditions extends Pick {
    private int certain;
    private int possible;

    OfConditions(boolean greatest, SlidingTerm[] operands) {
      super(greatest, operands);
      for (SlidingTerm operand : operands) {
        certain += truth(operand.min);
      }
      possible = certain;
      count();
    }

    private static int truth(long bound) {
      return bound > 0 ? 1 : 0;
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      certain += truth(operand.min) - truth(oldMin);
      possible += truth(operand.max) - truth(oldMax);
      return count();
    }

    private long count() {
      int needed = greatest ? 1 : operands.length;
      return setBounds(certain >= needed ? 1 : 0, possible >= needed ? 1 : 0);
    }
  }

  /** Of numbers, which it reads again when the one that gave a bound falls behind. */
  static final class OfNumbers extends Pick {
    OfNumbers(boolean greatest, SlidingTerm[] operands) {
      super(greatest, operands);
      readAll();
    }

    private long pick(long one, long other) {
      return greatest ? Math.max(one, other) : Math.min(one, other);
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      long least = pick(min, operand.min);
      long most = pick(max, operand.max);
      return oldMin == least && operand.min != least || oldMax == most && operand.max != most
          ? readAll()
          : setBounds(least, most);
    }

    private long readAll() {
      long least = operands[0].min;
      long most = operands[0].max;
      for (SlidingTerm operand : operands) {
        least = pick(least, operand.min);
        most = pick(most, operand.max);
      }
      return operands.length / 4 + setBounds(least, most);
    }
  }

  /** As a {@link GroundTerm.Threshold}. */
  static final class Compared extends Compound {
    final long bound;
    final boolean reached;

    Compared(SlidingTerm operand, long bound, boolean reached) {
      super(operand);
      this.bound = bound;
      this.reached = reached;
      update(0, operand, 0, 0);
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      int always = operand.min >= bound ? 1 : 0;
      int ever = operand.max >= bound ? 1 : 0;
      return reached ? setBounds(always, ever) : setBounds(1 - ever, 1 - always);
    }
  }

  /** Its operands are a condition, the value if that is met, and the value otherwise. */
  static final class Either extends Compound {
    Either(SlidingTerm condition, SlidingTerm then, SlidingTerm otherwise) {
      super(condition, then, otherwise);
      update(0, condition, 0, 0);
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      SlidingTerm one = operands[operands[0].max > 0 ? 1 : 2];
      SlidingTerm other = operands[operands[0].min > 0 ? 1 : 2];
      return setBounds(Math.min(one.min, other.min), Math.max(one.max, other.max));
    }
  }

  /** As a {@link GroundTerm.Binary}. */
  static final class Computed extends Compound {
    final Basic operation;

    Computed(Basic operation, SlidingTerm left, SlidingTerm right) {
      super(left, right);
      this.operation = operation;
      update(0, left, 0, 0);
    }

    @Override
    long update(int slot, SlidingTerm operand, long oldMin, long oldMax) {
      SlidingTerm left = operands[0];
      SlidingTerm right = operands[1];
      return setBounds(
          operation.bound(false, left.min, left.max, right.min, right.max),
          operation.bound(true, left.min, left.max, right.min, right.max));
    }
  }
}
