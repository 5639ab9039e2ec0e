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
 */
public record ResultRow(String run, Results results, boolean setAside, List<String> fingerprints) {
  public static ResultRow of(CheckRow check) {
    return new ResultRow(
        check.id().run(),
        check.results(),
        check.hasJob() && check.claim().isSetAside(),
        check.findings().failures().stream().map(Failure::fingerprint).toList());
  }
}
