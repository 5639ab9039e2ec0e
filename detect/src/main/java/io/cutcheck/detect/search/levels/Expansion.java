package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.ledger.Wire;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.Stepper;
import io.cutcheck.detect.search.walk.Walker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs a unit: from one part of a frontier to the false cuts one step on. */
final class Expansion {
  private static final int STEPS_PER_UNIT = 256;
  private static final int STEPS_PER_WORD = 16;

  /** This price also bounds what a budget can write to disk. */
  private static final int STEPS_PER_BYTE = 8;

  private static final int MOST_UNPACKED_WORDS = 1 << 20;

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
  record Successors(long steps, long cuts, List<Chunk> chunks) {
    static Successors of(byte[] outcome, int words) {
      ByteBuffer in = ByteBuffer.wrap(outcome);
      return new Successors(in.getLong(), in.getLong(), Chunk.readAll(in, words));
    }

    byte[] toBytes() {
      Wire wire = new Wire().put(steps).put(cuts);
      chunks.forEach(chunk -> wire.put(chunk.bytes()));
      return wire.toBytes();
    }
  }

  Successors run(Part part) {
    Stepper kept = idle.poll();
    Stepper stepper = kept == null ? new Stepper(program, risky) : kept;
    Walker walker = stepper.walker();
    Rows cuts = part.cuts();
    long[] row = new long[layout.words()];
    if (cuts.size() > 0) {
      // Where the stepper was before differs from node to node, so that way costs no steps.
      layout.goTo(walker, cuts.read(0, row));
    }
    long workBefore = walker.work();
    long rowsIn = part.chunks().stream().mapToLong(Chunk::rows).sum();
    long rowsOut = 0;
    List<Chunk> packed = new ArrayList<>();
    Rows successors = new Rows(layout.words());
    for (int cut = 0; cut < cuts.size(); cut++) {
      rowsOut += expand(stepper, cuts.read(cut, row), successors);
      if (cut == cuts.size() - 1 || successors.size() >= MOST_UNPACKED_WORDS / row.length) {
        packed.addAll(Chunk.pack(successors));
        successors.clear();
      }
    }
    long steps = STEPS_PER_UNIT + 2 * (walker.work() - workBefore);
    idle.add(stepper);
    steps += layout.lanes() * (cuts.size() + rowsOut);
    steps += STEPS_PER_WORD * row.length * (rowsIn + rowsOut);
    steps += STEPS_PER_BYTE * packed.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    return new Successors(steps, cuts.size(), packed);
  }

  /** Returns how many successors it has added. It uses the row up. */
  private int expand(Stepper stepper, long[] row, Rows successors) {
    Walker walker = stepper.walker();
    layout.goTo(walker, row);
    int before = successors.size();
    for (int lane = 0; lane < layout.lanes(); lane++) {
      if (stepper.step(lane)) {
        successors.add(layout.write(walker, row));
        walker.undo(0);
      }
    }
    return successors.size() - before;
  }
}
