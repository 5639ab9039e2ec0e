package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The names whose files here all came with a first upload that has no manifest yet, as empty files
 * {@code unacknowledged/RUN}. An upload is acknowledged only with its manifest, so no rebuild makes
 * a run of them: the name may have been deleted since, which a lost catalog no longer knows.
 * Without this they could not be told from the runs of version 1.0, which have no manifest either.
 */
final class UnacknowledgedFolder {
  /** A name is noted before its file comes, which may take long. */
  private static final Duration AWAITED = Duration.ofHours(1);

  private final Path folder;
  private final Clock clock;
  private final Map<String, Long> notedAtNanos = new ConcurrentHashMap<>();

  UnacknowledgedFolder(Path store, Clock clock) throws IOException {
    this.folder = Files.createDirectories(store.resolve("unacknowledged"));
    this.clock = clock;
    DurableFiles.sync(store);
    for (Path file : DurableFiles.list(folder)) {
      String run = file.getFileName().toString();
      if (NameRule.isValid(run) && Files.isRegularFile(file) && Files.size(file) == 0) {
        notedAtNanos.put(run, clock.nanoTime());
      }
    }
  }

  void add(String run) throws IOException {
    Files.write(file(run), new byte[0]);
    DurableFiles.sync(folder);
    notedAtNanos.put(run, clock.nanoTime());
  }

  boolean contains(String run) {
    return notedAtNanos.containsKey(run);
  }

  void remove(String run) throws IOException {
    if (contains(run)) {
      Files.deleteIfExists(file(run));
      notedAtNanos.remove(run);
    }
  }

  /** Those whose file should have come by now. */
  List<String> overdue() {
    return notedAtNanos.entrySet().stream()
        .filter(noted -> clock.hasElapsed(AWAITED, noted.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private Path file(String run) {
    return folder.resolve(NameRule.require(run));
  }
}
