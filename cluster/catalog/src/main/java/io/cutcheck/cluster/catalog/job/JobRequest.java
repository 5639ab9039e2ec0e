package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.check.CheckId;

/** A command or a query that a worker may send, for a job that it was granted. */
public interface JobRequest {
  /** Whether it reads and changes nothing but what belongs to this job. */
  boolean isAbout(CheckId granted);
}
