/** A cluster of real node processes on one machine. The entry point is {@code LocalCluster}. */
package io.cutcheck.cluster.local;
