/** Calls on whole batches, and all other work that the leader does in steps. */
package io.cutcheck.cluster.catalog.order;
