package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The cluster's records: runs, checks, job queues, suites and batches. Reads may lag a little,
 * unless they follow {@link #catchUp}.
 */
public final class Catalog {
  /** How often a writer reads and decides again, after losing a race, before it gives up. */
  public static final int ATTEMPTS = 20;

  /** The location of a store that is on the nodes' own disks. */
  public static final String DISKS = "the nodes' disks";

  private final RandomGenerator random;
  private final Znodes znodes;
  private final ReadBarrier barrier;
  private final RunTable runs;
  private final CheckTable checks;
  private final QueueTable queues;
  private final SuiteTable suites;
  private final BatchTable batches;
  private final ClusterClock clock;
  private final TombstoneTable tombstones;
  private final MarkTable marks;
  private final List<CatalogListener> listeners = new CopyOnWriteArrayList<>();

  public Catalog(ZnodeTree tree, Clock time) {
    this(tree, time, new SecureRandom());
  }

  /** The same, with ids that a simulation can repeat. */
  public Catalog(ZnodeTree tree, Clock time, RandomGenerator random) {
    this.random = random;
    znodes = new Znodes(tree);
    barrier = new ReadBarrier(znodes, time);
    checks = new CheckTable(znodes, time);
    clock = new ClusterClock(znodes, time);
    tombstones = new TombstoneTable(znodes, clock);
    marks = new MarkTable(znodes);
    runs = new RunTable(znodes, checks, tombstones, listeners);
    queues = new QueueTable(znodes);
    suites = new SuiteTable(znodes, listeners);
    batches = new BatchTable(znodes, tombstones, listeners, random);
  }

  /** Lays out a new catalog if there is none, and returns the id that tells it from any other. */
  public String open() throws Unavailable {
    if (znodes.read(CatalogPaths.ID).isEmpty()) {
      var paths =
          new ArrayList<>(List.of(CatalogPaths.SUITES, CatalogPaths.RUNS, CatalogPaths.JOBS));
      paths.addAll(List.of(CatalogPaths.BATCHES, CatalogPaths.ALARMS, CatalogPaths.BARRIER));
      paths.addAll(CatalogPaths.runShards());
      var operations = new ArrayList<ZnodeOp>();
      paths.forEach(path -> operations.add(znodes.create(path, null)));
      operations.add(znodes.create(CatalogPaths.CLOCK, 0L));
      var id = new UUID(random.nextLong(), random.nextLong());
      operations.add(znodes.create(CatalogPaths.ID, id.toString()));
      znodes.commit(operations);
    }
    if (znodes.read(CatalogPaths.DELETING).isEmpty() && runs.count() > 0) {
      olderVersions().see(random.nextLong());
      olderHolders().listIfNobodyHas();
    }
    // These came later, so a catalog may have all the rest without them.
    layOut(CatalogPaths.FILED, CatalogPaths.filedShards());
    layOut(CatalogPaths.ASKED, CatalogPaths.askedClasses());
    layOut(CatalogPaths.TOMBSTONES, CatalogPaths.tombstoneShards());
    layOut(CatalogPaths.ANNOTATIONS, CatalogPaths.annotationShards());
    layOut(CatalogPaths.MARKS, CatalogPaths.markShards());
    layOut(CatalogPaths.DOOMED, List.of());
    layOut(CatalogPaths.DELETING, List.of());
    layOut(CatalogPaths.BATCH_DELETIONS, List.of());
    layOut(CatalogPaths.CHECKPOINTS, List.of());
    layOut(CatalogPaths.LIMITS, List.of());
    layOut(CatalogPaths.ISSUES, List.of());
    layOut(CatalogPaths.PREDECESSORS, List.of());
    layOut(CatalogPaths.DRAINING, List.of());
    layOut(CatalogPaths.BINDINGS, List.of());
    return id();
  }

  private void layOut(String parent, List<String> children) throws Unavailable {
    if (znodes.read(parent).isEmpty()) {
      var paths = Stream.concat(Stream.of(parent), children.stream());
      znodes.commit(paths.map(path -> znodes.create(path, null)).toList());
    }
  }

  public OlderVersions olderVersions() {
    return new OlderVersions(znodes);
  }

  public BatchDeletionTable batchDeletions() {
    return new BatchDeletionTable(this);
  }

  public String id() throws Unavailable {
    return znodes
        .read(CatalogPaths.ID)
        .orElseThrow(() -> new Unavailable("the catalog is not laid out"))
        .as(String.class);
  }

  /**
   * Records where the cluster keeps its files, if nobody has yet.
   *
   * @throws WrongStore if it keeps them elsewhere
   */
  public void requireStore(String location) throws Unavailable {
    if (znodes.read(CatalogPaths.STORE).isEmpty()) {
      // A catalog of version 1.0 does not say.
      znodes.commit(znodes.create(CatalogPaths.STORE, runs.count() > 0 ? DISKS : location));
    }
    String recorded =
        znodes
            .read(CatalogPaths.STORE)
            .orElseThrow(() -> contended("the catalog"))
            .as(String.class);
    if (!recorded.equals(location)) {
      throw new WrongStore(recorded, location);
    }
  }

  /** The name of an object that the cluster's bucket has, and no other bucket of that name. */
  public Optional<String> bucketMark() throws Unavailable {
    return znodes.read(CatalogPaths.BUCKET_MARK).map(znode -> znode.as(String.class));
  }

  /** Records it, unless another than the expected one has been recorded. */
  public void markBucket(String mark, Optional<String> expected) throws Unavailable {
    Optional<Znode> old = znodes.read(CatalogPaths.BUCKET_MARK);
    if (old.map(znode -> znode.as(String.class)).equals(expected)) {
      znodes.commit(
          old.isEmpty()
              ? znodes.create(CatalogPaths.BUCKET_MARK, mark)
              : znodes.set(CatalogPaths.BUCKET_MARK, mark, old.get().version()));
    }
  }

  /** Deletes the run with all its records. Returns it as it was, or empty if there was none. */
  public Optional<RunEntry> deleteRun(String name) throws Unavailable {
    return deleteRun(name, List.of());
  }

  /** The same, and its note also names these calls, which only the store knows of. */
  public Optional<RunEntry> deleteRun(String name, List<Long> lostCalls) throws Unavailable {
    RunEntry deleted = null;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      catchUp();
      RunEntry run = runs.read(name);
      deleted = run.exists() ? run : deleted; // An attempt may succeed, and its reply be lost.
      if (!run.exists() || runs.deleteByName(run, lostCalls)) {
        return Optional.ofNullable(deleted);
      }
    }
    throw contended(name);
  }

  /**
   * Deletes all that the batch has besides its runs. It stays in being if some of those are left.
   */
  public void deleteBatch(String batch) throws Unavailable {
    batches.delete(batch, bindings().of(batch));
    if (batches.read(batch).isEmpty()) {
      bindings().remove(batch);
    }
  }

  /** Records that this catalog was rebuilt from the files of the one with that id. */
  public void addPredecessor(String id) throws Unavailable {
    znodes.commit(znodes.create(CatalogPaths.PREDECESSORS + "/" + id, null));
  }

  public boolean wasRebuilt() throws Unavailable {
    return !znodes.children(CatalogPaths.PREDECESSORS).isEmpty();
  }

  /** Whether files that were stored under the catalog with that id belong to this one. */
  public boolean succeeds(String id) throws Unavailable {
    return id().equals(id) || znodes.read(CatalogPaths.PREDECESSORS + "/" + id).isPresent();
  }

  public void addListener(CatalogListener listener) {
    listeners.add(listener);
  }

  /**
   * Changes whenever the catalog may have been restored or replaced, so it belongs in the key of a
   * cache.
   */
  public long session() {
    return znodes.tree().session();
  }

  /** See {@link ZnodeTree#connection}. */
  public long connection() {
    return znodes.tree().connection();
  }

  /** See {@link ZnodeTree#isExternal}. */
  public boolean isExternal() {
    return znodes.tree().isExternal();
  }

  /** After this, reads see everything that any node had committed before it was called. */
  public void catchUp() throws Unavailable {
    barrier.pass();
  }

  /** Fails if no new run would be recorded, so that its logs need not be stored first. */
  public void requireRoom() throws Unavailable {
    Fullness.FULL.refuseIfReached(znodes);
  }

  /** That of the smallest ZooKeeper server that is up. */
  public CatalogRoom room() throws Unavailable {
    return CatalogRoom.smallest(znodes);
  }

  public RunTransaction change(RunEntry run) {
    return new RunTransaction(znodes, runs, batches, checks, run, listeners);
  }

  List<CatalogListener> listeners() {
    return listeners;
  }

  RandomGenerator random() {
    return random;
  }

  Znodes znodes() {
    return znodes;
  }

  public RunTable runs() {
    return runs;
  }

  public CheckTable checks() {
    return checks;
  }

  public AdHocQuota asked() {
    return new AdHocQuota(znodes);
  }

  public CheckpointIndex checkpoints() {
    return new CheckpointIndex(znodes);
  }

  public LimitsTable limits() {
    return new LimitsTable(znodes);
  }

  public QueueTable queues() {
    return queues;
  }

  public SuiteTable suites() {
    return suites;
  }

  public SuiteBindingTable bindings() {
    return new SuiteBindingTable(znodes, clock, listeners);
  }

  public BatchTable batches() {
    return batches;
  }

  public TombstoneTable tombstones() {
    return tombstones;
  }

  public MarkTable marks() {
    return marks;
  }

  public IssueTable issues() {
    return new IssueTable(znodes, listeners);
  }

  public DrainTable draining() {
    return new DrainTable(znodes);
  }

  public BucketCountTable bucketCount() {
    return new BucketCountTable(znodes, CatalogPaths.BUCKET_COUNT);
  }

  /** Of what a catalog has acknowledged while it was behind its bucket. */
  public BucketCountTable interimCount() {
    return new BucketCountTable(znodes, CatalogPaths.INTERIM_COUNT);
  }

  public MissingRuns missing() {
    return new MissingRuns(this);
  }

  public AbsenceTable absences() {
    return new AbsenceTable(this);
  }

  public OlderHolderTable olderHolders() {
    return new OlderHolderTable(this);
  }

  public RosterTable roster() {
    return new RosterTable(znodes);
  }

  public TermsTable terms() {
    return new TermsTable(znodes);
  }

  public CatalogArchive archive() {
    return new CatalogArchive(this);
  }

  public NoteArchive notes() {
    return new NoteArchive(this);
  }

  public ClusterClock clock() {
    return clock;
  }

  public static Unavailable contended(Object what) {
    return new Unavailable("too many others are changing " + what + " at once");
  }
}
