package io.cutcheck.previous;

import io.cutcheck.previous.catalog.CatalogRoom;

/**
 * How a node's ZooKeeper server and its checks divide the heap.
 *
 * @param forChecks what {@code --memory} gives them
 */
record HeapShares(long heap, long forChecks) {
  private static final long IDLE_NODE_BYTES = 48 << 20;
  private static final long LEAST_ROOM = 4 << 20;

  /** What the checks leave, but from a half to three quarters of what an idle node does. */
  long roomForCatalog() {
    long rest = Math.max(heap - IDLE_NODE_BYTES, 2 * LEAST_ROOM);
    return Math.clamp(rest - forChecks, rest / 2, rest / 4 * 3);
  }

  long roomForSuites() {
    return new CatalogRoom(roomForCatalog()).forSuites();
  }

  /**
   * Checks make way for a catalog of more than an eighth of the heap, so that an eighth is free.
   */
  long forChecksBeside(long catalog) {
    long beside = Math.max(heap / 8, heap / 8 * 7 - forChecks);
    return Math.clamp(forChecks + beside - catalog, forChecks / 4, forChecks);
  }
}
