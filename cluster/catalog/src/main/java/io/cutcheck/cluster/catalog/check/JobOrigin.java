package io.cutcheck.cluster.catalog.check;

/** Why a job exists, which decides its place in the queue. The most urgent comes first. */
public enum JobOrigin {
  AD_HOC,
  /** A first check whose client waits until it has validated the run. */
  AWAITED,
  UPLOAD,
  BACKGROUND
}
