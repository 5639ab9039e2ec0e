package io.cutcheck.cluster.store;

import java.io.IOException;

/** The stored files belong to another catalog than the one that this node has joined. */
public final class ForeignCatalog extends IOException {
  /** {@code what} says which files, as in "FOLDER holds 12 runs". */
  public ForeignCatalog(String what) {
    super(
        what
            + " of another catalog than the one in ZooKeeper. Nothing is removed. If the ZooKeeper"
            + " servers' folders were lost, start all nodes and run \"cutcheck cluster rebuild"
            + " --server URL\". If this node has joined the wrong cluster, correct its --keepers or"
            + " --zookeeper");
  }
}
