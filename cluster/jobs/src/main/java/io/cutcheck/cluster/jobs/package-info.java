/**
 * Checks stored runs, with no master. A job is the open questions of one check, and is recorded in
 * the queue of one node, which runs it. If that node dies, the catalog's leader deals its jobs out.
 * Verdicts are pure functions of their inputs, so a job may safely run twice.
 */
package io.cutcheck.cluster.jobs;
