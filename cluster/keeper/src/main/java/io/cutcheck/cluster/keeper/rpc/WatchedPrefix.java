package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.catalog.Key;

/** A node's interest in the rows under a prefix, of which it knows the changes up to a position. */
public record WatchedPrefix(Key prefix, long since) {}
