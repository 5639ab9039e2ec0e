package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When a stored manifest, and with it a run's files, may go, on disks and in a bucket. The catalog
 * may have gone back in time, or be another, so neither its silence nor a reading of its clock is
 * evidence. A manifest goes only if its very run was deleted, if the catalog has all that it has,
 * or if this node has itself watched it wait for a rebuild for a whole retention time.
 */
public final class DisposalRule {
  private static final int MOST_WATCHED = 200_000;

  /** A new session may be with another catalog, whose clock says nothing about earlier readings. */
  private record Sighting(long session, long clock) {}

  private final Catalog catalog;
  private final Map<Blob, Sighting> firstSeen = new ConcurrentHashMap<>();

  public DisposalRule(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * What the catalog says of the run, once it has got back any acknowledgement that only these
   * manifests know of. That only keeps a run for longer, so it need not wait for a rebuild.
   */
  public Optional<RunManifest> current(String run, Collection<RunManifest> stored)
      throws Unavailable {
    Optional<RunManifest> current = catalog.archive().manifest(run);
    for (RunManifest manifest : stored) {
      if (current.filter(manifest::mayBeRenewedSince).isPresent()
          && !catalog.tombstones().contains(manifest)) {
        catalog.archive().restoreRenewal(manifest);
        current = catalog.archive().manifest(run);
      }
    }
    return current;
  }

  /**
   * Whether it was deleted, or has nothing to add.
   *
   * @param current what {@link #current} has made of it
   */
  public boolean isObsolete(RunManifest stored, Optional<RunManifest> current) throws Unavailable {
    return current.filter(stored::isCoveredBy).isPresent() || catalog.tombstones().contains(stored);
  }

  /** Whether one that is not obsolete has waited for long enough. A pinned one never has. */
  public boolean hasWaitedOut(RunManifest stored, RetentionPolicy retention) throws Unavailable {
    if (stored.record().annotations().pinned()) {
      return false;
    }
    var now = new Sighting(catalog.session(), catalog.clock().now());
    if (firstSeen.size() >= MOST_WATCHED) {
      firstSeen.clear();
    }
    Blob key = Sha256.of(CatalogJson.toBytes(stored));
    Sighting first =
        firstSeen.merge(key, now, (old, _) -> old.session() == now.session() ? old : now);
    boolean over =
        catalog.session() == first.session() && retention.isOver(first.clock(), now.clock());
    if (over) {
      firstSeen.remove(key);
    }
    return over;
  }

  /** What these stored manifests of the run know. The caller has caught up since it read them. */
  public StoredKnowledge knowledge(String run, Collection<RunManifest> stored) throws Unavailable {
    var knowledge = StoredKnowledge.NONE;
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest current) {
      for (RunManifest manifest : stored) {
        if (manifest.record().trace().equals(current.record().trace())
            && !catalog.tombstones().contains(manifest)) {
          boolean isSameRun = manifest.record().nonce() == current.record().nonce();
          knowledge =
              knowledge.and(
                  new StoredKnowledge(
                      !manifest.isSupersededBy(current),
                      manifest.record().annotations().pinChanges(),
                      false,
                      isSameRun && manifest.hasPinThatIsLostIn(current.record()),
                      isSameRun && manifest.hasBatchThatIsLostIn(current.record()),
                      isSameRun ? manifest.callsThatAreLostIn(current.record()) : List.of()));
        }
        if (manifest.deletedBefore().contains(current.record().nonce())) {
          knowledge = knowledge.and(new StoredKnowledge(false, 0, true));
        }
      }
    }
    return knowledge;
  }
}
