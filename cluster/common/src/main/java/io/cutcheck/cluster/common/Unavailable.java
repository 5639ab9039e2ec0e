package io.cutcheck.cluster.common;

import java.io.IOException;
import java.util.List;

/** The cluster can't do this now: no quorum, too few replicas, no room. It may work later. */
public final class Unavailable extends IOException {
  /** What a node says while an upgrade is being carried out, for tools that wait for it. */
  public static final String UPGRADING = "the older version's catalog is being upgraded";

  /** What it says while it waits for {@code cluster init}. */
  public static final String NOT_FOUNDED = "no node that is up knows of a cluster";

  /** What it says while there is a catalog, but too little of its archive is up. */
  public static final String CANNOT_START = "the catalog can't start";

  private static final int MOST_NAMED = 10;

  public Unavailable(String message) {
    super(message);
  }

  public Unavailable(String message, Throwable cause) {
    super(message, cause);
  }

  /** What a node says for as long as these members of an older version keep it from serving. */
  public static String besideOlderNodes(List<String> nodes) {
    return "this version does not run beside older ones, such as on %s. Nothing was changed. Restart them all with this version, without waiting for any to be ready"
        .formatted(String.join(", ", nodes.subList(0, Math.min(nodes.size(), MOST_NAMED))));
  }
}
