/**
 * The one queue. Jobs are rows of the catalog, and its leader leases them from memory ({@code
 * QueueDesk}, {@code LeaseQueue}) to the nodes and workers that call for them ({@code LeaseLoop}),
 * by way of any node ({@code QueueRelay}). See journal/one-queue.md.
 */
package io.cutcheck.cluster.queue;
