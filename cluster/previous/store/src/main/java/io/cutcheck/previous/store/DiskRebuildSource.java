package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One node's disk as a source for a rebuild. */
record DiskRebuildSource(
    Catalog catalog,
    Peers peers,
    NodeDisk disk,
    Replicator replicator,
    RepairQueue repairs,
    GarbageCollector collector,
    RetentionPolicy retention,
    RosterCopy roster)
    implements RebuildSource {
  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public void beginRebuild(boolean force) {
    // A data folder is locked, so nobody else uses these files.
  }

  @Override
  public void recallOlderVersions() throws IOException {
    roster.recallOlderVersions();
  }

  @Override
  public void joinRebuild() throws IOException {
    roster.contribute();
  }

  @Override
  public List<String> missedNodes(List<String> asked, boolean force) throws IOException {
    catalog.catchUp();
    if (force) {
      List<String> older = catalog.olderHolders().read().nodes();
      catalog.olderHolders().remove(older.stream().filter(node -> !asked.contains(node)).toList());
    }
    Roster all = catalog.roster().read();
    List<String> absent = all.holders(node -> !asked.contains(node));
    if (!all.mayHaveOnlyCopies(absent, replicator.wanted())) {
      return List.of();
    }
    if (force) {
      catalog.roster().update(now -> now.releasing(absent));
    }
    return absent;
  }

  @Override
  public List<String> runs() throws IOException {
    return Stream.of(disk.replicas().runs(), disk.setAside().runs(), disk.manifests().runs())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  @Override
  public List<RunManifest> manifests(String run, boolean setAside) throws IOException {
    return setAside ? disk.setAside().manifests(run) : disk.manifests().read(run).stream().toList();
  }

  @Override
  public Optional<RunManifest> inspectUndescribed(String run, RunImporter.TraceInspector inspector)
      throws IOException {
    if (disk.unacknowledged().contains(run)) {
      return Optional.empty();
    }
    var files = new ArrayList<Blob>();
    if (disk.manifests().read(run).isEmpty()) {
      files.addAll(disk.replicas().files(run));
    }
    if (disk.setAside().undescribedSince(run).isPresent()) {
      files.addAll(disk.setAside().files(run).keySet());
    }
    files.sort(Comparator.comparingLong(Blob::bytes).reversed().thenComparing(Blob::hash));
    for (Blob file : files) {
      if (soundCopy(run, file).orElse(null) instanceof Path copy
          && inspector.describe(run, file, copy).orElse(null) instanceof RunRecord record) {
        return Optional.of(RunManifest.of(run, record.renewed(catalog.clock().now(), null)));
      }
    }
    return Optional.empty();
  }

  @Override
  public Optional<List<String>> secure(RunManifest manifest)
      throws IOException, InterruptedException {
    List<String> nodes =
        Stream.concat(Stream.of(peers.self().id()), manifest.record().replicas().stream())
            .distinct()
            .toList();
    // Thorough, since damage need not change a file's size.
    var request = new Hold(manifest.run(), manifest.files(), nodes, true);
    try {
      replicator.hold(request);
    } catch (IOException e) {
      Blob trace = manifest.record().trace();
      if (soundCopy(manifest.run(), trace).isPresent()) {
        throw e; // The run is here, so it must not pass for one that nobody has.
      }
      return Optional.empty();
    }
    // The other replicas take the files back from where they have set them aside, or fetch them.
    repairs.lacking(manifest.run());
    return Optional.of(nodes.subList(0, Math.min(replicator.wanted(), nodes.size())));
  }

  /** Fails if a copy is here and can't be read, or taken back from where it was set aside. */
  private Optional<Path> soundCopy(String run, Blob file) throws IOException {
    disk.setAside().restore(run, file);
    Optional<Path> copy = disk.replicas().sound(run, file);
    if (copy.isEmpty() && disk.replicas().isInDoubt(run, file)) {
      throw new Unavailable(peers.self().id() + " can't read its file " + file.hash());
    }
    return copy;
  }

  @Override
  public void renewManifest(String run) throws IOException {
    collector.renewManifest(run);
  }

  @Override
  public Optional<SharedRecords> sharedRecords() throws IOException {
    return DurableFiles.read(disk.sharedRecords(), SharedRecords.class);
  }

  @Override
  public StoredNotes notes() {
    return disk.notes();
  }

  @Override
  public void finishRebuild() throws IOException {
    for (String id : disk.replicas().catalogIds()) {
      if (!catalog.succeeds(id)) {
        catalog.addPredecessor(id);
      }
    }
    disk.replicas().bindTo(catalog);
    roster.finishRebuild();
    collector.sweepSetAside(retention);
    collector.sweepNotes(retention, peers);
  }
}
