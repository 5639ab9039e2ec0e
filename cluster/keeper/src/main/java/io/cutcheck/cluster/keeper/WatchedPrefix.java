package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.Key;

/** A node's interest in the rows under a prefix, of which it knows the changes up to a position. */
record WatchedPrefix(Key prefix, long since) {}
