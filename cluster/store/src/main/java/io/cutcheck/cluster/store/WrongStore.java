package io.cutcheck.cluster.store;

/** This node was told to keep files in another place than the rest of its cluster does. */
public final class WrongStore extends RuntimeException {
  WrongStore(String clusters, String nodes) {
    super(
        "this cluster keeps its files on "
            + clusters
            + ", but this node would use "
            + nodes
            + ". Give every node the same --store");
  }
}
