package io.cutcheck.detect.closure;

import io.cutcheck.query.meter.Meter;

/**
 * Finds a maximum flow in one pass over a long, thin network, a cache's worth of nodes at a time.
 *
 * <p>Most of a plain solver's time goes on surplus that must travel far back to the last deficits.
 * Here deficits travel forward instead: each that the window leaves behind moves one arc along the
 * longest path ahead of it. Those paths soon meet, at nodes that nearly all later ones reach, so
 * next to nothing is lost. A last solve over all nodes repairs what is, and alone makes the result
 * exact. A short network is quicker solved at once.
 */
final class SlidingWindowFlow {
  private static final int NONE = -1;
  private static final int FEWEST_WINDOWS = 16;

  private SlidingWindowFlow() {}

  /** Leaves a maximum flow, or else one whose surplus is below the bound. */
  static void solve(FlowNetwork network, long bound, ClosureTuning tuning, Meter meter) {
    Pseudoflow pseudoflow = new Pseudoflow(network, bound, meter);

    if (network.nodes > FEWEST_WINDOWS * tuning.windowStep()) {
      slide(network, pseudoflow, tuning);
    }
    pseudoflow.solve(0, network.nodes);
  }

  private static void slide(FlowNetwork network, Pseudoflow pseudoflow, ClosureTuning tuning) {
    int[] ahead = slotsAhead(network);
    int from = 0;
    for (int to = 0; to < network.nodes; ) {
      for (; from < to - tuning.windowOverlap(); from++) {
        carry(network, from, ahead[from]);
      }
      to = Math.min(network.nodes, to + tuning.windowStep());
      pseudoflow.solve(from, to);
    }
  }

  /** For each node, the slot of the arc by which the longest path comes in. */
  private static int[] slotsAhead(FlowNetwork network) {
    int[] ahead = new int[network.nodes];
    int[] length = new int[network.nodes];
    for (int node = network.nodes - 1; node >= 0; node--) {
      ahead[node] = NONE;
      for (int slot = network.firstIn[node]; slot < network.firstIn[node + 1]; slot++) {
        if (length[network.inTail[slot]] >= length[node]) {
          length[node] = length[network.inTail[slot]] + 1;
          ahead[node] = slot;
        }
      }
    }
    return ahead;
  }

  private static void carry(FlowNetwork network, int node, int slot) {
    long deficit = -network.excess[node];
    if (deficit > 0 && slot != NONE) {
      network.flow[network.inArc[slot]] += deficit;
      network.excess[network.inTail[slot]] -= deficit;
      network.excess[node] = 0;
    }
  }
}
