package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.common.Blob;

/**
 * What reading a run's logs has shown.
 *
 * @param tar as it was uploaded
 * @param memoryBytes the size of the trace once it is read
 * @param readingBytes what reading it has counted against a node's limit. Zero if 3.0 has read it
 */
public record RunFacts(
    Blob tar, int processes, int events, long memoryBytes, boolean sealed, long readingBytes) {
  /** Those of a run of which only the finished trace was measured. */
  public RunFacts(Blob tar, int processes, int events, long memoryBytes, boolean sealed) {
    this(tar, processes, events, memoryBytes, sealed, 0);
  }

  /** The least memory that a node must allow a run, to read and hold this one. */
  public long leastMemoryBytes() {
    return Math.max(memoryBytes, readingBytes);
  }
}
