package io.cutcheck.previous.store;

import java.util.List;

/**
 * One node's part of the store, in figures.
 *
 * @param runs how many have files on this node's disk
 * @param bytes the size of those files
 * @param freeBytes room for new runs
 * @param underReplicated the runs, among those that concern this node, that may lack a copy
 * @param damaged how many bad copies were found since the start
 * @param setAside how many acknowledged runs have files here that the catalog has lost track of
 * @param displaced whether another cluster has taken over this one's bucket
 * @param unreachable whether the object store fails this node's requests
 */
public record StoreStatus(
    int runs,
    long bytes,
    long freeBytes,
    List<String> underReplicated,
    long damaged,
    int setAside,
    boolean displaced,
    boolean unreachable) {}
