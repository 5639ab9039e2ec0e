/**
 * The number of copies and the retention time, as the cluster agrees on them from its nodes' flags.
 */
package io.cutcheck.cluster.store.policy;
