package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;

/**
 * How many bytes of its heap a ZooKeeper server gives the catalog, and the parts of that which the
 * quotas may admit. Each says so to all nodes, in a znode that ends with its session.
 */
public record CatalogRoom(long bytes) {
  /** Without end if no server has said, as those of an external ensemble don't. */
  static CatalogRoom smallest(Znodes znodes) throws Unavailable {
    return new CatalogRoom(
        znodes.children(CatalogPaths.ROOM).stream()
            .mapToLong(notice -> Long.parseLong(notice.split(",")[0]))
            .min()
            .orElse(Long.MAX_VALUE));
  }

  /** The znode by which a node says this of its server. */
  public String notice(String node, long session) {
    return "%s/%s,%s,%x".formatted(CatalogPaths.ROOM, bytes, node, session);
  }

  /** Suites count five times and stay for good, so they must leave half the room to runs. */
  public long forSuites() {
    return bytes / 10;
  }

  /** The read token is enough for these. */
  public long forQueries() {
    return bytes / 4;
  }
}
