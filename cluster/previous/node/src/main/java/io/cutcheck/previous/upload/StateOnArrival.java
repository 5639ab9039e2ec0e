package io.cutcheck.previous.upload;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Optional;

/**
 * The cancellation and the deletion that an upload found when it arrived. It may undo those, and no
 * later ones: its client may have given up on it, succeeded elsewhere, and then changed its mind.
 *
 * @param resumableVersion the version of its check's record if that was cancelled or failed, or
 *     else null
 * @param lastDeleted the nonce of the last run of its name that was deleted, or null
 * @param arrival null from an older node, which goes by the other two alone
 */
public record StateOnArrival(Integer resumableVersion, Long lastDeleted, CallArrival arrival) {
  /** The caller has caught up with the catalog. The suite may be null. */
  public static StateOnArrival read(Catalog catalog, String run, String suite, CallArrival arrival)
      throws Unavailable {
    return new StateOnArrival(
        suite == null ? null : resumableVersion(catalog, new CheckId(run, suite)).orElse(null),
        lastDeleted(catalog, run).orElse(null),
        arrival);
  }

  /** Whether the check was cancelled or failed already, and has not changed since. */
  boolean hasSeen(CheckEntry cancelled) {
    return Integer.valueOf(cancelled.version()).equals(resumableVersion);
  }

  /** A client that is still there repeats its upload, which then comes after the deletion. */
  void requireNoDeletionSince(Catalog catalog, String run) throws Unavailable {
    if (lastDeleted(catalog, run).filter(now -> !now.equals(lastDeleted)).isPresent()) {
      throw new Unavailable(run + " was deleted during the upload");
    }
  }

  private static Optional<Integer> resumableVersion(Catalog catalog, CheckId check)
      throws Unavailable {
    return catalog
        .checks()
        .read(check)
        .filter(found -> found.record().isResumable())
        .map(CheckEntry::version);
  }

  private static Optional<Long> lastDeleted(Catalog catalog, String run) throws Unavailable {
    return catalog.tombstones().nonces(run).stream().findFirst();
  }
}
