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
    long nonce) {
  public RunRecord {
    replicas = List.copyOf(replicas);
    batches = List.copyOf(batches);
  }

  public RunRecord withReplicas(List<String> nodes) {
    return new RunRecord(
        trace, nodes, batches, processes, events, memoryBytes, sealed, uploaded, clock, nonce);
  }

  RunRecord withClock(long time) {
    return new RunRecord(
        trace, replicas, batches, processes, events, memoryBytes, sealed, uploaded, time, nonce);
  }

  /** Acknowledged once more: retention starts anew, and the batch, unless null, is joined. */
  public RunRecord renewed(long now, String batch) {
    var all = Stream.concat(batches.stream(), Stream.ofNullable(batch)).distinct().toList();
    long latest = Math.max(clock, now);
    return new RunRecord(
        trace, replicas, all, processes, events, memoryBytes, sealed, uploaded, latest, nonce);
  }
}
