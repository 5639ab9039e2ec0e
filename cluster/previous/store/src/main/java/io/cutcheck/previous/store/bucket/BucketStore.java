package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ClusterTerms;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.RebuildSource;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.store.ScratchFolder;
import io.cutcheck.previous.store.StoreSettings;
import io.cutcheck.previous.store.StoreStatus;
import io.cutcheck.previous.store.StoredKnowledge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on an object store. A file is durable once the bucket has confirmed it. Runs have no
 * replicas among the nodes, so any node can take any job, and nodes may come and go freely.
 */
public final class BucketStore implements RunStore {
  private static final Logger LOG = LoggerFactory.getLogger(BucketStore.class);

  /** A run's jobs go to the same few nodes while they live, whose caches then have its trace. */
  private static final int PREFERRED_NODES = 3;

  private static final int MOST_REMEMBERED = 10_000;
  private static final Duration LONGEST_PRECAUTION = Duration.ofSeconds(2);

  /**
   * Logs that were confirmed for one upload, or with no upload for a pin. No clean-up takes them
   * while their run lasts, so an attempt that has lost a race need not move them again. It would
   * lose the next race too, if that takes longer than a search needs for a checkpoint.
   */
  private record Confirmed(long session, String run, long nonce, Path upload) {}

  private final Set<Confirmed> confirmed = ConcurrentHashMap.newKeySet();
  private final Catalog catalog;
  private final Peers peers;
  private final ClusterTerms terms;
  private final ScratchFolder scratch;
  private final BucketLayout layout;
  private final BucketReader reader;
  private final TraceCache cache;
  private final BucketMaintenance maintenance;
  private final BucketOwnership ownership;

  public BucketStore(
      Bucket bucket,
      Path data,
      StoreSettings settings,
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks)
      throws IOException {
    this.catalog = catalog;
    this.peers = peers;
    scratch = new ScratchFolder(data.resolve("tmp"), settings.reserveBytes(), tasks.clock());
    terms = new ClusterTerms(catalog, peers, settings, tasks);
    layout = new BucketLayout(bucket, tasks);
    reader = new BucketReader(layout, scratch);
    cache = new TraceCache(scratch);
    ownership = new BucketOwnership(catalog, peers, layout);
    maintenance = new BucketMaintenance(catalog, peers, layout, reader, ownership, terms);
    ownership.startHeartbeat(); // Before the other tasks, since a rebuild needs it too.
  }

  @Override
  public void bind() throws IOException {
    catalog.requireStore(layout.bucket().location());
    terms.follow();
    ownership.bind();
    terms.promise();
    maintenance.restoreRejections();
    maintenance.findLosses();
  }

  @Override
  public boolean isBound() {
    return ownership.isOwned();
  }

  @Override
  public void start() {
    maintenance.start();
  }

  @Override
  public void catchUp() throws IOException {
    catalog.catchUp();
  }

  @Override
  public List<String> storeTrace(String run, HashedFile trace, Optional<String> hasBytes)
      throws IOException {
    ownership.requireLastKnown();
    layout.bucket().put(layout.newKeyOfLogs(run, trace.blob()), trace.file(), trace.blob());
    CrashPoint.UPLOAD_KEPT.reach();
    return List.of();
  }

  @Override
  public RunRecord confirmTrace(RunEntry run, HashedFile uploaded) throws IOException {
    Blob trace = run.record().trace();
    var call = new Confirmed(catalog.session(), run.name(), run.record().nonce(), uploaded.file());
    if (!confirmed.contains(call)) {
      if (trace.equals(uploaded.blob())) {
        // A copy that is there may be one whose deletion, by a lost catalog, is still on its way.
        storeTrace(run.name(), uploaded, Optional.empty());
      } else {
        reader.download(run.name(), trace).orElseThrow(() -> noSoundCopy(run)).close();
      }
      remember(call);
    }
    return knowledgeOf(run).acknowledgeable(run.record(), layout.tasks().random());
  }

  @Override
  public RunRecord preparePin(RunEntry run, boolean pinned) throws IOException {
    if (!pinned) {
      requireLastingDeletions(); // The owner's rebuild would take it over, and the run expire.
    }
    StoredKnowledge known = knowledgeOf(run);
    var call = new Confirmed(catalog.session(), run.name(), run.record().nonce(), null);
    if (pinned
        && !confirmed.contains(call)
        && (!run.record().annotations().pinned() || known.deleted() || known.mayExceedCatalog())) {
      // As for a repeated upload. An expiry leaves no note, so nothing tells that it is needless.
      if (known.deleted() || ownership.mayHaveLostRequests()) {
        storeAgain(run);
      } else {
        storeAgainSoon(run);
      }
      remember(call);
    }
    return known.withPin(run.record(), pinned, layout.tasks().random());
  }

  @Override
  public StoredKnowledge prepareDeletion(RunEntry run) throws IOException {
    // After a restore, a listing that is slow or fails must not pass for one without a pin.
    return ownership.isBehind() ? maintenance.awaitKnowledgeOf(run) : StoredKnowledge.NONE;
  }

  @Override
  public Blob save(RunEntry run, byte[] bytes) throws IOException {
    ownership.requireLastKnown();
    Blob file = Sha256.of(bytes);
    layout.bucket().put(layout.newKeyOfResult(run.name(), file), bytes);
    return file;
  }

  @Override
  public <T> T read(RunEntry run, Blob file, CopyReader<T> use) throws IOException {
    try (HashedFile copy = localCopy(run, file)) {
      T result = use.read(copy.file());
      if (!copy.isSound()) {
        throw new Unavailable("this node's disk damaged its copy of " + run.name());
      }
      return result;
    }
  }

  @Override
  public <T> T readOnce(RunEntry run, Blob file, CopyReader<T> use) throws IOException {
    try (HashedFile copy = localCopy(run, file)) {
      return use.read(copy.file());
    }
  }

  @Override
  public byte[] bytes(RunEntry run, Blob file) throws IOException {
    Optional<byte[]> bytes = reader.bytes(run.name(), file);
    if (bytes.isEmpty()) {
      maintenance.recomputeIfLost(run.name(), file);
    }
    return bytes.orElseThrow(() -> noSoundCopy(run));
  }

  @Override
  public StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    return maintenance.knowledgeOf(run);
  }

  @Override
  public void collectGarbage(RunEntry run) {
    maintenance.collectSoon(run.name());
  }

  /** To the bucket, such a catalog may be a copy, whose deletions must not reach the owner. */
  @Override
  public void requireLastingDeletions() throws IOException {
    if (ownership.isBehind() && !ownership.mayDestroy()) {
      throw new Unavailable(
          "the catalog is older than the bucket, as after a restore, and may be a copy, so it"
              + " deletes and unpins nothing. First run \"cutcheck cluster rebuild --server URL\"");
    }
  }

  @Override
  public boolean mayHaveOlderNodes() {
    return terms.mayHaveOlderNodes();
  }

  @Override
  public void delete(String run) throws IOException {
    RunEntry entry = catalog.runs().read(run);
    List<Long> lost = entry.exists() ? prepareDeletion(entry).lostCalls() : List.of();
    Optional<RunEntry> deleted = catalog.deleteRun(run, lost);
    deleted.ifPresent(_ -> LOG.info("{} is deleted", run));
    try {
      catalog.notes().awaitDeletionsOf(run);
    } finally {
      deleted.ifPresent(this::collectGarbage); // A full bucket needs that most.
    }
  }

  @Override
  public List<String> nodesFor(RunEntry run) {
    List<Member> workers = peers.workers().isEmpty() ? List.of(peers.self()) : peers.workers();
    return Peers.rank(run.name(), workers).stream().limit(PREFERRED_NODES).map(Member::id).toList();
  }

  @Override
  public int copies() {
    return 0;
  }

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public void avoid(String node) {
    // No copies go to nodes.
  }

  @Override
  public void limitRepair(
      long bytesASecond, BooleanSupplier whileBusy, BooleanSupplier coresInUse) {
    // The object store repairs itself.
  }

  @Override
  public ScratchFolder scratch() {
    return scratch;
  }

  @Override
  public List<Path> writtenFolders() {
    return List.of(scratch.folder());
  }

  @Override
  public StoreStatus status() {
    BucketSweeper.Findings found = maintenance.findings();
    return new StoreStatus(
        0,
        0,
        scratch.freeBytes(),
        List.copyOf(found.lost()),
        reader.damaged(),
        found.setAside().size(),
        ownership.isDisplaced(),
        ownership.isUnreachable());
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    return List.of(maintenance.endpoint(), ownership.endpoint(), terms.endpoint());
  }

  @Override
  public RebuildSource rebuildSource() {
    return maintenance.rebuildSource();
  }

  private void storeAgain(RunEntry run) throws IOException {
    try (HashedFile copy = localCopy(run, run.record().trace())) {
      storeTrace(run.name(), copy, Optional.empty());
    }
  }

  /** With no sign of a restore, it is only a precaution, and a slow store holds up no pin. */
  private void storeAgainSoon(RunEntry run) throws IOException {
    var ended = new CountDownLatch(1);
    layout
        .tasks()
        .once(
            "logs for a pin",
            () -> {
              try {
                storeAgain(run);
              } finally {
                ended.countDown();
              }
            });
    try {
      layout.tasks().clock().<Boolean>await(LONGEST_PRECAUTION, ended::await);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call was interrupted", e);
    }
  }

  private void remember(Confirmed call) {
    if (confirmed.size() >= MOST_REMEMBERED) {
      confirmed.clear();
    }
    confirmed.add(call);
  }

  private HashedFile localCopy(RunEntry run, Blob file) throws IOException {
    Optional<HashedFile> cached = cache.get(file);
    if (cached.isPresent()) {
      return cached.get();
    }
    HashedFile copy = reader.download(run.name(), file).orElseThrow(() -> noSoundCopy(run));
    cache.add(copy);
    return copy;
  }

  private Unavailable noSoundCopy(RunEntry run) {
    return new Unavailable(
        layout.bucket().location()
            + " has no sound copy of a file of "
            + run.name()
            + ". A lost report is computed again; lost logs must be uploaded again");
  }
}
