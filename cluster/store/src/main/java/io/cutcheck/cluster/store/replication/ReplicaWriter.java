package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Stores new files on the disks: it chooses their replicas, and discards every other copy that it
 * has caused. The stamp comes with the drain list that it goes by, and a later drain raises the
 * fence above it.
 */
public final class ReplicaWriter {

  /**
   * For so long this node's own sync comes first, since its failure spares the peers their work.
   */
  private static final Duration USUAL_SYNC = Duration.ofMillis(250);

  private static final long SYNCED_BYTES_A_MILLISECOND = 200_000;
  private static final int LARGE_UPLOADS_AT_ONCE = 2;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final int MOST_BYTES_SENT_ALONG = 256 << 10;

  private final Peers peers;
  private final LocalReplicas disk;
  private final Replicator replicator;
  private final StoragePolicy terms;
  private final Fence fence;
  private final BackgroundTasks tasks;
  private final ScratchFolder scratch;

  /** Many copies at once would all be late, and each would then be sent to a spare too. */
  private final Semaphore turns = new Semaphore(LARGE_UPLOADS_AT_ONCE, true);

  private final AtomicInteger largeUploads = new AtomicInteger();
  private volatile Duration lastWait = Duration.ZERO;
  private volatile boolean stopping;

  public ReplicaWriter(
      LocalReplicas disk, ScratchFolder scratch, Replicator replicator, Fence fence) {
    this.scratch = scratch;
    this.disk = disk;
    this.replicator = replicator;
    this.fence = fence;
    peers = replicator.peers();
    terms = replicator.terms();
    tasks = replicator.tasks();
  }

  /** What a file is. All but an upload may use a disk's reserve. */
  public enum Purpose {
    UPLOAD,
    SUCCESSOR,
    RESULT
  }

  public void stopTakingRuns() {
    stopping = true;
  }

  public List<StoredFile> storeTraces(List<RunStore.NewFile> traces, Purpose purpose, boolean small)
      throws IOException, InterruptedException {
    if (small || purpose != Purpose.UPLOAD) {
      return place(traces, purpose, small);
    }
    long start = tasks.clock().nanoTime();
    largeUploads.incrementAndGet();
    boolean hasTurn = false;
    try {
      hasTurn = tasks.clock().<Boolean>await(LONGEST_WAIT, turns::tryAcquire);
      lastWait = tasks.clock().since(start);
      if (!hasTurn) {
        throw behind();
      }
      return place(traces, purpose, false);
    } finally {
      largeUploads.decrementAndGet();
      turns.release(hasTurn ? 1 : 0);
    }
  }

  public void requireShortLine() throws Unavailable {
    if (largeUploads.get() > LARGE_UPLOADS_AT_ONCE
        && lastWait.compareTo(LONGEST_WAIT.dividedBy(2)) > 0) {
      throw behind();
    }
  }

  private static Unavailable behind() {
    return new Unavailable(
        "this node gets uploads faster than it can store them; send some to others");
  }

  /** This node comes first. If it takes no runs now, it only has the others fetch the files. */
  private List<StoredFile> place(List<RunStore.NewFile> traces, Purpose purpose, boolean small)
      throws IOException, InterruptedException {
    StoreView view = terms.forWriter(null);
    boolean drains = view.drains(peers.self().id());
    if (drains && purpose == Purpose.SUCCESSOR) {
      throw new Unavailable("this node is draining");
    }
    terms.requireSpan(view);
    boolean isFull = scratch.freeBytes() == 0;
    if (purpose == Purpose.SUCCESSOR || !drains && !stopping && !isFull && peers.isWorker()) {
      return store(traces, view, List.of(peers.self()), purpose, small);
    }
    try {
      return store(traces, view, List.of(), purpose, small);
    } catch (Unavailable e) {
      throw isFull ? new Unavailable("this node's disk is full, and " + e.getMessage(), e) : e;
    }
  }

  public StoredFile save(String run, FileSlice logs, HashedFile file)
      throws IOException, InterruptedException {
    StoreView view = terms.forWriter(logs.file());
    terms.requireSpan(view);
    FileRow row = view.file();
    List<Member> near =
        peers.live(row == null ? List.of() : row.replicas()).stream()
            .sorted(Comparator.comparing(node -> !peers.isSelf(node.id())))
            .toList();
    return store(
            List.of(new RunStore.NewFile(run, file)),
            view,
            near,
            Purpose.RESULT,
            file.blob().bytes() <= MOST_BYTES_SENT_ALONG)
        .getFirst();
  }

  /** Several files must be small. They get the same replicas, and go there in one call. */
  private List<StoredFile> store(
      List<RunStore.NewFile> all,
      StoreView view,
      List<Member> preferred,
      Purpose purpose,
      boolean small)
      throws IOException, InterruptedException {
    var files = new LinkedHashMap<FileName, HashedFile>();
    all.forEach(
        it ->
            files.put(
                FileName.create(it.folder(), it.content().blob(), view.stamp(), tasks.random()),
                it.content()));
    FileName name = files.firstEntry().getKey();
    String run = name.run();
    List<Member> first = staying(view, preferred);
    var nodes = new ArrayList<>(first);
    String self = peers.self().id();
    nodes.addAll(staying(view, ReplicaPlacement.candidates(peers, run, first)));
    boolean onlyOffers = purpose == Purpose.UPLOAD && first.isEmpty();
    if (onlyOffers) {
      nodes.removeIf(node -> peers.isSelf(node.id()));
    }
    List<String> sources =
        Stream.concat(Stream.of(self), nodes.stream().limit(terms.copies()).map(Member::id))
            .distinct()
            .toList();
    var request =
        HoldRequest.of(name, files.get(name).blob(), view.stamp(), sources, HoldRequest.Mode.WRITE)
            .with(small ? enclosed(files) : List.of(), purpose != Purpose.UPLOAD);
    boolean isTrace = purpose != Purpose.RESULT;
    var unneeded = new LinkedHashSet<>(List.of(self));
    Future<Void> kept = null;
    try (var _ = fence.hold(view.stamp());
        var _ = disk.offer(onlyOffers ? files : Map.of())) {
      kept = onlyOffers ? null : keep(files, name);
      if (isTrace) {
        CrashPoint.UPLOAD_KEPT.reach();
      }
      BooleanSupplier isCrowded = () -> isTrace && !small && largeUploads.get() > 1;
      List<String> replicas;
      try {
        replicas =
            replicator.gather(
                request, nodes, view.layout()::isSpannedBy, kept, isCrowded, unneeded);
      } catch (Unavailable e) {
        if (isTrace || first.isEmpty() || !liesInOnePlace(view)) {
          throw e;
        }
        // No other machine takes the run now. Its reports are no less safe there than its logs.
        replicas = replicator.gather(request, first, _ -> true, kept, isCrowded, unneeded);
      }
      replicas.forEach(unneeded::remove);
      List<String> ownFirst =
          replicas.stream().sorted(Comparator.comparing(node -> !peers.isSelf(node))).toList();
      return files.entrySet().stream()
          .map(
              it ->
                  new StoredFile(
                      it.getKey().toString(), it.getValue().blob(), ownFirst, view.stamp()))
          .toList();
    } finally {
      if (unneeded.contains(self)
          && (kept == null || kept.isDone())
          && disk.unchecked(name).isEmpty()) {
        unneeded.remove(self);
      }
      files.forEach((each, file) -> fence.discard(each, file.blob(), List.copyOf(unneeded)));
    }
  }

  /** Of the view's file. A replica that is down may be anywhere. */
  private boolean liesInOnePlace(StoreView view) {
    List<Member> live = peers.live(view.file().replicas());
    return live.size() == view.file().replicas().size() && !view.layout().isSpannedBy(live);
  }

  private static List<HoldRequest.Enclosed> enclosed(Map<FileName, HashedFile> files)
      throws IOException {
    var enclosed = new ArrayList<HoldRequest.Enclosed>();
    for (var file : files.entrySet()) {

      enclosed.add(new HoldRequest.Enclosed(file.getKey(), file.getValue().content()));
    }
    return enclosed;
  }

  /** Begins this node's copy. If its sync is late, that goes on while the others are asked. */
  private Future<Void> keep(Map<FileName, HashedFile> files, FileName name)
      throws IOException, InterruptedException {
    // The caller may close its files before this ends.
    var own = new LinkedHashMap<FileName, HashedFile>();
    var ended = new CountDownLatch(1);
    Future<Void> kept = null;
    try {
      for (var file : files.entrySet()) {
        own.put(file.getKey(), scratch.duplicate(file.getValue()));
      }
      kept =
          tasks.submit(
              () -> {
                try {
                  disk.keep(own, name.stamp());
                  return null;
                } finally {
                  ended.countDown();
                  close(own);
                }
              });
      long bytes = files.values().stream().mapToLong(it -> it.blob().bytes()).sum();
      if (tasks
          .clock()
          .await(USUAL_SYNC.plusMillis(bytes / SYNCED_BYTES_A_MILLISECOND), ended::await)) {
        kept.get();
      }
      return kept;
    } catch (IOException | ExecutionException e) {
      Throwable why = e instanceof ExecutionException ? e.getCause() : e;
      throw new Unavailable("this node can't store " + name.run() + ": " + why.getMessage(), why);
    } finally {
      if (kept == null) {
        close(own);
      }
    }
  }

  private static void close(Map<FileName, HashedFile> files) throws IOException {
    for (HashedFile file : files.values()) {
      file.close();
    }
  }

  private static List<Member> staying(StoreView view, List<Member> nodes) {
    return view.drain().nodes().isEmpty()
        ? nodes
        : nodes.stream().filter(node -> !view.drains(node.id())).toList();
  }
}
