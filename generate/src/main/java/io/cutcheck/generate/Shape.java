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
  SHARDED,
  /** A lock service whose clients take keys in order. This and all that follow are services. */
  ORDERED,
  /** The same, with transactions as the holders, and releases that get no answer. */
  UNACKNOWLEDGED,
  /** Keys in any order, but only an older transaction waits for a younger one. */
  WAIT_DIE,
  /** Dining philosophers, whom a footman keeps from deadlock. */
  FOOTMAN,
  /** Keys in any order, so that deadlocks are common. */
  UNORDERED,
  /** A cycle that only the pigeonhole principle rules out. */
  PIGEONS,
  /** A store with one server for each key. */
  PRIMARY,
  /** A store that reads and writes majorities of three replicas. */
  QUORUM,
  /** A correct store, of which only the clients have logs. */
  CLIENTS_ONLY,
  /** Serializable transactions, which log the versions that they read and wrote. */
  TRANSACTIONS;

  /** Whether it is a lock service or a store, with questions about cycles or linearizability. */
  public boolean isService() {
    return compareTo(ORDERED) >= 0;
  }

  public int leastProcesses() {
    return this == SHARDED || isService() && this != PIGEONS ? 5 : 2;
  }

  public int leastEvents() {
    return this == SHARDED ? 11 : 1;
  }
}
