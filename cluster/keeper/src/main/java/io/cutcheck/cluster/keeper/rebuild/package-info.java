/** Backups, and the operator's way back from a catalog that has stopped or is lost. */
package io.cutcheck.cluster.keeper.rebuild;
