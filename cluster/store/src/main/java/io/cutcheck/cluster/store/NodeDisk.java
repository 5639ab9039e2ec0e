package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.nio.file.Path;

/** The parts of one node's {@code store} folder. */
record NodeDisk(
    LocalReplicas replicas, ManifestFolder manifests, SetAsideFolder setAside, Path sharedRecords) {
  static NodeDisk open(Path store, ScratchFolder scratch, Clock clock) throws IOException {
    var replicas = new LocalReplicas(store, scratch.activity(), clock);
    var manifests = new ManifestFolder(store);
    manifests.runs().forEach(replicas::track);
    return new NodeDisk(
        replicas,
        manifests,
        new SetAsideFolder(store, replicas, scratch),
        store.resolve("shared-records"));
  }
}
