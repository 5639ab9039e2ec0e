/** The newest block, as ZooKeeper chooses it, and the checks that it has not gone back. */
package io.cutcheck.cluster.keeper.head;
