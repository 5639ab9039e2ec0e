package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.SharedRecords;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RebuildSource;
import io.cutcheck.cluster.store.RunImporter;
import io.cutcheck.cluster.store.StoredNotes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The bucket as a source for a rebuild. Every acknowledged run there has a manifest. */
record BucketRebuildSource(
    Catalog catalog, BucketLayout layout, BucketOwnership ownership, Runnable whenDone)
    implements RebuildSource {
  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public void beginRebuild(boolean force) throws IOException, InterruptedException {
    ownership.beginRebuild(force);
  }

  @Override
  public List<String> runs() throws IOException {
    var runs = new ArrayList<String>();
    layout.forEachRun((run, _) -> runs.add(run));
    return runs;
  }

  /**
   * Nothing is moved when it is set aside, so all count as in use. A run that is still missing
   * after that step gets a second look, since a listing may have left it out.
   */
  @Override
  public List<RunManifest> manifests(String run, boolean setAside) throws IOException {
    return setAside && catalog.runs().read(run).exists()
        ? List.of()
        : List.copyOf(layout.manifestsOf(run).values());
  }

  @Override
  public Optional<RunManifest> inspectUndescribed(
      String run, RunImporter.TraceInspector inspector) {
    return Optional.empty();
  }

  /** The manifest protects its files. */
  @Override
  public Optional<List<String>> secure(RunManifest manifest) throws IOException {
    boolean usable = !layout.copiesOf(manifest.run(), manifest.record().trace()).isEmpty();
    return usable ? Optional.of(List.of()) : Optional.empty();
  }

  @Override
  public void renewManifest(String run) throws IOException {
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest current
        && layout.manifestsOf(run).values().stream().noneMatch(current::isSupersededBy)) {
      layout.putManifest(current);
    }
  }

  @Override
  public Optional<SharedRecords> sharedRecords() throws IOException {
    Optional<SharedRecords> all = layout.read(BucketLayout.SHARED_RECORDS, SharedRecords.class);
    for (Bucket.ObjectInfo object : layout.checkedList(BucketLayout.ISSUES)) {
      if (!Blob.isHash(object.key().substring(BucketLayout.ISSUES.length()))) {
        continue; // Somebody else has put it there.
      }
      Optional<SharedRecords> change = layout.read(object.key(), SharedRecords.class);
      if (change.isEmpty()) {
        throw new Unavailable(
            layout.bucket().location() + " lists " + object.key() + " and does not have it");
      }
      all = all.map(records -> records.withLastingOf(change.get())).or(() -> change);
    }
    return all;
  }

  @Override
  public StoredNotes notes() {
    return new StoredNotes(new BucketNotes(layout));
  }

  @Override
  public void finishRebuild() throws IOException {
    ownership.finishRebuild();
    whenDone.run();
  }
}
