package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Places every event of a run against a chain, by a pass each way along a topological order. This
 * is the quick way to {@link ChainWindows} where only messages order the events.
 */
final class ChainPasses {
  private static final int BLOCK = 4096;

  private final Run run;
  private final int[] order;
  private final int[] firstReceipt;
  private final int[] sends;
  private final int[] ofProcess;

  private ChainPasses(Run run) {
    this.run = run;
    this.order = run.topologicalOrder();
    this.firstReceipt = run.firstReceipts();
    this.sends = run.sendsReceived();
    this.ofProcess = new int[run.processes()];
  }

  /**
   * False if the events are no chain.
   *
   * @param inPast all 0; gets, by event, how many events of the chain are in its past
   * @param firstInFuture all one more than the chain's length; gets, by event, the place from 1 of
   *     the first event of the chain that is in its future
   */
  static boolean label(Run run, int[] chain, int[] inPast, int[] firstInFuture, Meter meter) {
    for (int i = 0; i < chain.length; i++) {
      if (inPast[chain[i]] != 0) {
        return false;
      }
      inPast[chain[i]] = firstInFuture[chain[i]] = i + 1;
    }
    ChainPasses passes = new ChainPasses(run);
    int events = passes.order.length;
    for (int from = 0; from < events; from += BLOCK) {
      meter.charge(3L * Math.min(BLOCK, events));
      if (!passes.forward(from, Math.min(from + BLOCK, events), inPast)) {
        return false;
      }
    }
    Arrays.fill(passes.ofProcess, chain.length + 1);
    for (int to = events; to > 0; to -= BLOCK) {
      meter.charge(3L * Math.min(BLOCK, events));
      passes.backward(Math.max(0, to - BLOCK), to, firstInFuture);
    }
    return true;
  }

  private boolean forward(int from, int to, int[] inPast) {
    for (int step = from; step < to; step++) {
      int event = order[step];
      int process = run.processOf(event);
      int count = ofProcess[process];
      for (int slot = firstReceipt[event]; slot < firstReceipt[event + 1]; slot++) {
        count = Math.max(count, inPast[sends[slot]]);
      }
      if (inPast[event] != 0 && inPast[event] != ++count) {
        return false;
      }
      inPast[event] = ofProcess[process] = count;
    }
    return true;
  }

  private void backward(int from, int to, int[] firstInFuture) {
    for (int step = to - 1; step >= from; step--) {
      int event = order[step];
      int process = run.processOf(event);
      int first = Math.min(firstInFuture[event], ofProcess[process]);
      firstInFuture[event] = ofProcess[process] = first;
      for (int slot = firstReceipt[event]; slot < firstReceipt[event + 1]; slot++) {
        firstInFuture[sends[slot]] = Math.min(firstInFuture[sends[slot]], first);
      }
    }
  }
}
