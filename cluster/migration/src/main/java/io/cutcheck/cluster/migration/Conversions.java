package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.batch.StrayMembers;
import io.cutcheck.cluster.catalog.run.UnplacedLogs;
import java.util.List;

/**
 * What turns the rows of 3.0 and 3.1 into those of 4.0, in order. Rows that {@link TreeImport} has
 * made of an earlier version's pass through it too.
 */
final class Conversions {
  static final List<RowConversion> ALL = List.of(StrayMembers.CONVERSION, UnplacedLogs.CONVERSION);

  private Conversions() {}
}
