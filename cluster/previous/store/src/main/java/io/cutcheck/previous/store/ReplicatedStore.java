package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on the nodes' own disks. All files of a run live on its replicas, three nodes by
 * default, and a write needs a majority of them.
 */
public final class ReplicatedStore implements RunStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedStore.class);
  private static final Duration WAIT_FOR_SOURCES = Duration.ofSeconds(15);
  private static final int FETCHED_AT_ONCE = 8;

  private final Catalog catalog;
  private final Peers peers;
  private final StoreSettings settings;
  private final ClusterTerms terms;
  private final ScratchFolder scratch;
  private final NodeDisk folders;
  private final LocalReplicas disk;
  private final GarbageCollector collector;
  private final ManifestReplicator manifests;
  private final ManifestUpdater updater;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final RepairQueue repairs;
  private final RepairThrottle throttle;
  private final ReplicaFetcher copies;
  private final Replicator replicator;
  private final ReplicaRepair repair;
  private final RetentionPolicy retention;
  private final RosterCopy roster;
  private final CatalogComparison comparison;
  private final boolean startedEmpty;

  /**
   * From a start without runs until the first {@link #bind}. Peers may bring copies meanwhile, and
   * those are of the present catalog, whichever one the folder last had.
   */
  private volatile boolean vacant;

  public ReplicatedStore(
      Path data, StoreSettings settings, Catalog catalog, Peers peers, BackgroundTasks tasks)
      throws IOException {
    this.tasks = tasks;
    clock = tasks.clock();
    repairs =
        new RepairQueue(clock, nodes -> Spread.isLastCopy(peers.live(nodes), peers.workers()));
    terms = new ClusterTerms(catalog, peers, settings, tasks);
    throttle = new RepairThrottle(clock);
    this.catalog = catalog;
    this.peers = peers;
    this.settings = settings;
    scratch = new ScratchFolder(data.resolve("tmp"), settings.reserveBytes(), clock);
    folders = NodeDisk.open(data.resolve("store"), scratch, clock);
    disk = folders.replicas();
    vacant = disk.runCount() == 0;
    startedEmpty = vacant && folders.notes().shelf().keys("").isEmpty();
    roster = new RosterCopy(catalog, peers, folders, terms, tasks);
    collector = new GarbageCollector(catalog, folders, peers.self().id());
    retention = new RetentionPolicy(catalog, terms);
    manifests = new ManifestReplicator(catalog, peers, folders, collector, retention, terms, tasks);
    comparison = new CatalogComparison(catalog, peers, terms, this::findLosses, tasks);
    updater = ManifestUpdater.listening(catalog, manifests, tasks);
    copies = new ReplicaFetcher(folders, scratch, peers, throttle, clock);
    replicator =
        new Replicator(
            peers,
            copies,
            collector,
            repairs,
            terms,
            new StallGuard(scratch.activity(), tasks),
            tasks);
    repair = new ReplicaRepair(catalog, peers, replicator, repairs, settings.repairAfter());
  }

  @Override
  public void bind() throws IOException {
    catalog.requireStore(Catalog.DISKS);
    terms.follow();
    if ((vacant || disk.runCount() == 0)
        && disk.isForeignTo(catalog)
        && catalog.runs().count() > 0
        && !roster.showsSameCluster()) {
      // It comes from another cluster, whose suites must not pass for this one's in a rebuild.
      Path file = folders.sharedRecords();
      if (Files.exists(file)) {
        Files.move(
            file,
            file.resolveSibling(file.getFileName() + ".foreign"),
            StandardCopyOption.REPLACE_EXISTING);
      }
      folders.notes().forget(Note.Kind.REJECTION); // The others can't hit this cluster's runs.
    }
    if (vacant) {
      disk.mark(catalog.id());
      vacant = false;
    }
    roster.follow();
    disk.bindTo(catalog);
    roster.awaitMembers();
    roster.requireNoLoss();
    terms.promise();
    catalog.olderHolders().remove(List.of(peers.self().id()));
    comparison.compareBeforeServing();
    roster.requireNoLoss(); // That may have taken seconds.
  }

  /** Puts back what can only keep a batch from passing, and notes the rest for a rebuild. */
  private void findLosses() throws IOException {
    catalog.missing().note(collector.manifestsThatDiffer(), settings.retention());
    recallSuites();
    folders.notes().restoreRejections(catalog, retention);
    // Last, since one may have cleared those rejections.
    folders.notes().noteLostCalls(catalog, retention);
  }

  /** Or a bare name would mean the text before an edit that a restore has lost. */
  private void recallSuites() throws Unavailable {
    try {
      manifests.recallOwnSuites();
    } catch (Unavailable e) {
      throw e;
    } catch (IOException e) {
      LOG.warn(
          "can't read {}, and other nodes have copies: {}", folders.sharedRecords(), e.toString());
    }
  }

  @Override
  public boolean isBound() {
    return !roster.awaitsRebuild();
  }

  @Override
  public void start() {
    updater.start();
    comparison.start();
    new StoreMaintenance(
            catalog, peers, folders, manifests, repairs, repair, collector, retention, settings,
            terms, tasks)
        .start();
    new DrainWatcher(catalog, peers, this::drainChanged).start(tasks);
    new AbsentHolders(catalog, peers, terms, tasks).start();
    retention.startClock(peers, tasks);
  }

  private void drainChanged(String node) {
    repairs.joined(node);
    roster.noteDrain();
  }

  /**
   * Replaces the copies that this node's disk may have lost, so that once it says it is ready the
   * next machine may be taken down. In a large cluster reading the whole catalog, or asking all
   * nodes, would cost too much; there the others send runs and notes when they see this one join.
   */
  @Override
  public void catchUp() throws IOException, InterruptedException {
    catalog.catchUp();
    long began = clock.nanoTime();
    renewSharedRecords();
    long shared = clock.since(began).toMillis();
    List<String> stale = staleManifests();
    whileAdvancing(stale, this::renewManifest);
    LOG.info(
        "renewing the shared records took {} ms, and {} manifests {} ms",
        shared,
        stale.size(),
        clock.since(began).toMillis() - shared);
    if (peers.isLarge()) {
      return;
    }
    new NoteReplicator(peers, folders.notes(), tasks)
        .awaitHandOvers(catalog, startedEmpty ? WAIT_FOR_SOURCES : Peers.POLL_TIMEOUT);
    var owed = new ArrayList<String>();
    for (var some :
        catalog.runs().names().stream()
            .gather(Gatherers.windowFixed(RunTable.READS_AT_ONCE))
            .toList()) {
      for (RunEntry run : catalog.runs().readAll(some)) {
        int files = disk.files(run.name()).size();
        if (owes(run) || files > 0 && files <= run.checks()) {
          owed.add(run.name());
        }
      }
    }
    LOG.info("the disk has {} runs, and may lack files of {}", disk.runCount(), owed.size());
    owed.forEach(run -> repairs.lacking(run, WAIT_FOR_SOURCES));
    whileAdvancing(owed, this::fetch);
  }

  /** Repeats the step for the runs that it returns, until none is left or none gets done. */
  private void whileAdvancing(List<String> runs, Function<String, Optional<String>> step)
      throws Unavailable, InterruptedException {
    List<String> left = runs;
    long progressAt = clock.nanoTime();
    while (!left.isEmpty() && clock.nanoTime() - progressAt < WAIT_FOR_SOURCES.toNanos()) {
      int before = left.size();
      left =
          left.stream()
              .gather(Gatherers.mapConcurrent(FETCHED_AT_ONCE, step))
              .flatMap(Optional::stream)
              .toList();
      catalog.catchUp(); // Without the catalog, no progress says nothing about the sources.
      progressAt = left.size() < before ? clock.nanoTime() : progressAt;
      clock.sleep(Duration.ofMillis(left.isEmpty() ? 0 : 500));
    }
  }

  /** The runs that have changed since this disk last heard of them. */
  private List<String> staleManifests() throws IOException {
    String id = catalog.id();
    var stale = new ArrayList<String>();
    for (var some :
        disk.runs().stream().gather(Gatherers.windowFixed(RunTable.READS_AT_ONCE)).toList()) {
      for (RunEntry run : catalog.runs().readAll(some)) {
        try {
          if (run.exists()
              && folders.manifests().read(run.name()).filter(m -> m.isCurrent(run, id)).isEmpty()) {
            stale.add(run.name());
          }
        } catch (IOException e) {
          LOG.warn("can't read the manifest of {}: {}", run.name(), e.toString());
        }
      }
    }
    return stale;
  }

  /** Returns the run if that has failed. */
  private Optional<String> renewManifest(String run) {
    try {
      manifests.refresh(run);
      return Optional.empty();
    } catch (IOException e) {
      LOG.debug("can't renew the manifest of {} now", run, e);
      return Optional.of(run);
    }
  }

  /** Silent peers or full disks must not keep this node from serving. */
  private void renewSharedRecords() {
    try {
      manifests.renewSharedAtStart();
    } catch (IOException e) {
      LOG.warn("can't have the copies of the suites and issues renewed: {}", e.getMessage());
    }
  }

  /**
   * Fetches this node's own copy, and leaves the others to repair. Returns it if this node still
   * owes a copy.
   */
  private Optional<String> fetch(String run) {
    try {
      RunEntry entry = catalog.runs().read(run);
      List<String> replicas = entry.exists() ? entry.record().replicas() : List.of();
      if (replicas.contains(peers.self().id())) {
        // A last copy does not wait for this, since its holder has it fetched without a limit.
        boolean allPresent = peers.live(replicas).size() >= terms.copies();
        replicator.hold(
            new Hold(run, catalog.runs().files(entry), replicas, false).pacedIf(allPresent));
      } else if (owes(entry)) {
        repair.repair(run);
      }
      repairs.lacking(run, Duration.ZERO);
      return owes(catalog.runs().read(run)) ? Optional.of(run) : Optional.empty();
    } catch (IOException e) {
      LOG.debug("can't fetch {} now", run, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.of(run);
  }

  private boolean owes(RunEntry run) throws IOException {
    RunRecord record = run.record();
    if (!run.exists() || scratch.freeBytes() < record.trace().bytes()) {
      return false;
    }
    return record.replicas().contains(peers.self().id())
        ? !disk.files(run.name()).contains(record.trace())
            || startedEmpty && !collector.hasManifest(run.name())
        : record.replicas().size() < terms.copies();
  }

  @Override
  public List<String> storeTrace(String run, HashedFile trace, Optional<String> hasBytes)
      throws IOException, InterruptedException {
    // Read after the caller's fence, so a later change of the list fails its commit.
    Set<String> draining = catalog.draining().nodes();
    if (draining.contains(peers.self().id())) {
      throw new Unavailable("this node is draining");
    }
    terms.refresh();
    folders.expectFirstUpload(run);
    disk.keep(run, trace);
    roster.noteRun();
    CrashPoint.UPLOAD_KEPT.reach();
    return replicator.place(run, trace.blob(), hasBytes, draining);
  }

  @Override
  public RunRecord confirmTrace(RunEntry run, HashedFile uploaded)
      throws IOException, InterruptedException {
    Blob trace = run.record().trace();
    StoredKnowledge known = StoredKnowledge.NONE;
    try {
      secure(run, trace, false);
    } catch (Unavailable e) {
      if (!trace.equals(uploaded.blob())) {
        throw e;
      }
      // The replicas may have lost it, and here it is again.
      known = knowledgeOf(run);
      disk.keep(run.name(), uploaded);
      secure(run, trace, false);
    }
    // Peers are asked only if the logs were gone, so that a silent one holds up no other upload.
    return known
        .and(collector.knowledgeOf(run.name()))
        .acknowledgeable(run.record(), tasks.random());
  }

  @Override
  public RunRecord preparePin(RunEntry run, boolean pinned)
      throws IOException, InterruptedException {
    StoredKnowledge known = knowledgeOf(run);
    if (pinned && known.deleted()) {
      try {
        secure(run, run.record().trace(), false);
      } catch (Unavailable e) {
        throw new Unavailable(
            run.name()
                + " was deleted since the state that the catalog was restored to, and its logs"
                + " can't be confirmed; upload them again",
            e);
      }
    }
    return known.withPin(run.record(), pinned, tasks.random());
  }

  @Override
  public StoredKnowledge prepareDeletion(RunEntry run) throws IOException {
    // An older version that returns would obey the tombstone, whatever its manifests know.
    if (!retention.isOver(catalog.missing().unmixedSince(), catalog.clock().now())) {
      Roster all = catalog.roster().read();
      List<String> absent = all.holders(node -> peers.find(node).isEmpty());
      if (all.mayHaveOnlyCopies(absent, terms.copies())) {
        throw new Unavailable(
            "%s may be of an older version, and know of a pin of %s. Start them, or give them up with \"cutcheck cluster rebuild --force\""
                .formatted(String.join(", ", absent), run.name()));
      }
    }
    var older = new OlderHolders(catalog, peers, terms, retention, manifests);
    return manifests.knowledgeOfMajority(run).and(older.hear(run));
  }

  @Override
  public Blob save(RunEntry run, byte[] bytes) throws IOException, InterruptedException {
    try (HashedFile spool = scratch.spool(new ByteArrayInputStream(bytes), bytes.length)) {
      disk.keep(run.name(), spool);
      secure(run, spool.blob(), true);
      return spool.blob();
    }
  }

  /**
   * Has a majority of the replicas confirm the file. If too few are left, the next try finds more.
   */
  private void secure(RunEntry run, Blob file, boolean justKept)
      throws IOException, InterruptedException {
    try {
      replicator.spread(run, file, justKept, peers.workers());
    } catch (Unavailable e) {
      repair.repair(run.name(), false);
      RunEntry now = catalog.runs().read(run.name());
      if (now.version() == run.version()) {
        List<Member> live = peers.live(run.record().replicas());
        if (!justKept || Spread.survivesOneLoss(live, peers.workers())) {
          throw e;
        }
        // No other machine takes the run now. Its reports are no less safe there than its logs.
        replicator.spread(run, file, true, live);
      }
      // If the replicas have changed, a change from the old entry can't commit, and will be redone.
    }
  }

  @Override
  public boolean mayHaveOlderNodes() {
    return terms.mayHaveOlderNodes();
  }

  @Override
  public void delete(String name) throws IOException {
    RunEntry run = catalog.runs().read(name);
    List<Long> lost = run.exists() ? knowledgeOf(run).lostCalls() : List.of();
    Optional<RunEntry> deleted = catalog.deleteRun(name, lost);
    deleted.ifPresent(_ -> LOG.info("{} is deleted", name));
    try {
      catalog.notes().awaitDeletionsOf(name);
    } finally {
      deleted.ifPresent(this::collectGarbage); // A full disk needs that most.
    }
  }

  @Override
  public StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    return manifests.knowledgeOf(run);
  }

  @Override
  public void collectGarbage(RunEntry run) {
    for (Member replica : peers.live(run.record().replicas())) {
      peers.tell(replica, "/peer/review/" + run.name());
    }
  }

  @Override
  public <T> T read(RunEntry run, Blob file, CopyReader<T> reader) throws IOException {
    return copies.read(run.name(), file, sources(run), reader);
  }

  @Override
  public <T> T readOnce(RunEntry run, Blob file, CopyReader<T> reader) throws IOException {
    return copies.readOnce(run.name(), file, run.record().replicas(), reader);
  }

  @Override
  public byte[] bytes(RunEntry run, Blob file) throws IOException {
    return copies.bytes(run.name(), file, sources(run));
  }

  /**
   * The first replica comes last. It had the run's first check, so when another node needs the
   * files the reason is often that it is busy, or has just died and is not known to have.
   */
  private static List<String> sources(RunEntry run) {
    var replicas = new ArrayList<>(run.record().replicas());
    Collections.rotate(replicas, -1);
    return replicas;
  }

  @Override
  public List<String> nodesFor(RunEntry run) {
    return run.record().replicas();
  }

  @Override
  public int copies() {
    return terms.copies();
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public void avoid(String node) {
    replicator.spare(node);
  }

  @Override
  public void limitRepair(
      long bytesASecond, BooleanSupplier whileBusy, BooleanSupplier coresInUse) {
    throttle.limit(bytesASecond, whileBusy, coresInUse);
  }

  @Override
  public ScratchFolder scratch() {
    return scratch;
  }

  @Override
  public List<Path> writtenFolders() {
    return List.of(scratch.folder(), disk.folder(), folders.manifests().folder());
  }

  @Override
  public StoreStatus status() {
    return new StoreStatus(
        disk.runCount(),
        disk.bytes(),
        scratch.freeBytes(),
        repairs.lackingRuns(),
        disk.damaged(),
        folders.setAside().acknowledgedRuns(),
        false,
        false);
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    var replicas =
        new ReplicaEndpoints(
            catalog,
            collector,
            disk,
            replicator,
            manifests,
            repairs,
            throttle,
            terms,
            () -> vacant);
    return Stream.of(replicas.all(), comparison.endpoints(), List.of(roster.endpoint()))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public RebuildSource rebuildSource() {
    return new DiskRebuildSource(
        catalog, peers, folders, replicator, repairs, collector, retention, roster);
  }

  /** This node's own copies. */
  public LocalReplicas disk() {
    return disk;
  }

  NodeDisk folders() {
    return folders;
  }

  Replicator replicator() {
    return replicator;
  }
}
