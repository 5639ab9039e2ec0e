package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.DisposalRule;
import io.cutcheck.previous.store.RebuildSource;
import io.cutcheck.previous.store.RetentionPolicy;
import io.cutcheck.previous.store.RunImporter;
import io.cutcheck.previous.store.StoredNotes;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * The bucket as a source for a rebuild. Every acknowledged run there has a manifest.
 *
 * @param indexed the keys of notes and issues, as the index had them when the rebuild began
 */
record BucketRebuildSource(
    Catalog catalog,
    BucketLayout layout,
    BucketReader reader,
    ManifestIndex index,
    AtomicReference<NavigableSet<String>> indexed,
    BucketOwnership ownership,
    SetAsideLogs aside,
    RetentionPolicy retention,
    Runnable whenDone)
    implements RebuildSource {
  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public void beginRebuild(boolean force) throws IOException, InterruptedException {
    ownership.beginRebuild(force);
    indexed.set(index.otherKeys());
  }

  @Override
  public List<String> runs() throws IOException {
    return layout.runs();
  }

  /**
   * Nothing is moved when it is set aside, so all count as in use. The later step is a second look,
   * since listings may have left a manifest out.
   */
  @Override
  public List<RunManifest> manifests(String run, boolean setAside) throws IOException {
    return List.copyOf(layout.allManifestsOf(run).values());
  }

  @Override
  public void forEachIndexed(Consumer<List<String>> visitor) throws IOException {
    index.forEach(keys -> visitor.accept(keys.stream().filter(BucketLayout::isOfRun).toList()));
  }

  /** One that is not listed is not taken either: the note of its deletion may be hidden too. */
  @Override
  public Optional<RunManifest> overlooked(String key) throws IOException {
    if (!(layout.read(key, RunManifest.class).orElse(null) instanceof RunManifest stored)
        || new DisposalRule(catalog).isObsolete(stored, catalog.archive().manifest(stored.run()))) {
      return Optional.empty();
    }
    if (layout.allManifestsOf(stored.run()).containsKey(key)) {
      return Optional.of(stored);
    }
    if (layout.read(key, RunManifest.class).isPresent()) {
      throw new Unavailable(layout.bucket().location() + " has it, and its listings leave it out");
    }
    return Optional.empty();
  }

  /** Files without a manifest were never acknowledged. Two listings may have missed one, though. */
  @Override
  public Optional<RunManifest> inspectUndescribed(String run, RunImporter.TraceInspector inspector)
      throws IOException {
    for (BucketLayout.RunObject object : layout.objectsOf(run)) {
      if (object.isManifest()
          && layout.read(object.key(), RunManifest.class).orElse(null) instanceof RunManifest stored
          && secure(stored).isPresent()) {
        catalog.catchUp();
        if (!catalog.runs().read(run).exists() && !catalog.tombstones().contains(stored)) {
          throw new Unavailable("listings of " + layout.bucket().location() + " have left it out");
        }
      }
    }
    return Optional.empty();
  }

  /** The manifest protects its files. The logs are read, since no listing shows damage. */
  @Override
  public Optional<List<String>> secure(RunManifest manifest) throws IOException {
    Blob trace = manifest.record().trace();
    boolean usable =
        reader.hasSound(manifest.run(), trace) || aside.bringBack(manifest.run(), trace);
    return usable ? Optional.of(List.of()) : Optional.empty();
  }

  @Override
  public boolean mayHaveLogs(RunManifest manifest) throws IOException {
    Blob trace = manifest.record().trace();
    return !layout.copiesOf(manifest.run(), trace).isEmpty()
        || layout.objectsOf(manifest.run()).stream()
            .anyMatch(object -> object.content().equals(trace.hash()))
        || aside.bringBack(manifest.run(), trace);
  }

  @Override
  public void renewManifest(String run) throws IOException {
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest current
        && layout.manifestsOf(run).values().stream().noneMatch(current::isSupersededBy)) {
      index.put(current);
    }
  }

  @Override
  public Optional<SharedRecords> sharedRecords() throws IOException {
    Optional<SharedRecords> all = layout.read(BucketLayout.SHARED_RECORDS, SharedRecords.class);
    SortedSet<String> keys = layout.keysUnder(BucketLayout.ISSUES, indexed.get());
    // One listing may be incomplete.
    layout.checkedList(BucketLayout.ISSUES).forEach(object -> keys.add(object.key()));
    for (String key : keys) {
      if (!Blob.isHash(key.substring(BucketLayout.ISSUES.length()))) {
        continue; // Somebody else has put it there.
      }
      Optional<SharedRecords> change = layout.read(key, SharedRecords.class);
      if (change.isEmpty()) {
        throw new Unavailable(
            layout.bucket().location() + " lists " + key + " and does not have it");
      }
      all = all.map(records -> records.withLastingOf(change.get())).or(() -> change);
    }
    return all;
  }

  @Override
  public StoredNotes notes() {
    return new StoredNotes(new BucketNotes(layout, index, indexed.get(), ownership::isRecovering));
  }

  @Override
  public void finishRebuild() throws IOException {
    ownership.finishRebuild();
    whenDone.run();
  }
}
