/** The commands on the runs and batches that a cluster has. */
package io.cutcheck.cli.stored;
