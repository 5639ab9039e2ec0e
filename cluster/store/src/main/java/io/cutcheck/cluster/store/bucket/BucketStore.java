package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.repair.LoseFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.StoreStatus;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.cleanup.GarbageCollector;
import io.cutcheck.cluster.store.cleanup.Remover;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on an object store. A file is durable once the bucket has confirmed it. Files have no
 * replicas among the nodes, so any node can take any job, and nodes may come and go freely.
 */
public final class BucketStore implements RunStore {
  private static final Logger LOG = LoggerFactory.getLogger(BucketStore.class);

  /** A run's jobs go to the same few nodes while they live, whose caches then have its trace. */
  private static final int PREFERRED_NODES = 3;

  private static final int PUT_AT_ONCE = 32;

  /** A node that is sent nothing can't prove itself, so it is tried again after this. */
  private static final Duration FAILURE_COUNTS_FOR = Duration.ofMinutes(2);

  private interface Put {
    void to(String key) throws IOException;
  }

  private final Bucket bucket;
  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final ScratchFolder scratch;
  private final StoreViewReader views;
  private final StoragePolicy terms;
  private final Fence fence;
  private final BucketFiles files;
  private final TraceCache cache;
  private final Repacker packs;
  private final Semaphore salvaging = new Semaphore(1);
  private final BucketMaintenance maintenance;

  /** Null if the last put of a file has succeeded. A bucket may refuse only the probe. */
  private volatile Long putFailedAtNanos;

  public BucketStore(
      Bucket bucket,
      Path data,
      StoreSettings settings,
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks)
      throws IOException {
    this.bucket = bucket;
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    scratch = new ScratchFolder(data.resolve("tmp"), settings.reserveBytes(), tasks.clock());
    views = new StoreViewReader(catalog, peers, bucket.location(), _ -> {});
    terms = new StoragePolicy(catalog, peers, views, settings, tasks);
    fence = new Fence(catalog, tasks);
    files = new BucketFiles(bucket);
    cache = new TraceCache(scratch);
    packs = new Repacker(catalog, this, peers, tasks);
    maintenance =
        new BucketMaintenance(
            bucket,
            catalog,
            peers,
            new GarbageCollector(
                catalog, fence, new Remover(views, FileTable.BUCKET, files, _ -> false), tasks),
            new BucketSweeper(catalog, views, fence, files, packs, tasks.clock()),
            settings,
            tasks);
  }

  @Override
  public void requireLocation() throws IOException {
    views.requireLocation();
  }

  @Override
  public void bind() throws IOException {
    terms.bind();
  }

  @Override
  public void start() {
    terms.start();
    fence.start();
    packs.start();
    maintenance.start(() -> !views.terms().storeId().isEmpty());
  }

  @Override
  public void catchUp() {
    // Nodes keep only a cache.
  }

  @Override
  public StoredFile storeTrace(String run, HashedFile trace) throws IOException {
    StoredFile file =
        store(run, trace.blob(), key -> bucket.put(key, trace.unchecked(), trace.blob()));
    CrashPoint.UPLOAD_KEPT.reach();
    return file;
  }

  @Override
  public List<StoredFile> storeTraces(List<NewFile> traces) throws IOException {
    var files = new ConcurrentHashMap<NewFile, StoredFile>();
    try {
      ParallelCalls.forEach(
          tasks, PUT_AT_ONCE, traces, it -> files.put(it, storeTrace(it.folder(), it.content())));
      return traces.stream().map(files::get).toList();
    } catch (Unavailable e) {
      files.values().forEach(this::discard);
      throw e;
    }
  }

  @Override
  public StoredFile save(String run, FileSlice logs, byte[] bytes) throws IOException {
    return store(run, Sha256.of(bytes), key -> bucket.put(key, bytes));
  }

  private StoredFile store(String run, Blob blob, Put put) throws IOException {
    long stamp = terms.forWriter(null).stamp();
    String name = FileName.create(run, blob, stamp, tasks.random()).toString();
    var file = new StoredFile(name, blob, List.of(), stamp);
    try (var _ = fence.hold(stamp)) {
      put.to(name);
      putFailedAtNanos = null;
      return file;
    } catch (IOException e) {
      putFailedAtNanos = tasks.clock().nanoTime();
      discard(file); // It may have landed all the same.
      throw e;
    }
  }

  @Override
  public void discard(StoredFile file) {
    fence.discard(FileName.parse(file.name()), file.blob(), List.of(FileTable.BUCKET));
  }

  @Override
  public void confirmTrace(FileSlice logs, HashedFile uploaded) throws IOException {
    FileName file = FileName.parse(logs.file());
    FileRow row = viewOf(file).file();
    if (row.blob().equals(uploaded.blob())) {
      // No delete has been sent for a key that is named.
      bucket.put(row.name(), uploaded.unchecked(), uploaded.blob());
      if (views.current(row.name()).file() == null) {
        fence.discard(file, row.blob(), List.of(FileTable.BUCKET));
        throw replaced(file);
      }
    } else if (!files.hasSound(row)) {
      throw noSoundCopy(file);
    }
  }

  @Override
  public <T> T read(FileSlice slice, CopyReader<T> use) throws IOException {
    try (HashedFile copy = localCopy(slice)) {
      return copy.read(use::read);
    }
  }

  @Override
  public <T> T readOnce(FileSlice slice, CopyReader<T> use) throws IOException {
    try (HashedFile copy = localCopy(slice)) {
      copy.requireSound();
      return use.read(copy.unchecked());
    }
  }

  @Override
  public byte[] bytes(FileSlice slice) throws IOException {
    Optional<byte[]> bytes = files.read(slice, SliceReader.toMemory(slice));
    if (bytes.isPresent()) {
      return bytes.get();
    }
    FileName file = FileName.parse(slice.file());
    StoreView view = viewOf(file);
    FileRow row = view.file();
    if (view.source() != null
        && !files.hasSound(row)
        && files.hasSound(view.source())
        && catalog.execute(new LoseFile(row, view.stamp()))) {
      LOG.warn("no copy is left of {}; it is computed again", file);
    }
    throw missed(file);
  }

  @Override
  public void searchBeside(FileName file, Predicate<byte[]> hasEnough) throws IOException {
    for (Bucket.ObjectInfo other : bucket.list(FileName.RUNS + "/" + file.run() + "/")) {
      if (other.bytes() <= Pack.MOST_BYTES
          && !other.key().equals(file.toString())
          && bucket
              .get(other.key(), in -> in.readNBytes(Pack.MOST_BYTES))
              .filter(hasEnough)
              .isPresent()) {
        return;
      }
    }
  }

  @Override
  public List<String> nodesFor(FileRow logs) {
    List<Member> workers = peers.workers().isEmpty() ? List.of(peers.self()) : peers.workers();
    return Peers.rank(FileName.parse(logs.name()).run(), workers).stream()
        .limit(PREFERRED_NODES)
        .map(Member::id)
        .toList();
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
  public Optional<String> ownFault() {
    return putFailedAtNanos instanceof Long failed
            && !tasks.clock().hasElapsed(FAILURE_COUNTS_FOR, failed)
            && maintenance.isRefusedAlone()
        ? Optional.of(
            bucket.location() + " takes other nodes' writes, but not this one's; see its log")
        : Optional.empty();
  }

  @Override
  public StoreStatus status() {
    return new StoreStatus(
        0,
        0,
        0,
        scratch.freeBytes(),
        maintenance.sweeper().runsMissing(),
        false,
        files.damaged(),
        maintenance.sweeper().runsSetAside(),
        maintenance.isUnreachable());
  }

  @Override
  public List<PeerEndpoint> endpoints() {
    return List.of(terms.endpoint());
  }

  private StoreView viewOf(FileName file) throws IOException {
    StoreView view = views.current(file.toString());
    if (view.file() == null) {
      throw replaced(file);
    }
    return view;
  }

  private HashedFile localCopy(FileSlice slice) throws IOException {
    Optional<HashedFile> cached = cache.get(slice.blob());
    if (cached.isPresent()) {
      return cached.get();
    }
    HashedFile copy =
        files
            .read(slice, SliceReader.toScratch(slice, scratch))
            .orElseThrow(() -> missed(FileName.parse(slice.file())));
    cache.add(copy);
    return copy;
  }

  /** The next sweep would try the same, but may be hours away. */
  private Unavailable missed(FileName file) {
    if (salvaging.tryAcquire()) {
      tasks.once(
          "salvaging a pack",
          () -> {
            try {
              packs.salvage(viewOf(file).file());
            } finally {
              salvaging.release();
            }
          });
    }
    return noSoundCopy(file);
  }

  private static Unavailable replaced(FileName file) {
    return new Unavailable("a file of " + file.run() + " has just been replaced or deleted");
  }

  private Unavailable noSoundCopy(FileName file) {
    return new Unavailable(
        bucket.location()
            + " has no sound copy of a file of "
            + file.run()
            + ". A lost report is computed again; lost logs must be uploaded again");
  }
}
