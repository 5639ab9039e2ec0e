package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.cluster.common.Blob;
import java.util.List;
import java.util.stream.Stream;

/**
 * An acknowledged run.
 *
 * @param trace the tar, as uploaded
 * @param replicas the nodes that are to keep all of the run's files
 * @param memoryBytes the size of the trace once it is read
 * @param uploaded the time of day, for people only
 * @param clock the {@link ClusterClock} at the last acknowledgement, for retention
 * @param nonce lets an uploader recognise its own record after a lost reply
 */
public record RunRecord(
    Blob trace,
    @JsonProperty("holders") List<String> replicas,
    List<String> batches,
    int processes,
    int events,
    long memoryBytes,
    boolean sealed,
    String uploaded,
    long clock,
    long nonce,
    RunAnnotations annotations) {
  public RunRecord {
    annotations = annotations == null ? RunAnnotations.NONE : annotations;
    replicas = List.copyOf(replicas);
    batches = List.copyOf(batches);
  }

  public RunRecord(
      Blob trace,
      List<String> replicas,
      List<String> batches,
      int processes,
      int events,
      long memoryBytes,
      boolean sealed,
      String uploaded,
      long clock,
      long nonce) {
    this(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        RunAnnotations.NONE);
  }

  public RunRecord with(RunAnnotations changed) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        changed);
  }

  public RunRecord without(String batch) {
    var rest = batches.stream().filter(name -> !name.equals(batch)).toList();
    return new RunRecord(
        trace,
        replicas,
        rest,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        annotations.leaving(batch));
  }

  /** Whether it is in the batch, or was until that was deleted. */
  boolean hasJoined(String batch) {
    return batches.contains(batch) || annotations.leftBatches().contains(batch);
  }

  public RunRecord withReplicas(List<String> nodes) {
    return new RunRecord(
        trace,
        nodes,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        annotations);
  }

  public RunRecord withNonce(long other) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        other,
        annotations);
  }

  RunRecord withClock(long time) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        time,
        nonce,
        annotations);
  }

  /** Acknowledged once more: retention starts anew, and the batch, unless null, is joined. */
  public RunRecord renewed(long now, String batch) {
    var all = Stream.concat(batches.stream(), Stream.ofNullable(batch)).distinct().toList();
    long latest = Math.max(clock, now);
    return new RunRecord(
        trace,
        replicas,
        all,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        latest,
        nonce,
        annotations);
  }
}
