package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.store.RetentionPolicy;
import io.cutcheck.cluster.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the objects that no record needs.
 *
 * <p>It lists a run's objects, raises the fence, reads the records, and deletes only from that
 * listing. Whoever wrote a listed object had read the fence before, so its commit is either in
 * those records or fails. Whoever writes later uses a new key.
 *
 * <p>As on disks, the catalog's silence is no deletion. A manifest that the catalog does not cover
 * keeps its files, until there is a tombstone for it or it is long past retention.
 */
record BucketCollector(
    Catalog catalog, BucketLayout layout, BucketOwnership ownership, RetentionPolicy retention) {
  /** Returns whether it left files of an acknowledged run that the catalog lacks. */
  boolean collect(String name) throws IOException {
    List<RunObject> listed = layout.objectsOf(name);
    catalog.runs().raiseFence(name);
    RunEntry run = catalog.runs().read(name);
    var needed = new HashSet<>(run.exists() ? catalog.runs().files(run) : List.<Blob>of());
    Optional<RunManifest> current = catalog.archive().manifest(name);
    long now = catalog.clock().now();

    boolean setAside = false;
    var obsolete = new ArrayList<String>();
    for (var entry : layout.manifestsOf(name).entrySet()) {
      RunManifest manifest = entry.getValue();
      if (current.filter(manifest::isCoveredBy).isPresent()
          || catalog.tombstones().contains(manifest)
          || retention.isLongOverdue(manifest.record(), now)) {
        obsolete.add(entry.getKey());
      } else {
        needed.addAll(manifest.files());
        setAside = true;
      }
    }
    ownership.require();
    if (current.isPresent()) {
      // Those that it replaces were listed before it was written, so no two nodes delete each
      // other's.
      layout.putManifest(current.get());
    }

    Set<String> hashes = needed.stream().map(Blob::hash).collect(Collectors.toSet());
    for (RunObject object : listed) {
      if (!object.isManifest() && !hashes.contains(object.content())) {
        layout.bucket().delete(object.key());
      }
    }
    for (String key : obsolete) {
      layout.bucket().delete(key);
    }
    return setAside;
  }

  /**
   * Deletes the earlier manifests that this one covers. Two nodes that do so at once leave the
   * later.
   */
  void pruneBefore(String key, RunManifest latest) throws IOException {
    var manifests = layout.manifestsOf(latest.run());
    ownership.require();
    for (var entry : manifests.entrySet()) {
      if (entry.getKey().compareTo(key) < 0 && entry.getValue().isCoveredBy(latest)) {
        layout.bucket().delete(entry.getKey());
      }
    }
  }
}
