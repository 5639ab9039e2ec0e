package io.cutcheck.detect.order;

/**
 * Edges between events in flat arrays: those that leave event {@code e} are {@code first(e)} up to
 * {@code first(e + 1)}.
 */
public final class Edges {
  private final int[] first;
  private final int[] targets;

  /** Takes the arrays over. */
  public Edges(int[] first, int[] targets) {
    this.first = first;
    this.targets = targets;
  }

  public int count() {
    return first[first.length - 1];
  }

  public int first(int event) {
    return first[event];
  }

  public int target(int edge) {
    return targets[edge];
  }

  public Edges reversed() {
    int events = first.length - 1;
    int[] ends = new int[events + 1];
    for (int edge = 0; edge < count(); edge++) {
      ends[targets[edge]]++;
    }
    for (int event = 0; event < events; event++) {
      ends[event + 1] += ends[event];
    }
    int[] sources = new int[count()];
    for (int event = events - 1; event >= 0; event--) {
      for (int edge = first[event + 1] - 1; edge >= first[event]; edge--) {
        sources[--ends[targets[edge]]] = event;
      }
    }
    return new Edges(ends, sources);
  }
}
