package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.NameRule;
import java.util.List;
import java.util.Optional;

/**
 * What uploads would find now: their suite, and for each the name that it is to have. Their command
 * looks again.
 *
 * @param batch or null, and so with the suite
 * @param qualify whether a run becomes {@code RUN@BATCH} if other logs, outside the batch, have its
 *     name
 */
public record UploadTargets(List<String> runs, String batch, String suite, boolean qualify)
    implements Query<UploadTargets.Targets> {
  /** The places are in the order of the runs. */
  public record Targets(CheckTarget.Target suite, List<Place> places) {}

  /**
   * A name for an upload.
   *
   * @param run the one that has the name, or null
   * @param otherwise the free name that is to be used unless the upload is that run's very tar; or
   *     null
   */
  public record Place(String name, RunRow run, String otherwise) {
    public Place forTar(String hash) {
      return otherwise == null || run.facts().tar().hash().equals(hash)
          ? this
          : new Place(otherwise, null, null);
    }
  }

  @Override
  public Targets read(Rows rows) {
    Optional<Long> id =
        qualify && batch != null
            ? BatchTable.BATCHES.get(rows, batch).map(BatchRow::id)
            : Optional.empty();
    return new Targets(
        new CheckTarget(null, batch, suite).read(rows),
        runs.stream().map(run -> place(rows, id, run)).toList());
  }

  private Place place(Rows rows, Optional<Long> batchId, String name) {
    RunRow run = RunTable.RUNS.get(rows, name).orElse(null);
    if (!qualify || batch == null) {
      return new Place(name, run, null);
    }
    String qualified = NameRule.qualified(name, batch);
    RunRow twin = RunTable.RUNS.get(rows, qualified).orElse(null);
    boolean isMember =
        run != null && run.batches().contains(batch) && !KeptRuns.KEPT.has(rows, batch, name);
    if (twin != null
        || !isMember
            && batchId.filter(id -> MemberTable.MEMBERS.has(rows, id, qualified)).isPresent()) {
      return new Place(qualified, twin, null);
    }
    return new Place(name, run, run == null || isMember ? null : qualified);
  }
}
