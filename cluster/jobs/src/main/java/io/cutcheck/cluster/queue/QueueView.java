package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.jobs.JobProgress;

/**
 * What the leader knows of the queue.
 *
 * @param workers how many are calling, without the nodes
 * @param holder who has the job that was asked about, or null
 * @param progress how far that has come, or null
 * @param isEarly whether the leader is so new that the job's holder may have yet to call it
 */
public record QueueView(
    int workers, long workerCores, String holder, JobProgress progress, boolean isEarly) {}
