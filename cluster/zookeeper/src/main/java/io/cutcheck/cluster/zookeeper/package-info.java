/**
 * The ZooKeeper server that 3 or 5 nodes embed, and the one thing that ZooKeeper lacks: a keeper
 * that starts does not trust its disk. ZooKeeper still elects, replicates and commits. This package
 * only holds a starting keeper back, until it is sure of a leader that has lost nothing.
 *
 * <p>{@link io.cutcheck.cluster.zookeeper.EmbeddedServer} is the entry point, and {@code
 * RecoveryCheck} has the argument.
 */
package io.cutcheck.cluster.zookeeper;
