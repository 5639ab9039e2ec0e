package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.search.program.BoxBounds;
import io.cutcheck.detect.search.program.IncrementalEvaluator;
import io.cutcheck.detect.search.program.LinearFilter;
import io.cutcheck.detect.search.program.MoveEffects;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.SearchBox;
import io.cutcheck.detect.search.space.SearchSpace;
import java.util.Arrays;

/**
 * The inner loop: visits every cut of a box with at most 64 open moves, each exactly once.
 *
 * <p>Each group of open moves is one bit of a word, in topological order, so the lowest bit that is
 * still undecided can always be added. Either it is, which gives a new cut, or it is left out, and
 * with it all that lies above it (Steiner 1986; Squire 1995). A cut costs a few operations on words
 * and the {@link LinearFilter}; the formula is evaluated only where that passes.
 */
final class CutEnumerator {
  static final int MAX_MOVES = Long.SIZE;
  private static final int STEPS_PER_MOVE = 4;
  private static final int STEPS_PER_OPERAND = 2;

  private final SearchSpace space;
  private final MoveEffects effects;
  private final Edges neededBy;

  private final IncrementalEvaluator evaluator;

  /** The open moves in topological order, each below its rank. */
  private final long[] sorted = new long[MAX_MOVES];

  /** The moves of bit {@code b} are those from {@code firstOfBit[b]} in {@link #sorted}. */
  private final int[] firstOfBit = new int[MAX_MOVES + 1];

  private final int[] slotOffsets;
  private final long[] aboveBySlot = new long[MAX_MOVES];
  private final long[] above = new long[MAX_MOVES];
  private final long[] weights = new long[MAX_MOVES];
  private LinearFilter filter;
  private long evaluated;
  private long cuts;
  private long setUpSteps;

  CutEnumerator(Program program) {
    space = program.space();
    effects = program.effects();
    neededBy = space.neededBy();

    evaluator = new IncrementalEvaluator(program);
    slotOffsets = new int[space.lanes()];
  }

  /** The positions at a true cut, or null if there is none. The least cut must be false. */
  int[] visit(SearchBox box, BoxBounds bounds) {
    filter = bounds.filter();
    int bits = group(sort(box));
    for (int bit = bits - 1; bit >= 0; bit--) {
      describe(box, bit);
    }
    evaluator.load(bounds);
    evaluated = 0;
    cuts++;
    if (bits == 0 || !extend(0, -1L >>> -bits, filter.start())) {
      return null;
    }
    int[] positions = box.least();
    for (int index = 0; index < firstOfBit[bits]; index++) {
      int bit = Arrays.binarySearch(firstOfBit, 0, bits, index);
      if ((evaluated >>> (bit >= 0 ? bit : -bit - 2) & 1) != 0) {
        positions[space.laneOf((int) sorted[index])]++;
      }
    }
    return positions;
  }

  long cuts() {
    return cuts;
  }

  long steps() {
    return cuts + setUpSteps + STEPS_PER_OPERAND * evaluator.work();
  }

  /** Visits the cuts that add some of the undecided bits to those that are done. */
  private boolean extend(long done, long undecided, long value) {
    do {
      int bit = Long.numberOfTrailingZeros(undecided);
      long rest = undecided & undecided - 1;
      long larger = done | undecided & -undecided;
      long largerValue = value + weights[bit];
      cuts++;
      if (filter.passes(largerValue) && isTrue(larger)
          || rest != 0 && extend(larger, rest, largerValue)) {
        return true;
      }
      undecided &= ~above[bit];
    } while (undecided != 0);
    return false;
  }

  private boolean isTrue(long done) {
    for (long changed = done ^ evaluated; changed != 0; changed &= changed - 1) {
      int bit = Long.numberOfTrailingZeros(changed);
      int added = (int) (done >>> bit) & 1;
      for (int index = firstOfBit[bit]; index < firstOfBit[bit + 1]; index++) {
        int move = (int) sorted[index];
        evaluator.shift(move + 1 - added, move + added);
      }
    }
    evaluated = done;
    return evaluator.isTrue();
  }

  private int sort(SearchBox box) {
    int moves = 0;
    for (int lane = 0; lane < slotOffsets.length; lane++) {
      slotOffsets[lane] = moves - box.low(lane);
      for (int move = box.low(lane); move < box.high(lane); move++) {
        sorted[moves++] = (long) space.rankOf(move) << Integer.SIZE | move;
      }
    }
    Arrays.sort(sorted, 0, moves);
    setUpSteps += (long) STEPS_PER_MOVE * moves;
    return moves;
  }

  private int group(int moves) {
    int bits = 0;
    for (int index = 0; index < moves; index++) {
      if (index == 0 || sorted[index] >>> Integer.SIZE != sorted[index - 1] >>> Integer.SIZE) {
        firstOfBit[bits++] = index;
      }
      aboveBySlot[index] = 0;
    }
    firstOfBit[bits] = moves;
    return bits;
  }

  /** Finds the bit's weight and what lies above it, once all higher bits are described. */
  private void describe(SearchBox box, int bit) {
    long mask = 1L << bit;
    weights[bit] = 0;
    for (int index = firstOfBit[bit]; index < firstOfBit[bit + 1]; index++) {
      int move = (int) sorted[index];
      weights[bit] += filter.weight(effects, move);
      if (move + 1 < box.high(space.laneOf(move))) {
        mask |= aboveBySlot[slotOf(move + 1)];
      }
      for (int edge = neededBy.first(move); edge < neededBy.first(move + 1); edge++) {
        if (box.isOpen(neededBy.target(edge))) {
          mask |= aboveBySlot[slotOf(neededBy.target(edge))];
        }
        setUpSteps++;
      }
    }
    above[bit] = mask;
    for (int index = firstOfBit[bit]; index < firstOfBit[bit + 1]; index++) {
      aboveBySlot[slotOf((int) sorted[index])] = mask;
    }
  }

  private int slotOf(int move) {
    return slotOffsets[space.laneOf(move)] + move;
  }
}
