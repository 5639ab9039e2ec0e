/**
 * A node's place in the cluster: its ZooKeeper session, its own ZooKeeper server if it is one, and
 * who else is there. {@link io.cutcheck.previous.coordination.Coordination} is the entry point.
 */
package io.cutcheck.previous.coordination;
