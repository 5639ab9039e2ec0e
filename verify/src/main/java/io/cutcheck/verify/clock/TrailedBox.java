package io.cutcheck.verify.clock;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A range of states for each process, with a trail of its changes, so that a depth-first search can
 * narrow it and take that back. A process is <em>pinned</em> once the search itself has narrowed
 * it; the ranges of the others only ever lose states that the pinned ones rule out.
 */
public class TrailedBox {
  final int[] lower;
  final int[] upper;
  final IntArrayList pinned = new IntArrayList();
  private final boolean[] isPinned;

  /** For each change: the process, or its complement if it got pinned, and its former range. */
  private int[] trail = new int[96];

  private int trailSize;
  private long version = 1;
  private boolean empty;

  TrailedBox(int[] lower, int[] upper) {
    this.lower = lower.clone();
    this.upper = upper.clone();
    this.isPinned = new boolean[lower.length];
  }

  public final int lower(int process) {
    return lower[process];
  }

  public final int upper(int process) {
    return upper[process];
  }

  public final boolean isPinned(int process) {
    return isPinned[process];
  }

  public final int pinnedCount() {
    return pinned.size();
  }

  /** Whether the box has been found to hold no consistent cut. Its ranges then mean nothing. */
  public final boolean isEmpty() {
    return empty;
  }

  /** A number that changes whenever the set of cuts in the box does. */
  public final long version() {
    return version;
  }

  /** Keeps only the cuts that have the process in this range of states, and pins it. */
  public final void pin(int process, int from, int to) {
    if (!isPinned[process]) {
      isPinned[process] = true;
      pinned.add(process);
      save(~process, process);
    } else if (from <= lower[process] && to >= upper[process]) {
      return;
    }
    narrow(process, from, to);
    version++;
  }

  public final int mark() {
    return trailSize;
  }

  /** Goes back to a mark, which was taken while the box was not known to be empty. */
  public final void undo(int mark) {
    if (trailSize > mark || empty) {
      version++;
      empty = false;
    }
    while (trailSize > mark) {
      trailSize -= 3;
      int process = trail[trailSize];
      if (process < 0) {
        process = ~process;
        isPinned[process] = false;
        pinned.popInt();
      }
      lower[process] = trail[trailSize + 1];
      upper[process] = trail[trailSize + 2];
    }
  }

  final void narrow(int process, int from, int to) {
    if (from > upper[process] || to < lower[process] || from > to) {
      empty = true;
    } else if (from > lower[process] || to < upper[process]) {
      save(process, process);
      lower[process] = Math.max(lower[process], from);
      upper[process] = Math.min(upper[process], to);
    }
  }

  final void markEmpty() {
    empty = true;
  }

  final void nextVersion() {
    version++;
  }

  /** Makes the present ranges the ones that the box starts from. */
  final void forgetTrail() {
    trailSize = 0;
    pinned.clear();
    Arrays.fill(isPinned, false);
    version++;
  }

  private void save(int entry, int process) {
    if (trailSize == trail.length) {
      trail = Arrays.copyOf(trail, 2 * trailSize);
    }
    trail[trailSize++] = entry;
    trail[trailSize++] = lower[process];
    trail[trailSize++] = upper[process];
  }
}
