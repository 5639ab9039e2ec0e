package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.ledger.Wire;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.Stepper;
import io.cutcheck.detect.search.walk.Walker;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs a unit: from one part of a frontier, repeats and all, to the false cuts one step on. */
final class Expansion {
  private static final int STEPS_PER_UNIT = 256;

  /** This price also bounds what a budget can write to disk. */
  private static final int STEPS_PER_WORD = 32;

  private final Program program;
  private final BitSet risky;
  private final Layout layout;

  /** Kept, because the way from the least cut to a late level is as long as the run. */
  private final Queue<Stepper> idle = new ConcurrentLinkedQueue<>();

  Expansion(Program program, BitSet risky, Layout layout) {
    this.program = program;
    this.risky = risky;
    this.layout = layout;
  }

  /**
   * @param cuts how many different cuts the part had
   */
  record Successors(long steps, long cuts, byte[] block) {
    static Successors of(byte[] outcome) {
      ByteBuffer in = ByteBuffer.wrap(outcome);
      return new Successors(in.getLong(), in.getLong(), Wire.bytes(in));
    }
  }

  static byte[] unit(int part, byte[] block) {
    return new Wire().put(part).put(block).toBytes();
  }

  byte[] run(byte[] unit) {
    ByteBuffer in = ByteBuffer.wrap(unit);
    int part = (int) in.getLong();
    long[] rows = Layout.rows(Wire.bytes(in));
    Stepper kept = idle.poll();
    Stepper stepper = kept == null ? new Stepper(program, risky) : kept;
    BitSet distinct = distinct(rows);
    LongArrayList successors = new LongArrayList();
    long steps = STEPS_PER_UNIT;
    if (!distinct.isEmpty()) {
      // Where the stepper was before differs from node to node, so that way costs no steps.
      goTo(stepper.walker(), rows, 0);
      steps -= 2 * stepper.walker().work();
      distinct.stream().forEach(row -> expand(stepper, rows, part, row, successors));
      steps += 2 * stepper.walker().work();
    }
    idle.add(stepper);
    steps +=
        (long) layout.lanes() * (distinct.cardinality() + successors.size() / layout.rowWords());
    steps += (long) STEPS_PER_WORD * successors.size();
    byte[] block = Layout.block(successors.elements(), successors.size());
    return new Wire().put(steps).put(distinct.cardinality()).put(block).toBytes();
  }

  private void expand(Stepper stepper, long[] rows, int part, int row, LongArrayList successors) {
    Walker walker = stepper.walker();
    long[] successor = new long[layout.rowWords()];
    goTo(walker, rows, row);
    for (int lane = 0; lane < layout.lanes(); lane++) {
      if (stepper.step(lane)) {
        layout.write(walker, new Layout.Origin(part, row, lane), successor);
        successors.addElements(successors.size(), successor);
        walker.undo(0);
      }
    }
  }

  private void goTo(Walker walker, long[] rows, int row) {
    walker.jumpTo(lane -> layout.position(rows, row, lane));
  }

  /** The first row of each cut. */
  private BitSet distinct(long[] rows) {
    int count = rows.length / layout.rowWords();
    int[] table = new int[HashCommon.arraySize(count, 0.5f)];
    BitSet distinct = new BitSet(count);
    for (int row = 0; row < count; row++) {
      int slot = HashCommon.mix((int) layout.hash(rows, row)) & table.length - 1;
      while (table[slot] != 0 && !layout.sameCut(rows, table[slot] - 1, row)) {
        slot = slot + 1 & table.length - 1;
      }
      if (table[slot] == 0) {
        table[slot] = row + 1;
        distinct.set(row);
      }
    }
    return distinct;
  }
}
