package io.cutcheck.generate.sharded;

import io.cutcheck.generate.log.LogWriter;
import java.util.Arrays;

/**
 * Each shard's lease. It passes from one replica to the next with no message: the holder lets it
 * expire, and the successor waits by its own clock. So only a bound on skew can order the two.
 */
final class TimedLeases {
  static final int HANDOVER_EVENTS = 2;

  /** The shortest wait that puts the successor after the holder. */
  static final int SAFE_WAIT = SkewedClocks.SKEW + 1;

  private final LogWriter logs;
  private final ShardLayout layout;
  private final SkewedClocks clocks;

  // By shard. A shard's term also tells whose turn it is.
  private final int[] shardTerms;

  // By replica.
  private final int[] terms;

  private boolean handedOver;
  private boolean overlapped;
  private boolean termWentBack;

  TimedLeases(LogWriter logs, ShardLayout layout, SkewedClocks clocks) {
    this.logs = logs;
    this.layout = layout;
    this.clocks = clocks;
    shardTerms = new int[layout.shards()];
    terms = new int[layout.replicas()];
    Arrays.fill(shardTerms, 1);
    Arrays.fill(terms, 1);
  }

  int holder(int shard) {
    return layout.replica(shard, shardTerms[shard] - 1);
  }

  /**
   * The successor's timestamp is the holder's plus the wait, or later if its clock is past that.
   */
  void handOver(int shard, int wait) {
    long expiry = clocks.read(holder(shard));
    logs.begin(holder(shard)).label("lease expired").set("has_lease", false).end();
    shardTerms[shard]++;
    int successor = holder(shard);
    terms[successor] = shardTerms[shard];
    clocks.skipTo(successor, expiry + wait);
    overlapped |= clocks.read(successor) <= expiry + SkewedClocks.SKEW;
    handedOver = true;
    logs.begin(successor).label("lease taken").set("has_lease", true);
    logs.set("term", terms[successor]).end();
  }

  /** One event, in which a replica restarts with the term on its disk, which may be stale. */
  void restart(int replica, boolean stale) {
    terms[replica] -= stale ? 1 : 0;
    termWentBack |= stale;
    logs.begin(replica).label("restart").set("term", terms[replica]).end();
  }

  boolean handedOver() {
    return handedOver;
  }

  /** Whether two holders can overlap even within the bound on skew. */
  boolean overlapped() {
    return overlapped;
  }

  boolean termWentBack() {
    return termWentBack;
  }
}
