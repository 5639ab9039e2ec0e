package io.cutcheck.generate;

/** The kinds of run that can be generated. The first five are payment clusters. */
public enum Shape {
  /** Nodes with Zipf-distributed load, faults, and planted violations and near misses. */
  PAYMENTS,
  /** The same, with nearly all events at one process. */
  LOPSIDED,
  /** One causal chain: every event receives what the one before it sent. */
  CHAIN,
  /** No causal links. The only message, which gives the run its fields, is lost. */
  SILENT,
  /** The first half of the events each send a message, and the second half receive them. */
  FLOOD,
  /** A countable lattice with nine tenths of its cuts in one region, and queries to search for. */
  HOT,
  /**
   * Shards with timed leases, and transactions kept in maps; queries about keys, history and time.
   */
  SHARDED;

  public int leastProcesses() {
    return this == SHARDED ? 5 : 2;
  }

  public int leastEvents() {
    return this == SHARDED ? 11 : 1;
  }
}
