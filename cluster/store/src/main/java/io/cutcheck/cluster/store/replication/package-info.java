/** Writes a file to its replicas, and reads it from them. */
package io.cutcheck.cluster.store.replication;
