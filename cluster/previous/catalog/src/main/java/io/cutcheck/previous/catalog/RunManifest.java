package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A copy of what the catalog says about one run. It is stored beside the run's files, so that they
 * describe themselves and the catalog can be rebuilt from them.
 *
 * @param checks by name, without checkpoints, and without saying which node has an open job
 * @param suites the texts of the suites that those checks ask, by name
 * @param deletedBefore the nonces of earlier runs of this name, so that a stale copy of one of
 *     those can't take this one's place in a rebuild
 * @param entries how many checks and checkpoints the catalog had for the run
 * @param catalog the id of the catalog whose clock the record has read; null in older manifests
 * @param batchStarts when each of the run's batches began, which is the order of the nights; older
 *     manifests have none
 * @param expiredBefore those of the earlier runs that have expired, of which no note tells
 * @param bindings those by which its batches have chosen its suites, as they are exported
 * @param askedBefore for a shared run, the suites that it had when it joined each batch, and those
 *     that the batch {@linkplain Joining owns}, as far as the {@link CheckTiming} knows; null for
 *     other runs, and in older manifests
 * @param created the number of the transaction that gave that catalog the run; null in older ones
 * @param batchesFollow for a batch whose date belies its {@linkplain BatchOrder place}, the starts
 *     of those that it comes after all the same
 */
public record RunManifest(
    String run,
    RunRecord record,
    SortedMap<String, CheckRecord> checks,
    SortedMap<String, String> suites,
    List<Long> deletedBefore,
    int entries,
    String catalog,
    SortedMap<String, String> batchStarts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<IndirectDeletion> expiredBefore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, String> bindings,
    SortedMap<String, List<String>> askedBefore,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long created,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, List<String>> batchesFollow) {
  public RunManifest {
    NameRule.require(run);
    bindings = bindings == null ? new TreeMap<>() : bindings;
    batchStarts = batchStarts == null ? new TreeMap<>() : batchStarts;
    batchesFollow = batchesFollow == null ? new TreeMap<>() : batchesFollow;
    expiredBefore = expiredBefore == null ? List.of() : List.copyOf(expiredBefore);
  }

  /** The manifest of a run that has no checks. */
  public static RunManifest of(String run, RunRecord record) {
    return new RunManifest(
        run,
        record,
        new TreeMap<>(),
        new TreeMap<>(),
        List.of(),
        0,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public RunManifest withReplicas(List<String> nodes) {
    return new RunManifest(
        run,
        record.withReplicas(nodes),
        checks,
        suites,
        deletedBefore,
        entries,
        catalog,
        batchStarts,
        expiredBefore,
        bindings,
        askedBefore,
        created,
        batchesFollow);
  }

  /**
   * What a backup may say of the run: that it has this record, and that these suites are still to
   * be checked. A check that was cancelled stays so. There are no ad-hoc queries, whose names vouch
   * for their texts, and no deletions.
   */
  RunManifest hearsay(RunRecord believed, Set<String> believedSuites) {
    var open = new TreeMap<>(checks);
    var texts = new TreeMap<>(suites);
    open.keySet().retainAll(believedSuites);
    texts.keySet().retainAll(open.keySet());
    open.replaceAll((_, check) -> check.withoutVerdicts());
    return new RunManifest(
        run, believed, open, texts, List.of(), entries, null, null, null, null, null, null, null);
  }

  /** The trace, and then the reports. */
  public List<Blob> files() {
    Stream<Blob> reports = checks.values().stream().map(CheckRecord::file).filter(Objects::nonNull);
    return Stream.concat(Stream.of(record.trace()), reports).distinct().toList();
  }

  /**
   * Whether the other has all that this one has. A run only gains batches, checks and verdicts, so
   * if the catalog does not cover a manifest, the run was deleted or the catalog has lost
   * something.
   */
  public boolean isCoveredBy(RunManifest other) {
    return record.trace().equals(other.record.trace())
        && !deletedBefore.contains(other.record.nonce())
        && record.annotations().isCoveredBy(other.record.annotations())
        && record.batches().stream().allMatch(other.record::hasJoined)
        && !new RecordMerger(other.record, record).lacksCalls()
        && checks.keySet().stream().allMatch(name -> hasAsMuch(other, name));
  }

  /**
   * Whether it may know of a later acknowledgement of the same logs than the other does. Readings
   * of two catalogs' clocks can't be compared, so then it may.
   */
  public boolean mayBeRenewedSince(RunManifest other) {
    return record.trace().equals(other.record.trace())
        && (record.clock() > other.record.clock()
            || catalog != null && other.catalog != null && !catalog.equals(other.catalog)
            || new RecordMerger(other.record, record).lacksOnlyAcknowledgement());
  }

  /**
   * Whether it has pinned the same logs, and the record does not know of that. A deleted run's
   * record has no claim to the pin of its successor.
   */
  public boolean hasPinThatIsLostIn(RunRecord other) {
    return !deletedBefore.contains(other.nonce()) && new RecordMerger(other, record).lacksPin();
  }

  /** Whether a rebuild would put the run into a batch that the record is not in. */
  public boolean hasBatchThatIsLostIn(RunRecord other) {
    return new RecordMerger(other, record).lacksBatch();
  }

  /** What a deletion of the record must name besides, or it would spare this copy. */
  public List<Long> callsThatAreLostIn(RunRecord other) {
    return other.calls().contains(record.lastCall()) ? List.of() : record.calls();
  }

  /** Whether nothing is forgotten if the other takes its place. */
  public boolean isSupersededBy(RunManifest other) {
    return isCoveredBy(other) && !mayBeRenewedSince(other);
  }

  /** Whether it is up to date, as far as the run's entry alone can tell. */
  public boolean isCurrent(RunEntry entry, String catalogId) {
    return (catalog == null || catalog.equals(catalogId))
        && record.equals(entry.record())
        && (askedBefore != null || !CheckTiming.isShared(record))
        && entries == entry.checks()
        && checks.values().stream()
            .allMatch(
                check -> check.finished() && check.finalVerdicts() == check.statuses().length());
  }

  private boolean hasAsMuch(RunManifest other, String check) {
    return other.checks.containsKey(check)
        && other.checks.get(check).finalVerdicts() >= checks.get(check).finalVerdicts()
        && !checks.get(check).hasTurnedSince(other.checks.get(check))
        && Objects.equals(suites.get(check), other.suites.get(check));
  }
}
