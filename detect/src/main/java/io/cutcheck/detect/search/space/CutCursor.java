package io.cutcheck.detect.search.space;

import io.cutcheck.detect.order.Edges;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A consistent cut that can be advanced, with an undo log for backtracking. */
public final class CutCursor {
  private final SearchSpace space;
  private final Edges needs;
  private final int[] positions;
  private final IntArrayList pending = new IntArrayList();
  private final IntArrayList trail = new IntArrayList();
  private Edges neededBy;
  private long work;

  private CutCursor(SearchSpace space, int[] positions) {
    this.space = space;
    this.needs = space.needs();
    this.positions = positions;
  }

  public static CutCursor atLeast(SearchSpace space) {
    return new CutCursor(space, space.least());
  }

  public static CutCursor atGreatest(SearchSpace space) {
    return new CutCursor(space, space.greatest());
  }

  public int position(int lane) {
    return positions[lane];
  }

  public int[] positions() {
    return positions.clone();
  }

  public boolean has(int move) {
    return move < positions[space.laneOf(move)];
  }

  /** Whether all that the move needs from other moves is done. */
  public boolean allows(int move) {
    for (int edge = needs.first(move); edge < needs.first(move + 1); edge++) {
      if (!has(needs.target(edge))) {
        return false;
      }
    }
    return true;
  }

  /** Rises to the least cut that has the move. */
  public void include(int wanted) {
    pending.push(wanted);
    while (!pending.isEmpty()) {
      int move = pending.popInt();
      int lane = space.laneOf(move);
      int from = positions[lane];
      if (move >= from) {
        place(lane, move + 1);
        int end = needs.first(move + 1);
        work += end - needs.first(from);
        for (int edge = needs.first(from); edge < end; edge++) {
          if (!has(needs.target(edge))) {
            pending.push(needs.target(edge));
          }
        }
      }
    }
  }

  /** Falls to the greatest cut that lacks the move. */
  public void exclude(int unwanted) {
    if (neededBy == null) {
      neededBy = space.neededBy();
    }
    pending.push(unwanted);
    while (!pending.isEmpty()) {
      int move = pending.popInt();
      int lane = space.laneOf(move);
      int from = positions[lane];
      if (move < from) {
        place(lane, move);
        int start = neededBy.first(move);
        work += neededBy.first(from) - start;
        for (int edge = neededBy.first(from) - 1; edge >= start; edge--) {
          if (has(neededBy.target(edge))) {
            pending.push(neededBy.target(edge));
          }
        }
      }
    }
  }

  /** Moves one lane alone. The caller sees to it that the result is a cut. */
  public void place(int lane, int position) {
    trail.push(lane);
    trail.push(positions[lane]);
    positions[lane] = position;
    work++;
  }

  /** As {@link #place}, but for good. The trail must be empty. */
  public void settleAt(int lane, int position) {
    positions[lane] = position;
  }

  /** How many changes the trail holds. */
  public int mark() {
    return trail.size() / 2;
  }

  public int laneOfChange(int change) {
    return trail.getInt(2 * change);
  }

  /** Takes back all changes since the mark. */
  public void undo(int mark) {
    while (mark() > mark) {
      int position = trail.popInt();
      positions[trail.popInt()] = position;
    }
  }

  /** Makes all changes final. */
  public void forget() {
    trail.clear();
  }

  /** How many changes were made and edges followed so far. */
  public long work() {
    return work;
  }
}
