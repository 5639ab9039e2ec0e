package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.cluster.common.NameRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** The manifests of this node's runs, as {@code manifests/RUN}. */
final class ManifestFolder {
  private final Path folder;
  private final UnacknowledgedFolder unacknowledged;
  private final List<ReentrantLock> locks = Stream.generate(ReentrantLock::new).limit(256).toList();

  ManifestFolder(Path store, UnacknowledgedFolder unacknowledged) throws IOException {
    this.unacknowledged = unacknowledged;
    folder = Files.createDirectories(store.resolve("manifests"));
    DurableFiles.sync(store);
  }

  Path folder() {
    return folder;
  }

  List<String> runs() throws IOException {
    return DurableFiles.list(folder).stream()
        .map(file -> file.getFileName().toString())
        .filter(NameRule::isValid)
        .toList();
  }

  /** Held by whoever reads a run's manifest in order to replace it. */
  ReentrantLock lock(String run) {
    return locks.get(Math.floorMod(run.hashCode(), locks.size()));
  }

  /** Empty if there is none, or if it is damaged. */
  Optional<RunManifest> read(String run) throws IOException {
    return DurableFiles.read(file(run), RunManifest.class);
  }

  void write(RunManifest manifest) throws IOException {
    DurableFiles.write(file(manifest.run()), manifest);
    unacknowledged.remove(manifest.run());
  }

  /**
   * Writes it, unless the present one has something that it lacks. Returns whether it is stored.
   */
  boolean replaceIfCovered(RunManifest manifest) throws IOException {
    ReentrantLock lock = lock(manifest.run());
    lock.lock();
    try {
      Optional<RunManifest> local = read(manifest.run());
      if (local.isPresent() && !local.get().isSupersededBy(manifest)) {
        return false;
      }
      if (!local.equals(Optional.of(manifest))) {
        write(manifest);
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  void delete(String run) throws IOException {
    Files.deleteIfExists(file(run));
  }

  private Path file(String run) {
    return folder.resolve(NameRule.require(run));
  }
}
