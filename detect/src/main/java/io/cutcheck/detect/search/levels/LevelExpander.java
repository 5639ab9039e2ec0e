package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.ledger.WireWriter;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.CutWalker;
import io.cutcheck.detect.search.walk.FalseCutWalker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Expands one part of a frontier: finds the false cuts that are one step further on. */
final class LevelExpander {
  private static final int STEPS_PER_UNIT = 256;
  private static final int STEPS_PER_WORD = 16;

  /** This price also bounds what a budget can write to disk. */
  private static final int STEPS_PER_BYTE = 8;

  private static final int MOST_UNPACKED_WORDS = 1 << 20;

  private final Program program;
  private final BitSet risky;
  private final CutEncoding layout;

  /** Kept, because the way from the least cut to a late level is as long as the run. */
  private final Queue<FalseCutWalker> idle = new ConcurrentLinkedQueue<>();

  LevelExpander(Program program, BitSet risky, CutEncoding layout) {
    this.program = program;
    this.risky = risky;
    this.layout = layout;
  }

  /**
   * @param cuts how many different cuts the part had
   */
  record Successors(long steps, long cuts, List<PackedCuts> chunks) {
    static Successors of(byte[] outcome, int words) {
      ByteBuffer in = ByteBuffer.wrap(outcome);
      return new Successors(in.getLong(), in.getLong(), PackedCuts.readAll(in, words));
    }

    long bytes() {
      return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    }

    byte[] toBytes() {
      WireWriter wire = new WireWriter().put(steps).put(cuts);
      chunks.forEach(chunk -> wire.put(chunk.bytes()));
      return wire.toBytes();
    }
  }

  Successors run(LevelPart part) {
    FalseCutWalker kept = idle.poll();
    FalseCutWalker stepper = kept == null ? new FalseCutWalker(program, risky) : kept;
    CutWalker walker = stepper.walker();
    CutRows cuts = part.cuts();
    long[] row = new long[layout.words()];
    if (cuts.size() > 0) {
      // Where the stepper was before differs from node to node, so that way costs no steps.
      layout.goTo(walker, cuts.read(0, row));
    }
    long workBefore = walker.work();
    long rowsIn = part.chunks().stream().mapToLong(PackedCuts::rows).sum();
    long rowsOut = 0;
    List<PackedCuts> packed = new ArrayList<>();
    CutRows successors = new CutRows(layout.words());
    for (int cut = 0; cut < cuts.size(); cut++) {
      rowsOut += expand(stepper, cuts.read(cut, row), successors);
      if (cut == cuts.size() - 1 || successors.size() >= MOST_UNPACKED_WORDS / row.length) {
        packed.addAll(PackedCuts.pack(successors));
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
  private int expand(FalseCutWalker stepper, long[] row, CutRows successors) {
    CutWalker walker = stepper.walker();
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
