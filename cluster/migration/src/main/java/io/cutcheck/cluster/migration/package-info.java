/**
 * Opens what the versions before 3.0 stored. All knowledge of their formats is here, and none of it
 * merges: a catalog that knows less than the stored files is refused. The entry point is {@link
 * io.cutcheck.cluster.migration.Migration}.
 */
package io.cutcheck.cluster.migration;
