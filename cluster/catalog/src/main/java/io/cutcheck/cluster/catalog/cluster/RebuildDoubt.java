package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import java.util.List;

/** What an operator has yet to accept after a forced rebuild. Until then nothing expires. */
public final class RebuildDoubt {
  /**
   * @param beforeId batches with lesser ids are in doubt. Only 3.0 left later ones out
   * @param accepted but for those whose names begin with one of these
   * @param raisedAt the rebuild's position. Zero if 3.0 wrote the row
   */
  public record Extent(long beforeId, List<String> accepted, long raisedAt) {
    public long position() {
      return raisedAt > 0 ? raisedAt : ClusterState.positionOf(beforeId);
    }

    public boolean accepts(String name) {
      return accepted.stream().anyMatch(name::startsWith);
    }
  }

  public static final Table<Extent> EXTENT = new Table<>("doubt", Extent.class);

  private RebuildDoubt() {}

  /** The position of the forced rebuild that has yet to be accepted as a whole, or zero. */
  public record OpenSince() implements Query<Long> {
    @Override
    public Long read(Rows rows) {
      return EXTENT.get(rows).filter(doubt -> !doubt.accepts("")).map(Extent::raisedAt).orElse(0L);
    }
  }

  /** Whether the operator has yet to accept the catalog as a whole. */
  public static boolean isOpen(Rows rows) {
    return new OpenSince().read(rows) > 0;
  }

  /** The position of the last forced rebuild, accepted or not, or zero. */
  public static long raisedAt(Rows rows) {
    return EXTENT.get(rows).map(Extent::raisedAt).orElse(0L);
  }

  /** For a watch. */
  public static Key key() {
    return EXTENT.key();
  }
}
