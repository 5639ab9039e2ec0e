package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Files that the catalog neither names nor remembers deleting, as {@code set-aside/RUN/HASH}. With
 * a manifest beside them, they were acknowledged and the catalog has lost them. Without one they
 * are most likely an abandoned upload. A rebuild adopts both, unless the {@link
 * UnacknowledgedFolder} knows that they are.
 *
 * <p>Callers that change a run's folder hold its lock in the {@link ManifestFolder}.
 */
final class SetAsideFolder {
  private static final String MANIFEST = "manifest-";

  /** Holds the cluster's clock at the time when files without a manifest were last added. */
  private static final String UNDESCRIBED = "undescribed-since";

  private final Path root;
  private final LocalReplicas disk;
  private final ScratchFolder scratch;
  private final Set<String> withManifests = ConcurrentHashMap.newKeySet();

  SetAsideFolder(Path store, LocalReplicas disk, ScratchFolder scratch) throws IOException {
    this.root = Files.createDirectories(store.resolve("set-aside"));
    this.disk = disk;
    this.scratch = scratch;
    DurableFiles.sync(store);
    for (String run : runs()) {
      if (!manifests(run).isEmpty()) {
        withManifests.add(run);
      }
    }
  }

  /** Adds the manifest, and those of its files that this node has. */
  void add(RunManifest manifest) throws IOException {
    ProtocolLog.released(manifest.run());
    link(manifest.run(), manifest.files());
    DurableFiles.write(fileOf(manifest), manifest);
    withManifests.add(manifest.run());
  }

  void addUndescribed(String run, Collection<Blob> files, long clock) throws IOException {
    link(run, files);
    DurableFiles.write(folder(run).resolve(UNDESCRIBED), clock);
  }

  /** Puts the file back among this node's replicas, if it is here and sound. */
  void restore(String run, Blob file) throws IOException {
    Path aside = folder(run).resolve(file.hash());
    if (!disk.files(run).contains(file) && Files.exists(aside)) {
      try (InputStream in = Files.newInputStream(aside);
          HashedFile copy = scratch.spool(in, Long.MAX_VALUE)) {
        if (copy.blob().equals(file)) {
          disk.keep(run, copy);
        }
      }
    }
  }

  List<String> runs() throws IOException {
    return DurableFiles.list(root).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(NameRule::isValid)
        .toList();
  }

  /** How many runs here were acknowledged once. */
  int acknowledgedRuns() {
    return withManifests.size();
  }

  List<RunManifest> manifests(String run) throws IOException {
    var manifests = new ArrayList<RunManifest>();
    for (Path file : DurableFiles.list(folder(run))) {
      if (file.getFileName().toString().startsWith(MANIFEST)) {
        DurableFiles.read(file, RunManifest.class).ifPresent(manifests::add);
      }
    }
    return manifests;
  }

  Optional<Long> undescribedSince(String run) throws IOException {
    return DurableFiles.read(folder(run).resolve(UNDESCRIBED), Long.class);
  }

  Map<Blob, Path> files(String run) throws IOException {
    var files = new LinkedHashMap<Blob, Path>();
    for (Path file : DurableFiles.list(folder(run))) {
      if (Blob.isHash(file.getFileName().toString())) {
        files.put(new Blob(file.getFileName().toString(), Files.size(file)), file);
      }
    }
    return files;
  }

  /**
   * Removes everything of the run but these manifests, their files and, if asked, all other files.
   */
  void retainOnly(String run, List<RunManifest> kept, boolean undescribedToo) throws IOException {
    var spared = new HashSet<Path>();
    for (RunManifest manifest : kept) {
      manifest.files().forEach(file -> spared.add(folder(run).resolve(file.hash())));
    }
    for (Path file : DurableFiles.list(folder(run))) {
      boolean stays =
          file.getFileName().toString().startsWith(MANIFEST)
              ? DurableFiles.read(file, RunManifest.class).filter(kept::contains).isPresent()
              : undescribedToo || spared.contains(file);
      if (!stays) {
        Files.delete(file);
      }
    }
    if (kept.isEmpty()) {
      withManifests.remove(run);
      if (!undescribedToo) {
        Files.deleteIfExists(folder(run));
      }
    }
  }

  private void link(String run, Collection<Blob> files) throws IOException {
    Path folder = Files.createDirectories(folder(run));
    for (Blob file : files) {
      Path stored = disk.path(run, file);
      Path aside = folder.resolve(file.hash());
      // One that was disowned may be back and sound, but must not replace a better one.
      if (!Files.notExists(stored) && (disk.files(run).contains(file) || Files.notExists(aside))) {
        DurableFiles.link(stored, aside);
      }
    }
    DurableFiles.sync(folder);
    DurableFiles.sync(root);
  }

  /** Named by what it holds and not by its bytes, which another version may write differently. */
  private Path fileOf(RunManifest manifest) {
    String content =
        manifest.record().nonce()
            + " "
            + manifest.record().batches()
            + manifest.record().annotations()
            + manifest.checks().keySet()
            + manifest.checks().values().stream().map(CheckRecord::turns).toList()
            + manifest.files().stream().map(Blob::hash).toList();
    return folder(manifest.run()).resolve(MANIFEST + Sha256.of(content.getBytes(UTF_8)).hash());
  }

  private Path folder(String run) {
    return root.resolve(NameRule.require(run));
  }
}
