/** Checks of a run against a suite or an ad-hoc query, and the jobs that finish them. */
package io.cutcheck.cluster.catalog.check;
