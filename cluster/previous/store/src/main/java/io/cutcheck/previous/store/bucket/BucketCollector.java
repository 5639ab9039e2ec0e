package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.previous.store.DisposalRule;
import io.cutcheck.previous.store.RetentionPolicy;
import io.cutcheck.previous.store.StoredKnowledge;
import io.cutcheck.previous.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Deletes the objects that no record needs.
 *
 * <p>It lists a run's objects, raises the fence, reads the records, and deletes only from that
 * listing. Whoever wrote a listed object had read the fence before, so its commit is either in
 * those records or fails. Whoever writes later uses a new key.
 *
 * <p>As on disks, the catalog's silence is no deletion. A manifest keeps its files until the {@link
 * DisposalRule} lets it go. Manifests are deleted before files, so that no rebuild adopts a file
 * whose deletion is still on its way.
 *
 * @param later does a task when another node's deletions have had time to end
 */
record BucketCollector(
    Catalog catalog,
    BucketLayout layout,
    ManifestIndex index,
    BucketOwnership ownership,
    RetentionPolicy retention,
    DisposalRule rule,
    SetAsideLogs aside,
    Consumer<BackgroundTasks.Task> later) {
  /** Returns whether it left files of an acknowledged run that the catalog lacks. */
  boolean collect(String name) throws IOException {
    return collect(name, true, Set.of());
  }

  /**
   * @param unnamedBefore the keys of logs that nothing named a while ago either
   */
  private boolean collect(String name, boolean mayRepeat, Set<String> unnamedBefore)
      throws IOException {
    List<RunObject> listed = layout.objectsOf(name);
    catalog.catchUp(); // For a run that only seems absent, the whole shard would be fenced.
    catalog.runs().raiseOwnFence(name);
    RunEntry run = catalog.runs().read(name);
    var needed = new HashSet<>(run.exists() ? catalog.runs().files(run) : List.<Blob>of());
    SortedMap<String, RunManifest> stored = layout.manifestsOf(name);
    // If the two listings differ, a manifest has not been judged, and may need any of the files.
    boolean judged =
        listed.stream()
            .allMatch(object -> !object.isManifest() || stored.containsKey(object.key()));
    if (!judged && mayRepeat) {
      return collect(name, false, unnamedBefore); // Most likely it has just been pruned.
    }
    Optional<RunManifest> current = rule.current(name, stored.values());
    current.ifPresent(manifest -> needed.addAll(manifest.files())); // A rebuild may have added it.
    boolean setAside = false;
    var obsolete = new ArrayList<String>();
    for (var entry : stored.entrySet()) {
      RunManifest manifest = entry.getValue();
      if (rule.isObsolete(manifest, current)) {
        obsolete.add(entry.getKey());
        continue;
      }
      // A rebuild may be adopting it just now, so its files wait for the next sweep in any case.
      needed.addAll(manifest.files());
      if (rule.hasWaitedOut(manifest, retention)) {
        obsolete.add(entry.getKey());
      } else {
        setAside = true;
        Blob logs = manifest.record().trace();
        if (listed.stream().noneMatch(object -> object.content().equals(logs.hash()))) {
          aside.bringBack(name, logs);
        }
      }
    }
    ownership.require();
    if (current.isPresent()) {
      // Those that it replaces were listed before it was written, so no two nodes delete each
      // other's.
      index.put(current.get());
    }
    Set<String> hashes = needed.stream().map(Blob::hash).collect(Collectors.toSet());
    List<RunObject> files =
        listed.stream()
            .filter(object -> judged && !object.isManifest() && !hashes.contains(object.content()))
            .toList();
    // A manifest that the new one covers is no loss, even if the catalog is behind.
    boolean harmless =
        files.isEmpty()
            && current.isPresent()
            && obsolete.stream().allMatch(key -> stored.get(key).isCoveredBy(current.get()));
    if (files.isEmpty() && obsolete.isEmpty() || !harmless && !ownership.mayDestroy()) {
      return setAside;
    }
    for (String key : obsolete) {
      layout.bucket().delete(key);
    }
    var going = new ArrayList<String>();
    var unnamed = new HashSet<String>();
    for (RunObject file : files) {
      if (needsNoCopy(file, stored.values())) {
        going.add(file.key());
      } else if (!unnamedBefore.contains(file.key())) {
        unnamed.add(file.key()); // Another node may just have deleted the run's manifests.
      } else if (aside.add(file)) {
        going.add(file.key());
      }
    }
    if (!unnamed.isEmpty()) {
      later.accept(() -> collect(name, true, unnamed));
    }
    if (!going.isEmpty()) {
      ownership.require(); // A successor may have read those manifests while this node was paused.
    }
    for (String key : going) {
      layout.bucket().delete(key);
    }
    return setAside;
  }

  /** If the catalog has never lost a run, its silence shows that nobody needs these logs. */
  private boolean needsNoCopy(RunObject file, Collection<RunManifest> stored) throws IOException {
    return !file.mayBeLogs()
        || stored.stream()
            .flatMap(manifest -> manifest.files().stream())
            .anyMatch(named -> named.hash().equals(file.content()))
        || !ownership.mayHaveLostRuns();
  }

  /**
   * Deletes the manifests that have less than this one, which is stored. Equal ones are left to the
   * sweep: no clock can say which is the later, and two nodes might delete each other's.
   */
  void pruneBelow(RunManifest latest) throws IOException {
    var manifests = layout.manifestsOf(latest.run());
    ownership.require();
    for (var entry : manifests.entrySet()) {
      if (entry.getValue().isSupersededBy(latest) && !latest.isCoveredBy(entry.getValue())) {
        layout.bucket().delete(entry.getKey());
      }
    }
  }

  StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    Collection<RunManifest> stored = layout.manifestsOf(run.name()).values();
    catalog.catchUp();
    // Every acknowledged run has one, so the listing may be wrong.
    return stored.isEmpty() ? StoredKnowledge.unread(run) : rule.knowledge(run.name(), stored);
  }
}
