package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.AbsenceTable.Absence;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * The disks that may return with what was deleted while they were away. For them the notes of
 * deletions stay beyond the retention time.
 *
 * @param allUntil all stay that were made until this reading of the cluster's clock
 * @param backSince since when those have been away that have returned, and need tombstones to drop
 *     their copies; null if none has
 */
record AbsentDisks(boolean any, long allUntil, Long backSince) {
  static final AbsentDisks NONE = new AbsentDisks(false, Long.MIN_VALUE, null);

  /** Of the later ones so many stay. A disk has such a run only if that was pinned or renewed. */
  static final int MOST_LATER = 10_000;

  /** Several sweeps. */
  private static final Duration TO_CATCH_UP = Duration.ofHours(1);

  static AbsentDisks review(Catalog catalog, Peers peers, RetentionPolicy retention)
      throws Unavailable {
    long now = catalog.clock().now();
    List<String> members = peers.all().stream().map(Member::id).toList();
    Collection<Absence> absences =
        catalog
            .absences()
            .review(
                members,
                back -> retention.isOver(back, now) || now - back > TO_CATCH_UP.toMillis());
    long latest = absences.stream().mapToLong(Absence::since).max().orElse(0);
    return absences.isEmpty()
        ? NONE
        : new AbsentDisks(
            true,
            retention.allGoneBy(latest),
            absences.stream()
                .filter(absence -> absence.back() != null)
                .map(Absence::behindSince)
                .min(Long::compare)
                .orElse(null));
  }
}
