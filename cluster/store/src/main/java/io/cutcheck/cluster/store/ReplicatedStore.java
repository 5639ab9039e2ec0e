package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.cleanup.GarbageCollector;
import io.cutcheck.cluster.store.cleanup.Remover;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.disk.SiblingFiles;
import io.cutcheck.cluster.store.disk.StallGuard;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.repair.CatchUp;
import io.cutcheck.cluster.store.repair.DiskSweeper;
import io.cutcheck.cluster.store.repair.FileLoss;
import io.cutcheck.cluster.store.repair.RepairScan;
import io.cutcheck.cluster.store.repair.ReplicaRepair;
import io.cutcheck.cluster.store.repair.SpareCopies;
import io.cutcheck.cluster.store.repair.StoreMaintenance;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.RepairQueue;
import io.cutcheck.cluster.store.replication.RepairThrottle;
import io.cutcheck.cluster.store.replication.ReplicaFetcher;
import io.cutcheck.cluster.store.replication.ReplicaReader;
import io.cutcheck.cluster.store.replication.ReplicaWriter;
import io.cutcheck.cluster.store.replication.ReplicaWriter.Purpose;
import io.cutcheck.cluster.store.replication.Replicator;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The store on the nodes' own disks. Each file lives on its replicas, three nodes by default, and a
 * write needs a majority of them.
 */
final class ReplicatedStore implements RunStore {
  private final Catalog catalog;
  private final Peers peers;
  private final StoreSettings settings;
  private final BackgroundTasks tasks;
  private final ScratchFolder scratch;
  private final LocalReplicas disk;
  private final StoreViewReader views;
  private final StoragePolicy terms;
  private final Fence fence;
  private final RepairQueue repairs;
  private final RunsOfFiles lackingRuns;
  private final RepairThrottle throttle;
  private final ReplicaFetcher fetcher;
  private final HoldDispatcher holders;
  private final Replicator replicator;
  private final ReplicaWriter writer;
  private final ReplicaReader reader;
  private final RepairScan survey;
  private final StoreMaintenance maintenance;
  private final GarbageCollector collector;
  private final DiskSweeper sweeper;

  ReplicatedStore(
      Path data, StoreSettings settings, Catalog catalog, Peers peers, BackgroundTasks tasks)
      throws IOException {
    this.catalog = catalog;
    this.peers = peers;
    this.settings = settings;
    this.tasks = tasks;
    Clock clock = tasks.clock();
    String self = peers.self().id();
    scratch = new ScratchFolder(data.resolve("tmp"), settings.reserveBytes(), clock);
    disk = new LocalReplicas(data.resolve("store"), scratch.activity(), clock);
    views = new StoreViewReader(catalog, peers, Terms.DISKS, disk.mark());
    terms = new StoragePolicy(catalog, peers, views, settings, tasks);
    fence = new Fence(catalog, tasks);
    repairs = new RepairQueue(clock);
    lackingRuns = new RunsOfFiles(catalog);
    throttle = new RepairThrottle(clock);
    fetcher = new ReplicaFetcher(disk, scratch, peers, throttle, clock);
    holders =
        new HoldDispatcher(peers, disk, fetcher, views, new StallGuard(scratch.activity(), tasks));
    replicator = new Replicator(peers, holders, repairs, terms, tasks);
    writer = new ReplicaWriter(disk, scratch, replicator, fence);
    reader = new ReplicaReader(self, disk, scratch, fetcher, views, repairs);
    survey = new RepairScan(catalog, peers, disk, terms, repairs, settings, clock);
    var loss =
        new FileLoss(catalog, holders, repairs, new Repacker(catalog, this, peers, tasks), tasks);
    var repair =
        new ReplicaRepair(
            catalog, holders, terms, loss, settings.repairAfter(), new AtomicInteger());
    maintenance = new StoreMaintenance(views, survey, repair, tasks);
    var spares = new SpareCopies(holders, repairs);
    var remover = new Remover(views, self, disk, spares);
    collector = new GarbageCollector(catalog, fence, remover, tasks);
    sweeper = new DiskSweeper(catalog, fence, remover, spares, tasks);
  }

  @Override
  public void requireLocation() throws IOException {
    views.requireLocation();
  }

  @Override
  public void bind() throws IOException {
    terms.bind();
    disk.stamps().startedBefore(catalog.barrier());
  }

  @Override
  public List<String> ownersOfRuns() throws IOException {
    return disk.mark().ownersOfRuns();
  }

  @Override
  public void start() {
    terms.start();
    fence.start();
    maintenance.start();
    new Repacker(catalog, this, peers, tasks).start();
    tasks.repeat(
        "naming runs that lack a copy",
        Duration.ofSeconds(2),
        () -> lackingRuns.lookUp(repairs.lackingFiles()));
    collector.start(() -> true);
    sweeper.start(settings.retention().dividedBy(4));
  }

  @Override
  public void catchUp() throws IOException, InterruptedException {
    new CatchUp(survey, maintenance, views, scratch, tasks).run();
  }

  @Override
  public StoredFile storeTrace(String run, HashedFile trace)
      throws IOException, InterruptedException {
    return writer.storeTraces(List.of(new NewFile(run, trace)), Purpose.UPLOAD, false).getFirst();
  }

  @Override
  public StoredFile storeSuccessor(NewFile pack) throws IOException, InterruptedException {
    return writer.storeTraces(List.of(pack), Purpose.SUCCESSOR, false).getFirst();
  }

  @Override
  public List<StoredFile> storeTraces(List<NewFile> traces)
      throws IOException, InterruptedException {
    return writer.storeTraces(traces, Purpose.UPLOAD, true);
  }

  @Override
  public void requireShortLine() throws IOException {
    writer.requireShortLine();
  }

  @Override
  public void requireReplicas() throws IOException {
    if (peers.all().size() < terms.majority()) {
      throw new Unavailable(
          "fewer than %d nodes can store a run now. Start another node, or a lone one with --copies 1%s"
              .formatted(terms.majority(), terms.whyMoreCopies()));
    }
  }

  @Override
  public StoredFile save(String run, FileSlice logs, byte[] bytes)
      throws IOException, InterruptedException {
    try (HashedFile spool = scratch.spool(new ByteArrayInputStream(bytes), bytes.length)) {
      return writer.save(run, logs, spool);
    }
  }

  @Override
  public void discard(StoredFile file) {
    fence.discard(FileName.parse(file.name()), file.blob(), file.replicas());
  }

  @Override
  public void confirmTrace(FileSlice logs, HashedFile uploaded)
      throws IOException, InterruptedException {
    FileName file = FileName.parse(logs.file());
    try {
      confirm(file);
    } catch (Unavailable e) {
      // The replicas may have lost it, and here it is again.
      boolean same = uploaded.blob().hash().equals(file.hash());
      try (var _ = disk.stamps().use(file, catalog.position())) {
        if (same) {
          disk.keep(file, uploaded, 0);
        }
        // One run's logs don't make up for a pack, so the loss of that is not hastened.
        maintenance.mend(
            List.of(file),
            SliceReader.isWhole(logs)
                ? ReplicaRepair.Caller.UPLOAD
                : ReplicaRepair.Caller.BACKGROUND);
        confirm(file);
      } finally {
        fence.discard(file, uploaded.blob(), same ? List.of(peers.self().id()) : List.of());
      }
    }
  }

  /** Returns once a majority of the replicas have read the file through, and synced it. */
  private void confirm(FileName file) throws IOException, InterruptedException {
    StoreView view = terms.forWriter(file.toString());
    FileRow row = view.file();
    if (row == null) {
      throw new Unavailable("the logs of " + file.run() + " have just been lost or deleted");
    }
    var sources = new ArrayList<>(row.replicas());
    sources.add(peers.self().id());
    var request = HoldRequest.of(file, row.blob(), view.stamp(), sources, HoldRequest.Mode.WRITE);
    replicator.gather(
        request,
        peers.live(row.replicas()),
        view.layout()::isSpannedBy,
        null,
        () -> false,
        new ArrayList<>());
  }

  @Override
  public <T> T read(FileSlice slice, CopyReader<T> use) throws IOException {
    return reader.read(slice, use);
  }

  @Override
  public <T> T readOnce(FileSlice slice, CopyReader<T> use) throws IOException {
    return reader.readOnce(slice, use);
  }

  @Override
  public Optional<Path> uncheckedCopy(FileSlice slice) {
    return Optional.of(FileName.parse(slice.file()))
        .filter(_ -> SliceReader.isWhole(slice))
        .flatMap(disk::unchecked);
  }

  @Override
  public byte[] bytes(FileSlice slice) throws IOException {
    return reader.bytes(slice);
  }

  @Override
  public void searchBeside(FileName file, Predicate<byte[]> hasEnough) {
    new SiblingFiles(peers, disk).search(file, hasEnough);
  }

  @Override
  public List<String> nodesFor(FileRow logs) {
    return logs.replicas();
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
  public void stopTakingCopies() {
    fetcher.stopTakingCopies();
    writer.stopTakingRuns();
  }

  @Override
  public void limitRepair(
      long bytesASecond, BooleanSupplier whileBusy, BooleanSupplier coresInUse) {
    throttle.limit(bytesASecond, whileBusy, coresInUse);
  }

  @Override
  public void slowRepairWhile(BooleanSupplier uploadsAreLate) {
    throttle.yieldWhile(uploadsAreLate);
  }

  @Override
  public ScratchFolder scratch() {
    return scratch;
  }

  @Override
  public List<Path> writtenFolders() {
    return List.of(scratch.folder(), disk.folders().root());
  }

  @Override
  public StoreStatus status() {
    boolean counting = maintenance.isCounting(); // First, since it ends after the queue is filled.
    return new StoreStatus(
        disk.folders().runs(),
        disk.folders().files(),
        disk.folders().bytes(),
        scratch.freeBytes(),
        lackingRuns.of(repairs.lackingFiles()),
        counting,
        disk.damaged(),
        sweeper.runsSetAside(),
        false);
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    var all = new ArrayList<>(new ReplicaEndpoints(holders, survey, throttle).all());
    all.add(sweeper.endpoint());
    return all;
  }
}
