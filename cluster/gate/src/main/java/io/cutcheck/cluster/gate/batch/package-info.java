/** Reads a batch from the catalog, page by page: its members, verdicts, totals and failures. */
package io.cutcheck.cluster.gate.batch;
