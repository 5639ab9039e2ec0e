package io.cutcheck.cluster.archive;

/**
 * A confirmed position that a node has heard of. A history that lacks it has gone back.
 *
 * @param open the random number of the {@code Open} block that began that leader's term
 */
public record LogPosition(long cluster, long position, long open) {}
