package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.OtherNames;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What uploads would find now: their suite, and for each the name that it is to have. Their command
 * looks again.
 *
 * @param batch or null, and so with the suite
 * @param qualify whether a run becomes {@code RUN@BATCH} if other logs, outside the batch, have its
 *     name
 * @param origins by the runs' names, as far as they are known
 */
public record UploadTargets(
    List<String> runs,
    String batch,
    String suite,
    boolean qualify,
    Map<String, UploadOrigin> origins)
    implements Query<UploadTargets.Targets> {
  /** The places are in the order of the runs. */
  public record Targets(CheckTarget.Target suite, List<Place> places) {}

  /**
   * A name for an upload.
   *
   * @param run the one that has the name, or null
   * @param otherwise the free name that is to be used unless the upload is that run's very tar; or
   *     null
   * @param byTar the places of further tars that are stored already, by their hashes
   * @param hasNeighbours whether the batch has runs from the same place, one of which the upload
   *     may be
   */
  public record Place(
      String name, RunRow run, String otherwise, Map<String, Place> byTar, boolean hasNeighbours) {
    public Place {
      byTar = byTar == null ? Map.of() : byTar;
    }

    static Place of(Rows rows, String name) {
      return new Place(name, RunTable.RUNS.get(rows, name).orElse(null), null, null, false);
    }

    public boolean dependsOnTar() {
      return otherwise != null || !byTar.isEmpty();
    }

    public Place forTar(String hash) {
      return byTar.getOrDefault(
          hash,
          otherwise == null || run.facts().tar().hash().equals(hash)
              ? this
              : new Place(otherwise, null, null, null, false));
    }
  }

  @Override
  public Targets read(Rows rows) {
    Optional<BatchRow> row =
        batch != null && (qualify || !origins.isEmpty())
            ? BatchTable.BATCHES.get(rows, batch)
            : Optional.empty();
    return new Targets(
        new CheckTarget(null, batch, suite).read(rows),
        runs.stream().map(run -> place(rows, row, run)).toList());
  }

  /** A run that the batch has keeps the name that it has there. */
  private Place place(Rows rows, Optional<BatchRow> row, String name) {
    Place asked = Place.of(rows, name);
    if (batch == null
        || asked.run != null
            && asked.run.batches().contains(batch)
            && !KeptRuns.KEPT.has(rows, batch, name)) {
      return asked;
    }
    boolean hasNeighbours =
        row.filter(it -> MemberTable.hasAnyFrom(rows, it.id(), origins.get(name))).isPresent();
    if (!qualify) {
      return new Place(name, asked.run, null, null, hasNeighbours);
    }
    if (row.flatMap(it -> OtherNames.longer(rows, MemberTable.MEMBERS, it, name).findFirst())
            .orElse(null)
        instanceof String qualified) {
      return Place.of(rows, qualified);
    }
    var byTar = new HashMap<String, Place>();
    String free = asked.run == null ? null : freeName(rows, name, byTar);
    // A fixed seed gives the same logs every night, and each night's upload keeps them from
    // expiring.
    return free != null && !asked.run.hasRoomFor(batch)
        ? new Place(free, null, null, byTar, hasNeighbours)
        : new Place(name, asked.run, free, byTar, hasNeighbours);
  }

  /**
   * Notes the runs that have outlived earlier batches of this name. Null if they have all names.
   */
  private String freeName(Rows rows, String name, Map<String, Place> byTar) {
    for (String qualified : (Iterable<String>) NameRule.allQualified(name, batch)::iterator) {
      Place place = Place.of(rows, qualified);
      if (place.run == null) {
        return qualified;
      }
      byTar.putIfAbsent(place.run.facts().tar().hash(), place);
    }
    return null;
  }
}
