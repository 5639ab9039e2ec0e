package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Optional;

/**
 * A random mark that changes whenever an older version is seen to have had the catalog. Such a node
 * can acknowledge a run again and leave no trace in its record. A deletion's note has the mark, so
 * a catalog with another one may have done that after a restore.
 */
public final class OlderVersions {
  private final Znodes znodes;

  OlderVersions(Znodes znodes) {
    this.znodes = znodes;
  }

  /** Null if none was ever seen. */
  public Long mark() throws Unavailable {
    return parse(znodes.read(CatalogPaths.OLDER_VERSIONS));
  }

  /** Whether one may have had this catalog without the deletion knowing of that. */
  boolean mayFollow(Note deletion) throws Unavailable {
    return mark() instanceof Long mark && !mark.equals(deletion.olderVersions());
  }

  /** Takes over a lost catalog's mark. If the stores differ on that, no deletion has the result. */
  public void recall(long mark, long random) throws Unavailable {
    if (!znodes.commit(znodes.create(CatalogPaths.OLDER_VERSIONS, mark))
        && !Long.valueOf(mark).equals(mark())) {
      see(random);
    }
  }

  public void see(long random) throws Unavailable {
    // If that fails, another node has just changed it.
    znodes.commit(
        mark() == null
            ? znodes.create(CatalogPaths.OLDER_VERSIONS, random)
            : znodes.set(CatalogPaths.OLDER_VERSIONS, random, -1));
  }

  private static Long parse(Optional<Znode> found) {
    return found.map(znode -> znode.as(Long.class)).orElse(null);
  }
}
