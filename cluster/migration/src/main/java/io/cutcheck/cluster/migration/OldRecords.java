package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.Blob;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The parts of the old versions' records that the upgrade reads, under their JSON names. */
interface OldRecords {
  /**
   * A run.
   *
   * @param clock the cluster's running time at its last acknowledgement
   * @param nonce tells it from other runs of its name
   * @param annotations null if version 1.0 wrote it last
   * @param acks null unless version 2.1 did
   */
  record Run(
      Blob trace,
      List<String> holders,
      List<String> batches,
      int processes,
      int events,
      long memoryBytes,
      boolean sealed,
      String uploaded,
      long clock,
      long nonce,
      Annotations annotations,
      Acks acks) {
    Annotations said() {
      return annotations == null ? new Annotations(Map.of(), false, 0, List.of()) : annotations;
    }

    /** A random number for each call that has acknowledged it, the latest first. */
    List<Long> calls() {
      Stream<Long> tokens = acks == null ? Stream.empty() : acks.tokens().stream();
      return Stream.concat(tokens, Stream.of(nonce)).toList();
    }

    Run with(Annotations said, long time) {
      return new Run(
          trace,
          holders,
          batches,
          processes,
          events,
          memoryBytes,
          sealed,
          uploaded,
          time,
          nonce,
          said,
          acks);
    }
  }

  /** What users have said of a run, and the deleted batches that it was in. */
  record Annotations(
      Map<String, String> tags, boolean pinned, int pinChanges, List<String> leftBatches) {}

  /** Only tokens of one origin can be compared. */
  record Acks(Long origin, List<Long> tokens) {}

  /** Kept beside a run's record, since version 1.0 drops what it does not know. */
  record AnnotationCopy(long nonce, Annotations annotations, long clock) {}

  /**
   * A check against a suite, or an ad-hoc question.
   *
   * @param claim null unless it has a job
   * @param turns how often it was cancelled or resumed, or null
   */
  record Check(
      String question,
      Claim claim,
      Blob file,
      String statuses,
      boolean warned,
      List<Integer> partlyConfirmed,
      Map<Integer, Long> peaks,
      Integer turns,
      String engine) {
    long finalVerdicts() {
      return statuses.chars().filter(letter -> "rRcCfF".indexOf(letter) < 0).count();
    }

    boolean isFinal() {
      return claim == null && finalVerdicts() == statuses.length();
    }
  }

  /** The node that is to do a job, and the kind of call that asked for it. */
  record Claim(String owner, JobOrigin lane) {}

  /** A refused upload or, if its problem has {@code warnings}, those of a repeated one. */
  record Rejection(String run, JsonNode problem, long clock, List<Long> ids) {}

  /** What a deletion has named. Those under {@code indirect} came by a batch or by expiry. */
  record Tombstone(List<Long> nonces, List<Indirect> indirect) {}

  /** The run's record as such a deletion saw it. */
  record Indirect(Run seen) {}

  /** An issue, its mute or its merge. {@code changed} is zero unless a person has written it. */
  record Issue(long changed, JsonNode issue) {}

  /** The nodes that may hold runs. {@code loss} says that the catalog replaces a lost one. */
  record Roster(Map<String, Holder> nodes, JsonNode loss, Map<String, Copies> copies) {}

  /** A node of the roster. */
  record Holder(String machine, String standing) {}

  /** With how few copies a node's runs may be stored. */
  record Copies(int fewest) {}

  /** A run's records, stored beside its files. {@code catalog} may be null. */
  record Manifest(String run, Run record, Map<String, Check> checks, String catalog) {}

  /** A call that is in no manifest. */
  record Note(String kind, String name, List<Long> ids, String check, JsonNode rejection) {}

  /** A stored copy of the records that belong to no run. */
  record Shared(
      Map<String, String> suites,
      Map<String, List<Rejection>> rejected,
      Map<String, Issue> issues) {}
}
