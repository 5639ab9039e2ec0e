package io.cutcheck.detect.closure;

/**
 * A non-negative flow on an order's {@code needs} edges, between open events. Take each amount from
 * the weight of the event that needs, and add it to that of the one needed: no cut gets lighter. So
 * no cut weighs more than the sum, over the processes, of the heaviest start of their open events.
 * (That last step stands for the best flow along each process, which is therefore not listed.)
 */
public final class Flow {
  private final long[] alongEdge;

  Flow(long[] alongEdge) {
    this.alongEdge = alongEdge;
  }

  public long alongEdge(int edge) {
    return alongEdge[edge];
  }
}
