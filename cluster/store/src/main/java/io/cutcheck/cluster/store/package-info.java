/**
 * The runs' files: logs, reports and checkpoints, on the nodes' disks or in a bucket. Each is
 * immutable, and has a name that is never used again. {@link io.cutcheck.cluster.store.RunStore} is
 * what the rest of a node sees.
 *
 * <p>Bytes move between nodes in one way only: a node is asked to hold a file, fetches it if it
 * lacks it, and confirms once it is synced. Uploads, reports and repair all use that request.
 *
 * <p>A copy is removed by one rule, in {@code GarbageCollector}: it has a removal row, the catalog
 * does not name it, and its stamp is below the fence. Any other unnamed copy is only set aside.
 */
package io.cutcheck.cluster.store;
