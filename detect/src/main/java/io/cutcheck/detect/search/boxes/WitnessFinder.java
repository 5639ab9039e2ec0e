package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.search.program.BoxBounds;
import io.cutcheck.detect.search.program.InputHistories;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.SearchBox;
import java.math.BigInteger;

/**
 * Looks for a true cut. A box that bounds rule out is dropped, a small one is visited cut by cut,
 * and any other is halved along its widest live lane, which keeps boxes short in time, where bounds
 * are tight.
 */
public final class WitnessFinder implements BoxExaminer {
  /** A box is small if at most so many combinations of positions lie in it. */
  private static final double MAX_VOLUME = 1 << 14;

  /** A visit walks through dead lanes too, so they must not add much. */
  private static final double MAX_DEAD_VOLUME = 16;

  private final int lanes;
  private final BoxBounds bounds;
  private final CutEnumerator visitor;
  private final long maxVolume;
  private long dropped;
  private int[] witness;

  public WitnessFinder(Program program, InputHistories tracks) {
    this.lanes = program.space().lanes();
    this.bounds = new BoxBounds(tracks);
    this.visitor = new CutEnumerator(program);
    // One cut may cost the whole formula, and a box must stay a small part of a unit.
    this.maxVolume = (long) Math.min(MAX_VOLUME, (1 << 26) / program.size());
  }

  @Override
  public int examine(SearchBox box) {
    bounds.moveTo(box);
    if (bounds.ruleOut()) {
      dropped++;
      return COVERED;
    }
    if (bounds.trueAtLeastCut()) {
      witness = box.least();
      return FOUND;
    }
    double volume = 1;
    double deadVolume = 1;
    int openMoves = 0;
    int widest = -1;
    for (int lane = 0; lane < lanes; lane++) {
      int width = box.width(lane);
      volume *= width + 1;
      openMoves += width;
      if (width == 0 || !bounds.isLive(lane)) {
        deadVolume *= width + 1;
      } else if (widest < 0 || width > box.width(widest)) {
        widest = lane;
      }
    }
    if (openMoves > CutEnumerator.MAX_MOVES || volume > maxVolume || deadVolume > MAX_DEAD_VOLUME) {
      return box.low(widest) + box.width(widest) / 2;
    }
    witness = visitor.visit(box, bounds);
    return witness == null ? COVERED : FOUND;
  }

  @Override
  public long steps() {
    return bounds.work() + visitor.steps();
  }

  @Override
  public BigInteger cuts() {
    return BigInteger.valueOf(visitor.cuts());
  }

  @Override
  public long dropped() {
    return dropped;
  }

  @Override
  public int[] witness() {
    return witness;
  }
}
