package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Blob;

/**
 * The very logs and questions of a check. Its id does not tell them, since a cluster that is
 * restored or founded anew gives ids and versions' names out again.
 *
 * @param tar the run's, as it was uploaded
 * @param questions the hash of the suite's text, or of the ad-hoc query's
 */
public record JobInputs(Blob tar, String questions) {
  public static JobInputs of(Rows rows, RunRow run, CheckRow check) {
    return new JobInputs(
        run.facts().tar(),
        check.id().isAdHoc()
            ? SuiteRow.hashOf(check.question())
            : SuiteTable.textHash(rows, check.id().name()));
  }
}
