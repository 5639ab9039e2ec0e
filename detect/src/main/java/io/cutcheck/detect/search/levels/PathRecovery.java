package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.walk.FalseCutWalker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Reconstructs the path of cuts by which the breadth-first search reached its last level. A row
 * does not say where it came from, which would take many times its own size, so each level is read
 * once more for a cut that leads on.
 */
record PathRecovery(LevelStore frontiers, CutEncoding layout, FalseCutWalker stepper) {
  private record Move(long[] from, int lane) {}

  /** The lane to step at each level. */
  int[] lanes() {
    int[] lanes = new int[frontiers.newest()];
    long[] cut = frontiers.chunks(lanes.length).findFirst().orElseThrow().first();
    for (int level = lanes.length - 1; level >= 0; level--) {
      Move move = moveTo(cut, level);
      lanes[level] = move.lane();
      cut = move.from();
    }
    return lanes;
  }

  private Move moveTo(long[] cut, int fromLevel) {
    for (Iterator<PackedCuts> chunks = frontiers.chunks(fromLevel).iterator(); chunks.hasNext(); ) {
      for (long[] earlier : cutsWithin(cut, chunks.next())) {
        layout.goTo(stepper.walker(), earlier);
        for (int lane = 0; lane < layout.lanes(); lane++) {
          if (leadsTo(cut, lane)) {
            return new Move(earlier, lane);
          }
        }
      }
    }
    throw new IllegalStateException("a cut of a frontier came from nowhere");
  }

  private List<long[]> cutsWithin(long[] cut, PackedCuts chunk) {
    List<long[]> within = new ArrayList<>();
    chunk.forEach(
        row -> {
          if (layout.isWithin(row, cut)) {
            within.add(row.clone());
          }
        });
    return within;
  }

  private boolean leadsTo(long[] cut, int lane) {
    boolean arrives =
        stepper.walker().position(lane) < layout.position(cut, lane)
            && stepper.step(lane)
            && Arrays.equals(cut, layout.write(stepper.walker(), new long[cut.length]));
    stepper.walker().undo(0);
    return arrives;
  }
}
