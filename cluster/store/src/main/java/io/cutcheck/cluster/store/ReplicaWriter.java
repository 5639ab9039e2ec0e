package io.cutcheck.cluster.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stores new files on the disks: it chooses their replicas, and discards every other copy that it
 * has caused. The stamp comes with the drain list that it goes by, and a later drain raises the
 * fence above it.
 */
final class ReplicaWriter {
  private static final Duration SPARE_FOR = Duration.ofSeconds(10);

  private static final int MOST_BYTES_SENT_ALONG = 256 << 10;

  private final Peers peers;
  private final LocalReplicas disk;
  private final Replicator replicator;
  private final ClusterTerms terms;
  private final Fence fence;
  private final BackgroundTasks tasks;
  private final Cache<String, Boolean> spared;

  ReplicaWriter(LocalReplicas disk, Replicator replicator, Fence fence) {
    this.disk = disk;
    this.replicator = replicator;
    this.fence = fence;
    peers = replicator.peers();
    terms = replicator.terms();
    tasks = replicator.tasks();
    spared =
        Caffeine.newBuilder()
            .ticker(tasks.clock()::nanoTime)
            .expireAfterWrite(SPARE_FOR)
            .executor(Runnable::run)
            .build();
  }

  /** What a file is. All but an upload may use a disk's reserve. */
  enum Purpose {
    UPLOAD,
    SUCCESSOR,
    RESULT
  }

  /** For a while, new runs' copies go elsewhere if they can: the node has other bytes to move. */
  void spare(String node) {
    spared.put(node, true);
  }

  /**
   * This node comes first, and then the one that has the bytes already, unless that would waste a
   * zone or a machine.
   */
  List<StoredFile> storeTraces(
      List<RunStore.NewFile> traces, Optional<String> hasBytes, Purpose purpose, boolean small)
      throws IOException, InterruptedException {
    StoreView view = terms.forWriter(null);
    if (view.drains(peers.self().id())) {
      throw new Unavailable("this node is draining");
    }
    terms.requireSpan(view);
    var first = new ArrayList<>(List.of(peers.self()));
    hasBytes
        .flatMap(peers::find)
        .filter(node -> !peers.isSelf(node.id()))
        .filter(node -> !Spread.fallsShort(List.of(peers.self(), node), peers.workers(), 2))
        .ifPresent(first::add);
    return store(traces, view, first, purpose, small);
  }

  StoredFile save(String run, FileSlice logs, HashedFile file)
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
    Set<String> busy = Set.copyOf(spared.asMap().keySet());
    nodes.addAll(staying(view, ReplicaPlacement.candidates(peers, run, first, busy)));
    String self = peers.self().id();
    List<String> sources =
        Stream.concat(Stream.of(self), nodes.stream().limit(terms.copies()).map(Member::id))
            .distinct()
            .toList();
    var request =
        Hold.of(name, files.get(name).blob(), view.stamp(), sources, Hold.Mode.WRITE)
            .with(small ? enclosed(files) : List.of(), purpose != Purpose.UPLOAD);
    boolean isTrace = purpose != Purpose.RESULT;
    var unneeded = new LinkedHashSet<>(List.of(self));
    try (var _ = fence.hold(view.stamp())) {
      keep(files, name);
      if (isTrace) {
        CrashPoint.UPLOAD_KEPT.reach();
      }
      List<String> replicas;

      try {
        replicas = replicator.gather(request, nodes, view.layout()::isSpannedBy, true, unneeded);
      } catch (Unavailable e) {
        if (isTrace || first.isEmpty() || view.layout().isSpannedBy(first)) {
          throw e;
        }
        // No other machine takes the run now. Its reports are no less safe there than its logs.
        replicas = replicator.gather(request, first, _ -> true, true, unneeded);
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
      if (unneeded.contains(self) && disk.unchecked(name).isEmpty()) {
        unneeded.remove(self);
      }
      files.forEach((each, file) -> fence.discard(each, file.blob(), List.copyOf(unneeded)));
    }
  }

  private static List<Hold.Enclosed> enclosed(Map<FileName, HashedFile> files) throws IOException {
    var enclosed = new ArrayList<Hold.Enclosed>();
    for (var file : files.entrySet()) {

      enclosed.add(new Hold.Enclosed(file.getKey(), file.getValue().content()));
    }
    return enclosed;
  }

  private void keep(Map<FileName, HashedFile> files, FileName name) throws Unavailable {
    try {
      disk.keep(files, name.stamp());
    } catch (IOException e) {
      throw new Unavailable("this node can't store " + name.run() + ": " + e.getMessage(), e);
    }
  }

  private static List<Member> staying(StoreView view, List<Member> nodes) {
    return view.drain().nodes().isEmpty()
        ? nodes
        : nodes.stream().filter(node -> !view.drains(node.id())).toList();
  }
}
