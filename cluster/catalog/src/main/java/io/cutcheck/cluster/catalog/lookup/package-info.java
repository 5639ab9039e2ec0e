/** The queries behind the calls that read runs, checks and suites. Each answers one call whole. */
package io.cutcheck.cluster.catalog.lookup;
