/** What follows when a file is lost, found again or rewritten, or the rows come from a backup. */
package io.cutcheck.cluster.catalog.repair;
