/**
 * Checks stored runs, on nodes and workers alike. A job is the open questions of one check, and is
 * leased from the catalog's leader. If its machine dies or lags, it is leased again. Verdicts are
 * pure functions of their inputs, so a job may safely run twice.
 */
package io.cutcheck.cluster.jobs;
