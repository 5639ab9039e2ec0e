package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.BitSet;

/**
 * Finds a longest chain among some events, by dynamic programming along a topological order. It
 * only proposes where to split: {@link ChainWindows} checks the result.
 */
public final class LongestChain {
  private LongestChain() {}

  public static int[] among(BitSet events, Run run, Meter meter) {
    int[] firstReceipt = run.firstReceipts();
    int[] sends = run.sendsReceived();
    // By event, the most of those events on one path that ends with it.
    int[] depth = new int[run.events()];
    int[] depthOfProcess = new int[run.processes()];
    int deepest = -1;
    int most = 0;
    int[] order = run.topologicalOrder();
    for (int step = 0; step < order.length; step++) {
      int event = order[step];
      int process = run.processOf(event);
      int here = depthOfProcess[process];
      for (int slot = firstReceipt[event]; slot < firstReceipt[event + 1]; slot++) {
        here = Math.max(here, depth[sends[slot]]);
      }
      if (events.get(event) && ++here > most) {
        most = here;
        deepest = event;
      }
      depth[event] = depthOfProcess[process] = here;
      if (step % 1024 == 0) {
        meter.charge(3 * Math.min(1024, order.length));
      }
    }
    int[] chain = new int[most];
    for (int event = deepest; most > 0; ) {
      if (events.get(event)) {
        chain[--most] = event;
      }
      int earlier = event - 1;
      for (int slot = firstReceipt[event]; slot < firstReceipt[event + 1]; slot++) {
        earlier = depth[sends[slot]] == most ? sends[slot] : earlier;
      }
      event = earlier;
    }
    return chain;
  }
}
