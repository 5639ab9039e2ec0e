package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.batch.StrayMembers;
import io.cutcheck.cluster.catalog.check.OwnedJobs;
import io.cutcheck.cluster.catalog.run.UnplacedLogs;
import java.util.List;
import java.util.stream.Stream;

/**
 * What turns the rows of 3.0 and 3.1 into those of 4.0, in order. Rows that {@link TreeImport} has
 * made of an earlier version's pass through it too.
 */
final class Conversions {
  static final List<RowConversion> ALL =
      Stream.concat(
              OwnedJobs.CONVERSIONS.stream(),
              Stream.of(StrayMembers.CONVERSION, UnplacedLogs.CONVERSION))
          .toList();

  private Conversions() {}
}
