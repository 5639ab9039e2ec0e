package io.cutcheck.detect.closure;

/**
 * A non-negative flow on an order's own edges, from open events to open events that they need. No
 * cut weighs more than the sum, over the open events, of {@code max(0, weight + inflow - outflow)}.
 */
public final class Flow {
  private final long[] toPredecessor;
  private final long[] alongEdge;

  Flow(long[] toPredecessor, long[] alongEdge) {
    this.toPredecessor = toPredecessor;
    this.alongEdge = alongEdge;
  }

  /** What the event passes to the one before it in its process. */
  public long toPredecessor(int event) {
    return toPredecessor[event];
  }

  /** What passes along this one of the order's {@code needs} edges. */
  public long alongEdge(int edge) {
    return alongEdge[edge];
  }
}
