package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import java.util.List;

/**
 * What one version of a suite has found in one member of a batch that asked for it.
 *
 * @param setAside whether its job keeps failing
 * @param fingerprints those of its failure rows
 * @param passedInBackup whether it is failed only since a restore has dropped a clean pass
 */
public record ResultRow(
    String run,
    Results results,
    boolean setAside,
    List<String> fingerprints,
    boolean passedInBackup) {
  public ResultRow(String run, Results results, boolean setAside, List<String> fingerprints) {
    this(run, results, setAside, fingerprints, false);
  }

  /** Whether it is not final, or would fail a gate, if only a strict one. */
  public boolean needsAttention() {
    return !fingerprints.isEmpty() || !results.allFinal() || !results.partlyConfirmed().isEmpty();
  }

  public static ResultRow of(CheckRow check) {
    return new ResultRow(
        check.id().run(),
        check.results(),
        check.hasJob() && check.claim().isSetAside(),
        check.findings().failures().stream().map(Failure::fingerprint).toList());
  }
}
