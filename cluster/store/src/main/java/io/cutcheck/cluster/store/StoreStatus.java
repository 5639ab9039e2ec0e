package io.cutcheck.cluster.store;

import java.util.List;

/**
 * One node's part of the store, in figures.
 *
 * @param runs how many have files on this node's disk. A pack counts as one
 * @param bytes the size of those files
 * @param freeBytes room for new runs
 * @param underReplicated the runs, among those that concern this node, that may lack a copy
 * @param counting whether there may be more of those, since nodes have just come or gone
 * @param damaged how many bad copies were found since the start
 * @param setAside how many runs have files that the catalog neither names nor has deleted
 * @param unreachable whether the object store fails this node's requests
 */
public record StoreStatus(
    int runs,
    long files,
    long bytes,
    long freeBytes,
    List<String> underReplicated,
    boolean counting,
    long damaged,
    int setAside,
    boolean unreachable) {}
