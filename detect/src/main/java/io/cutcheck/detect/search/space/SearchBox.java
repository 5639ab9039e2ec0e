package io.cutcheck.detect.search.space;

/**
 * All cuts between a least and a greatest one. A move that the one lacks and the other has is
 * <em>open</em>: the cuts without it and those with it are two boxes again, and neither is empty.
 */
public final class SearchBox {
  private final CutCursor least;
  private final CutCursor greatest;

  /** All of the space. */
  public SearchBox(SearchSpace space) {
    this.least = CutCursor.atLeast(space);
    this.greatest = CutCursor.atGreatest(space);
  }

  public int low(int lane) {
    return least.position(lane);
  }

  public int high(int lane) {
    return greatest.position(lane);
  }

  /** How many of the lane's moves are open. */
  public int width(int lane) {
    return high(lane) - low(lane);
  }

  public boolean isOpen(int move) {
    return !least.has(move) && greatest.has(move);
  }

  public int[] least() {
    return least.positions();
  }

  /** Keeps only the cuts with the open move, or only those without. */
  public void narrow(int move, boolean with) {
    if (with) {
      least.include(move);
    } else {
      greatest.exclude(move);
    }
  }

  public long mark() {
    return (long) least.mark() << Integer.SIZE | greatest.mark();
  }

  /** Grows back to what it was at the mark. */
  public void undo(long mark) {
    least.undo((int) (mark >>> Integer.SIZE));
    greatest.undo((int) mark);
  }

  /** The cost of all narrowing so far. */
  public long work() {
    return least.work() + greatest.work();
  }
}
