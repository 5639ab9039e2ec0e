/**
 * Reads verdicts for clients: reports, batch summaries and digests, and proofs and diagrams on
 * demand.
 */
package io.cutcheck.previous.reports;
