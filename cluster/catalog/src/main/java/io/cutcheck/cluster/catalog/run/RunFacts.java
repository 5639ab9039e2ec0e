package io.cutcheck.cluster.catalog.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Blob;

/**
 * What reading a run's logs has shown.
 *
 * @param tar as it was uploaded
 * @param memoryBytes the size of the trace once it is read
 * @param readingBytes what reading it has counted against a node's limit. Zero if 3.0 has read it
 * @param exceededBytes in that case, the highest limit of a node on which its job was set aside
 * @param unvalidated null once the logs have been read. Until then only the tar is known, and the
 *     memory and the events are guesses
 */
public record RunFacts(
    Blob tar,
    int processes,
    int events,
    long memoryBytes,
    boolean sealed,
    long readingBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long exceededBytes,
    Unvalidated unvalidated) {
  private static final int USUAL_BYTES_AN_EVENT = 100;

  /** A trace that is a smaller share of a node's limit is taken to fail for another reason. */
  private static final int SUSPECT_SHARE = 64;

  public RunFacts(
      Blob tar, int processes, int events, long memoryBytes, boolean sealed, long readingBytes) {
    this(tar, processes, events, memoryBytes, sealed, readingBytes, 0, null);
  }

  /** Those of a run of which only the finished trace was measured. */
  public RunFacts(Blob tar, int processes, int events, long memoryBytes, boolean sealed) {
    this(tar, processes, events, memoryBytes, sealed, 0);
  }

  /** Those of logs that nobody has read, whose trace may take about so much memory. */
  public static RunFacts guess(Blob tar, long memoryBytes, Unvalidated unvalidated) {
    int events =
        Math.clamp(memoryBytes / USUAL_BYTES_AN_EVENT, 0, (int) unvalidated.limits().events());
    return new RunFacts(tar, 0, events, memoryBytes, false, 0, 0, unvalidated);
  }

  public boolean isValidated() {
    return unvalidated == null;
  }

  /** The least memory that a node must allow a run, to read and hold this one. No guess counts. */
  public long leastMemoryBytes() {
    if (!isValidated()) {
      return unvalidated.leastMemoryBytes();
    }
    return Math.max(memoryBytes, exceededBytes == 0 ? readingBytes : exceededBytes + 1);
  }

  /** What is known once its job has kept failing on a node with this limit. */
  public RunFacts havingFailedWithin(long limit) {
    boolean tells =
        isValidated()
            && readingBytes == 0
            && limit > exceededBytes
            && memoryBytes > limit / SUSPECT_SHARE;
    return tells ? new RunFacts(tar, processes, events, memoryBytes, sealed, 0, limit, null) : this;
  }
}
