package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.RowConversion;
import java.util.List;
import java.util.stream.Stream;

/**
 * What turns the rows of 3.0 and 3.1 into those of 4.0, in order. Rows that {@link TreeImport} has
 * made of an earlier version's pass through it too.
 */
final class RowConversions {
  /** A job's line goes by its requesters, and whatever changes a check needs the one queue. */
  static final List<RowConversion> ALL =
      Stream.of(
              List.of(MissingRequesters.CONVERSION, MissingPrefixes.CONVERSION),
              OwnedJobs.CONVERSIONS,
              List.of(StrayMembers.CONVERSION, UnlistedLosses.CONVERSION),
              List.of(UnknownKeepers.CONVERSION, UnnamedHooks.CONVERSION))
          .flatMap(List::stream)
          .toList();

  private RowConversions() {}
}
