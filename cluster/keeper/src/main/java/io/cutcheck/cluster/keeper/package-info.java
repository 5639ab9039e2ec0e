/**
 * The catalog's log. One leader changes the catalog, in numbered blocks. ZooKeeper alone chooses
 * each block, the archive keeps it, and nobody sees it before that copy is synced. Keepers hold the
 * rows in RocksDB, as a cache. Recovery is replay, and nothing is ever merged: if the catalog is
 * seen to have gone back, the cluster stops until it is rebuilt.
 *
 * <p>{@link io.cutcheck.cluster.keeper.CatalogService} is the entry point. {@code CatalogClient} is
 * a node's side and {@code KeeperEndpoints} a keeper's. {@code Leader} starts through {@code
 * ClusterBootstrap} or {@code LeaderStart}, and then runs the {@code CommandLoop}.
 */
package io.cutcheck.cluster.keeper;
