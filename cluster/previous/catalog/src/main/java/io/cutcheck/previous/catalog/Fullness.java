package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;

/**
 * How much of its room a ZooKeeper server's catalog has taken. One that is short of room says so to
 * all nodes, in a znode that ends with its session. Then clients' calls that add to the catalog are
 * refused, the least needed first. What the nodes write of their own accord never is.
 */
public enum Fullness {
  ROOMY(0),
  /** No more ad-hoc queries, so that the read token can't take the night's room. */
  CROWDED(14),
  /** No more runs, tags, batches, checks, rejections, suites or notes on issues. */
  FULL(16),
  /** Even a call that changes nothing leaves a mark. So now only what exists can be deleted. */
  OVERFULL(17);

  private final int sixteenths;

  Fullness(int sixteenths) {
    this.sixteenths = sixteenths;
  }

  public static Fullness of(long bytes, long room) {
    Fullness reached = ROOMY;
    for (Fullness level : values()) {
      reached = 16 * bytes >= level.sixteenths * room ? level : reached;
    }
    return reached;
  }

  /** The znode by which a node says this of its server. */
  public String notice(String node, long session) {
    return "%s/%s,%s,%x".formatted(CatalogPaths.FULL, this, node, session);
  }

  /** Fails if any server is at least this full. */
  void refuseIfReached(Znodes znodes) throws Unavailable {
    for (String notice : znodes.children(CatalogPaths.FULL)) {
      String[] words = notice.split(",");
      if (valueOf(words[0]).compareTo(this) >= 0) {
        throw new Unavailable(
            ("the catalog has used up its share of the heap of %s, a ZooKeeper server. Delete runs"
                    + " or let them expire, or give that node more heap or less --memory")
                .formatted(words[1]));
      }
    }
  }
}
