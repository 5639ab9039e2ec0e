package io.cutcheck.generate.sharded;

import io.cutcheck.generate.log.LogWriter;
import java.util.SplittableRandom;

/**
 * The nodes' clocks, in milliseconds. Each is ahead of true time by a fixed amount of at most
 * {@link #SKEW}, so the order in which events are written keeps that bound. True time gains a
 * millisecond for as many events as there are nodes, and whatever is skipped.
 */
final class SkewedClocks {
  static final int SKEW = 10;

  private final LogWriter logs;
  private final int[] offsets;
  private long skipped;

  SkewedClocks(LogWriter logs, SplittableRandom random) {
    this.logs = logs;
    offsets = random.ints(logs.processes(), 0, SKEW + 1).toArray();
  }

  /** The timestamp that the node's event would get if it were begun now. */
  long read(int node) {
    return LogWriter.FIRST_TIMESTAMP + logs.events() / offsets.length + skipped + offsets[node];
  }

  /** Lets time pass until the node's clock shows this, unless it is already later. */
  void skipTo(int node, long time) {
    skipped += Math.max(0, time - read(node));
  }
}
