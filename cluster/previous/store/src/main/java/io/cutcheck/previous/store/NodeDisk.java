package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.nio.file.Path;

/** The parts of one node's {@code store} folder. */
record NodeDisk(
    LocalReplicas replicas,
    ManifestFolder manifests,
    SetAsideFolder setAside,
    UnacknowledgedFolder unacknowledged,
    StoredNotes notes,
    Path sharedRecords) {
  static NodeDisk open(Path store, ScratchFolder scratch, Clock clock) throws IOException {
    var replicas = new LocalReplicas(store, scratch.activity(), clock);
    var unacknowledged = new UnacknowledgedFolder(store, clock);
    var manifests = new ManifestFolder(store, unacknowledged);
    manifests.runs().forEach(replicas::track);
    return new NodeDisk(
        replicas,
        manifests,
        new SetAsideFolder(store, replicas, scratch),
        unacknowledged,
        new StoredNotes(new NoteFolder(store)),
        store.resolve("shared-records"));
  }

  /** Comes before a first upload's file is kept. Older files of the name may be acknowledged. */
  void expectFirstUpload(String run) throws IOException {
    if (unacknowledged.contains(run) || hasNoFiles(run)) {
      unacknowledged.add(run);
      if (manifests.read(run).isPresent()) {
        unacknowledged.remove(run); // The last copy may come after its manifest.
      }
    }
  }

  /** Forgets the unacknowledged uploads whose files have gone, or have never come. */
  void sweepUnacknowledged() throws IOException {
    for (String run : unacknowledged.overdue()) {
      if (hasNoFiles(run)) {
        unacknowledged.remove(run);
      }
    }
  }

  private boolean hasNoFiles(String run) throws IOException {
    // In this order, one that is being set aside is not missed.
    return replicas.files(run).isEmpty() && setAside.files(run).isEmpty();
  }
}
