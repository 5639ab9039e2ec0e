package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.PeerEndpoint.Request;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import io.cutcheck.previous.store.ReplicaFetcher.Relay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The calls that replicas make to each other. A cluster may have nodes of version 1.0 during an
 * upgrade, so none may change.
 */
record ReplicaEndpoints(
    Catalog catalog,
    GarbageCollector collector,
    LocalReplicas disk,
    Replicator replicator,
    ManifestReplicator manifests,
    RepairQueue repairs,
    RepairThrottle throttle,
    ClusterTerms terms,
    BooleanSupplier vacant) {
  private static final int MOST_BYTES = 2 << 20;
  private static final int MOST_MANIFEST_BYTES = 64 << 20;

  List<PeerEndpoint> all() {
    return List.of(
        terms.endpoint(),
        PeerEndpoint.get("/peer/files/{run}/{hash}", this::file),
        PeerEndpoint.post("/peer/hold", this::hold),
        PeerEndpoint.post(
            "/peer/relay", call -> replicator.relay(call.json(Relay.class, MOST_BYTES))),
        PeerEndpoint.post(
            ManifestReplicator.PATH,
            call -> manifests.accept(call.json(RunManifest.class, MOST_MANIFEST_BYTES))),
        PeerEndpoint.post(
            ManifestReplicator.SHARED_PATH,
            call ->
                call.number("change", 0) == 0
                    ? manifests.refreshShared()
                    : manifests.addShared(call.json(SharedRecords.class, MOST_MANIFEST_BYTES))),
        PeerEndpoint.post(
            NoteReplicator.PATH,
            call -> manifests.accept(call.json(StoredNotes.Dated.class, MOST_MANIFEST_BYTES))),
        PeerEndpoint.post(ManifestReplicator.RECALL_PATH, _ -> manifests.recallOwnSuites()),
        PeerEndpoint.post(
            ManifestReplicator.KNOWLEDGE_PATH + "{run}",
            call -> manifests.ownKnowledgeOf(call.name("run"))),
        PeerEndpoint.post(
            Unrecorded.PATH,
            _ -> {
              manifests.handOver();
              return collector.holdsUnrecorded();
            }),
        PeerEndpoint.post(
            NoteReplicator.LACKING_PATH,
            call -> manifests.lackingNotes(List.of(call.json(String[].class, MOST_BYTES)))),
        PeerEndpoint.post(
            NoteReplicator.REPAIR_PATH,
            call -> manifests.repairNotesFor(call.json(Long.class, MOST_BYTES))),
        PeerEndpoint.post(FileCountAudit.PATH, this::countFiles),
        PeerEndpoint.post("/peer/review/{run}", this::review),
        PeerEndpoint.post("/peer/scrub/{run}", this::scrub));
  }

  private PeerEndpoint.Download file(Request call) throws Unavailable {
    String run = call.name("run");
    long bytes = call.number("bytes", 0);
    Path file =
        Optional.of(call.name("hash"))
            .filter(Blob::isHash)
            .flatMap(hash -> disk.unchecked(run, new Blob(hash, bytes)))
            .orElseThrow(() -> new Unavailable("there is no such file here"));
    return new PeerEndpoint.Download(
        file, call.number("paced", 0) > 0 ? throttle::paced : in -> in);
  }

  private ReplicaFetcher.Held hold(Request call) throws IOException, InterruptedException {
    if (vacant.getAsBoolean() && disk.isForeignTo(catalog)) {
      // After a crash, the copy would pass for a run of the catalog that the folder last had.
      throw new Unavailable("this node has not bound its folder to the catalog yet");
    }
    var held = replicator.hold(call.json(Hold.class, MOST_BYTES));
    CrashPoint.COPY_KEPT.reach();
    return held;
  }

  private int[] countFiles(Request call) throws IOException {
    return Stream.of(call.json(String[].class, MOST_BYTES)).mapToInt(disk::readableFiles).toArray();
  }

  private Void review(Request call) throws Unavailable {
    // By a stale read, a deleted run would wait for a throttled repair before it is removed.
    catalog.catchUp();
    repairs.schedule(call.name("run"), Duration.ZERO);
    return null;
  }

  private Void scrub(Request call) {
    disk.scrub(call.name("run"));
    return null;
  }
}
