/**
 * The ZooKeeper server that 3 or 5 nodes embed, and what ZooKeeper lacks: a keeper that starts does
 * not trust its disk. {@link io.cutcheck.cluster.keeper.Keeper} is the entry point.
 */
package io.cutcheck.cluster.keeper;
