/**
 * The ZooKeeper server that 3 or 5 nodes embed, with a guard against old disks. ZooKeeper still
 * elects, replicates and commits. This package only keeps a starting server from voting until it is
 * sure of a leader that has lost nothing.
 *
 * <p>{@link io.cutcheck.cluster.zookeeper.EmbeddedServer} is the entry point, and {@code
 * RecoveryCheck} has the argument. {@code EnsembleSurvey} tells histories apart. The module's
 * INTERNALS.md lists what it relies on inside ZooKeeper.
 */
package io.cutcheck.cluster.zookeeper;
