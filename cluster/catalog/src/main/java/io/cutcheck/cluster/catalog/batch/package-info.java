/**
 * Batches. One is judged by what it was sent and asked itself, so it has its own rows for each run,
 * which outlive the run's expiry.
 */
package io.cutcheck.cluster.catalog.batch;
