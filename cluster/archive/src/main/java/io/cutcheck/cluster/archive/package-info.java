/**
 * The archive: a plain, durable copy of the catalog's blocks and snapshots, on three nodes' disks
 * or in a bucket. ZooKeeper chooses each block, and the archive only keeps it. Nothing here votes,
 * merges, or looks inside a payload. {@link io.cutcheck.cluster.archive.LogArchive} is the entry
 * point.
 */
package io.cutcheck.cluster.archive;
