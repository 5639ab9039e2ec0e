/**
 * Removes what the catalog has deleted, and finds what it does not name, on a disk or in a bucket.
 */
package io.cutcheck.cluster.store.cleanup;
