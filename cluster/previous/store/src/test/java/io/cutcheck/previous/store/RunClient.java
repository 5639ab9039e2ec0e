package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Uploads, checks and deletes one run, repeats each step until it is acknowledged, and remembers
 * what it was promised.
 */
final class RunClient {
  private interface Operation {
    boolean tryOn(SimulatedNode node, RunStore store) throws IOException, InterruptedException;
  }

  private final SimulatedCluster cluster;
  private final SimulatedStores stores;
  private final String name;
  private final CheckId check;
  private String batch = "night";
  private byte[] logs;
  private byte[] report;
  private boolean reportIsInManifest;
  private final List<SimulatedNode> publishers = new ArrayList<>();
  private boolean isPinned;
  private final Map<String, String> tagged = new TreeMap<>();
  private final Set<String> otherBatches = new TreeSet<>();
  private final List<CheckId> queries = new ArrayList<>();

  RunClient(SimulatedCluster cluster, SimulatedStores stores, String name) {
    this.cluster = cluster;
    this.stores = stores;
    this.name = name;
    this.check = new CheckId(name, "suite");
  }

  String name() {
    return name;
  }

  void uploadInto(String other) throws InterruptedException {
    batch = other;
    upload();
  }

  boolean isStored() {
    return logs != null;
  }

  boolean hasVerdict() {
    return report != null;
  }

  /** The next step of upload, verdict, and perhaps deletion. */
  void step() throws InterruptedException {
    if (logs == null) {
      upload();
    } else if (report == null) {
      publish();
    } else if (cluster.random().nextBoolean()) {
      delete();
    }
  }

  void upload() throws InterruptedException {
    byte[] tar = anyLogs();
    persist(uploadOf(tar));
    logs = tar;
  }

  /** The same logs once more, which starts the retention anew. */
  void uploadAgain() throws InterruptedException {
    persist(uploadOf(logs));
  }

  /** The same, into one more batch. */
  void uploadAgainTo(String other) throws InterruptedException {
    uploadAgainTo(other, Map.of());
  }

  void uploadAgainTo(String other, Map<String, String> tags) throws InterruptedException {
    persist(uploadOf(logs, other, tags));
    otherBatches.add(other);
    tagged.putAll(tags);
  }

  /** The same, with tags. */
  void tag(Map<String, String> tags) throws InterruptedException {
    persist(uploadOf(logs, batch, tags));
    tagged.putAll(tags);
  }

  /** The same logs with tags, as a first upload, to a catalog that lacks the run. */
  void uploadAnew(Map<String, String> tags, Duration clockAhead) throws InterruptedException {
    logs = logs == null ? anyLogs() : logs;
    persist(uploadOf(logs, batch, tags, cluster.clock().now().plus(clockAhead).toString()));
    tagged.putAll(tags);
  }

  /** What the deletion of one of its batches does to it. */
  void leave(String other) throws InterruptedException {
    if (otherBatches.remove(other)) {
      persist(
          (node, _) -> {
            RunEntry run = node.catalog().runs().read(name);
            return node.catalog().change(run).put(run.record().without(other)).commit();
          });
    }
  }

  void awaitManifest() throws InterruptedException {
    persist(
        (node, _) -> {
          node.catalog().archive().awaitManifests(List.of(name));
          return true;
        });
    reportIsInManifest = true;
  }

  /** Asks a new ad-hoc query. */
  void ask() throws InterruptedException {
    CheckId id = CheckId.adHoc(name, "q" + cluster.random().nextInt(Integer.MAX_VALUE));
    persist(
        (node, _) -> {
          Catalog catalog = node.catalog();
          RunEntry run = catalog.runs().read(name);
          var job =
              CheckRecord.pending("question", new JobClaim(node.id(), JobOrigin.AD_HOC, 0, null));
          if (catalog.checks().read(id).isEmpty() && !catalog.change(run).add(id, job).commit()) {
            return false;
          }
          catalog.notes().awaitQuery(run, id, "question");
          return true;
        });
    queries.add(id);
  }

  /** One attempt, on any node. Returns whether it was acknowledged. */
  boolean tryUpload() throws InterruptedException {
    return tryUploadOn(stores.anyNode());
  }

  boolean tryUploadOn(SimulatedNode node) throws InterruptedException {
    byte[] tar = anyLogs();
    if (attempt(node, uploadOf(tar))) {
      logs = tar;
    }
    return isStored();
  }

  /** The same, on this node. */
  boolean tryUpload(SimulatedNode node) throws InterruptedException {
    byte[] tar = anyLogs();
    if (attempt(node, uploadOf(tar))) {
      logs = tar;
    }
    return isStored();
  }

  /** The same logs may come back under this name, or others. */
  private byte[] anyLogs() {
    return (name + " " + cluster.random().nextInt(2)).getBytes(UTF_8);
  }

  private Operation uploadOf(byte[] tar) {
    return uploadOf(tar, batch, Map.of());
  }

  private Operation uploadOf(byte[] tar, String joined, Map<String, String> tags) {
    return uploadOf(tar, joined, tags, "");
  }

  private Operation uploadOf(byte[] tar, String joined, Map<String, String> tags, String uploaded) {
    long nonce = cluster.random().nextLong();
    return (node, store) -> {
      Catalog catalog = node.catalog();
      catalog.suites().put("suite", "text");
      RunEntry run = catalog.runs().read(name);
      try (HashedFile file = store.scratch().spool(new ByteArrayInputStream(tar), tar.length)) {
        if (run.exists()) {
          RunRecord confirmed = store.confirmTrace(run, file);
          long millis = cluster.clock().now().toEpochMilli();
          return catalog
              .change(run)
              .put(catalog.missing().uploadedAgain(name, confirmed, millis, joined, tags))
              .commit();
        }
        List<Long> lost =
            uploaded.isEmpty()
                ? List.of()
                : catalog.missing().requireNoOtherLogs(name, file.blob().hash());
        var record =
            new RunRecord(
                file.blob(),
                store.storeTrace(name, file, Optional.empty()),
                List.of(batch),
                1,
                1,
                1,
                true,
                uploaded,
                catalog.clock().now(),
                nonce);
        return catalog
            .change(run)
            .put(record.with(record.annotations().withTags(tags)).following(lost))
            .add(
                check,
                CheckRecord.pending(null, new JobClaim(node.id(), JobOrigin.UPLOAD, 0, null)))
            .commit();
      }
    };
  }

  void publish() throws InterruptedException {
    publish(("report " + cluster.random().nextLong()).getBytes(UTF_8));
  }

  /**
   * A verdict reaches the manifests in the background. If a rebuild lacks one that was not known to
   * be there, its job must be queued, and gives the same result.
   */
  void computeAgainIfLost() throws IOException, InterruptedException {
    Catalog catalog = cluster.nodes().getFirst().catalog();
    catalog.catchUp();
    JobClaim job = catalog.checks().read(check).map(it -> it.record().claim()).orElse(null);
    if (report != null && !reportIsInManifest && job != null) {
      assertThat(catalog.queues().of(job.owner())).anyMatch(queued -> queued.id().equals(check));
      publish(report);
    }
  }

  /** Whether the nodes that took the verdict have lived to write the manifest. */
  boolean wasPublishedInPeace() {
    return publishers.stream().noneMatch(SimulatedNode::isKilled);
  }

  private void publish(byte[] verdicts) throws InterruptedException {
    publishers.clear();
    reportIsInManifest = false;
    persist(
        (node, store) -> {
          RunEntry run = node.catalog().runs().read(name);
          CheckEntry job = node.catalog().checks().read(check).orElseThrow();
          publishers.add(node);
          return job.record().finished()
              || node.catalog()
                  .change(run)
                  .update(job, new CheckRecord(null, null, store.save(run, verdicts), "n", false))
                  .commit();
        });
    report = verdicts;
  }

  void pin(boolean pinned) throws InterruptedException {
    persist(
        (node, store) -> {
          RunEntry run = node.catalog().runs().read(name);
          return node.catalog().change(run).put(store.preparePin(run, pinned)).commit();
        });
    isPinned = pinned;
  }

  void delete() throws InterruptedException {
    persist(
        (_, store) -> {
          store.delete(name);
          return true;
        });
    logs = null;
    report = null;
    isPinned = false;
    tagged.clear();
    otherBatches.clear();
    queries.clear();
  }

  /** It is readable, and has exactly the pin, the tags, the batches and the queries that it got. */
  void assertAsAcknowledged() throws IOException, InterruptedException {
    assertReadable();
    if (isStored()) {
      RunRecord record = entry().record();
      assertThat(record.annotations().pinned()).as("the pin of %s", name).isEqualTo(isPinned);
      assertThat(record.annotations().tags()).as("the tags of %s", name).isEqualTo(tagged);
      assertThat(record.batches().stream().filter(other -> !other.equals(batch)))
          .as("the other batches of %s", name)
          .containsExactlyInAnyOrderElementsOf(otherBatches);
      assertThat(
              cluster.nodes().getFirst().catalog().checks().of(name).stream()
                  .map(CheckEntry::id)
                  .filter(CheckId::isAdHoc))
          .as("the queries of %s", name)
          .containsExactlyInAnyOrderElementsOf(queries);
    }
  }

  /** The catalog and the store have what was acknowledged. */
  void assertReadable() throws IOException, InterruptedException {
    SimulatedNode node =
        Stream.generate(stores::anyNode).filter(SimulatedNode::isRunning).findFirst().orElseThrow();
    RunEntry run = entry();
    assertThat(run.exists()).as("%s is in the catalog", name).isEqualTo(isStored());
    if (isStored()) {
      assertThat(node.call(() -> stores.of(node).bytes(run, run.record().trace()))).isEqualTo(logs);
      Catalog caughtUp = cluster.nodes().getFirst().catalog();
      assertThat(caughtUp.batches().runs("night")).contains(name);
      CheckRecord record = caughtUp.checks().read(check).orElseThrow().record();
      assertThat(record.file())
          .as("the report of %s", name)
          .isEqualTo(report == null ? null : Sha256.of(report));
      if (report != null) {
        assertThat(node.call(() -> stores.of(node).bytes(run, record.file()))).isEqualTo(report);
      }
    }
  }

  /**
   * The bucket, or else three nodes, have exactly its files and a manifest, and no other node has
   * anything of it.
   */
  void assertTidy() throws IOException {
    RunEntry run = entry();
    var files =
        Stream.of(logs, report)
            .filter(Objects::nonNull)
            .map(bytes -> Sha256.of(bytes).hash())
            .sorted()
            .toList();
    if (stores.bucket().orElse(null) instanceof SimulatedBucket bucket) {
      assertThat(bucket.contentsOf(name).stream().distinct())
          .as("%s in the bucket", name)
          .isEqualTo(
              isStored() ? Stream.concat(files.stream(), Stream.of("manifest")).toList() : files);
      return;
    }
    List<String> replicas = run.exists() ? run.record().replicas() : List.of();
    assertThat(replicas).as("the replicas of %s", name).hasSize(isStored() ? 3 : 0);
    for (SimulatedNode node : cluster.nodes()) {
      boolean replica = replicas.contains(node.id());
      assertThat(stores.filesOnDisk(node, name))
          .as("%s on %s", name, node.id())
          .isEqualTo(replica ? files : List.of());
      assertThat(
              stores.diskOf(node).manifests().read(name).map(manifest -> manifest.files().size()))
          .as("the manifest of %s on %s", name, node.id())
          .isEqualTo(replica ? Optional.of(files.size()) : Optional.empty());
    }
  }

  RunEntry entry() throws Unavailable {
    Catalog catalog = cluster.nodes().getFirst().catalog();
    catalog.catchUp();
    return catalog.runs().read(name);
  }

  private void persist(Operation operation) throws InterruptedException {
    while (!attempt(stores.anyNode(), operation)) {
      cluster.clock().sleep(Duration.ofMillis(cluster.random().nextInt(2000)));
    }
  }

  private boolean attempt(SimulatedNode node, Operation operation) throws InterruptedException {
    RunStore store = stores.of(node);
    try {
      return stores.isReady(node)
          && node.call(
              () -> {
                node.catalog().catchUp();
                return operation.tryOn(node, store);
              });
    } catch (IOException unavailable) {
      return false;
    }
  }
}
