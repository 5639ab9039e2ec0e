/**
 * From an upload to its verdicts, with no master. The node that validates a run has the trace in
 * memory, so it claims the job and checks it; if it dies, another holder of the run takes over.
 * Results are pure functions of their inputs, so a job may safely run twice.
 */
package io.cutcheck.cluster.jobs;
