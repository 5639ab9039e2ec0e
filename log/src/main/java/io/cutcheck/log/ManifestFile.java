package io.cutcheck.log;

import io.cutcheck.log.columns.ColumnFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A run's {@code manifest.json}, which several programs may write. It is replaced in one step, and
 * forgets nothing that it has said. The Python library has the same.
 */
final class ManifestFile {
  private static final String NAME = "manifest.json";

  private ManifestFile() {}

  /** For a run whose processes have all ended or been killed. */
  static void seal(Path folder) throws IOException {
    IncompleteMark.requireNoneIn(folder);
    Map<String, Long> lengths = new TreeMap<>();
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "{*.jsonl,[!.]*.cut}")) {
      for (Path log : logs) {
        boolean isJson = LogEncoding.of(log) == LogEncoding.JSON_LINES;
        lengths.put(
            LogEncoding.processOf(log),
            isJson ? LogRecovery.countEvents(log) : ColumnFile.seal(log));
      }
    }
    write(folder, lengths);
  }

  /**
   * Writes it if every log has its {@code end}, so it claims no more than those do. No lock is
   * needed: whoever has written looks again, and so mends what it may have overwritten.
   */
  static void sealIfAllEnded(Path folder) throws IOException {
    Optional<Map<String, Long>> written = Optional.empty();
    Optional<Map<String, Long>> seen = endsIn(folder);
    while (seen.isPresent() && !seen.equals(written)) {
      write(folder, seen.get());
      written = seen;
      seen = endsIn(folder);
    }
  }

  /** Empty if a log has not ended, lacks an event, or is compressed. */
  private static Optional<Map<String, Long>> endsIn(Path folder) throws IOException {
    List<Path> logs = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            folder, "[!.]*.{jsonl,jsonl.gz,jsonl.zst,jsonl.lacks-an-event,cut,cut.zst,cut.tape}")) {
      files.forEach(logs::add);
    }
    if (!logs.stream().allMatch(ManifestFile::isPlainLog)) {
      return Optional.empty();
    }
    Map<String, Long> lengths = new TreeMap<>();
    for (Path log : logs) {
      boolean isJson = LogEncoding.of(log) == LogEncoding.JSON_LINES;
      OptionalLong end = isJson ? LogRecovery.endOf(log) : ColumnFile.endOf(log);
      if (end.isEmpty()) {
        return Optional.empty();
      }
      lengths.put(LogEncoding.processOf(log), end.getAsLong());
    }
    return Optional.of(lengths);
  }

  private static boolean isPlainLog(Path file) {
    return file.toString().endsWith(LogEncoding.of(file).suffix) && Files.isRegularFile(file);
  }

  private static void write(Path folder, Map<String, Long> lengths) throws IOException {
    Path file = folder.resolve(NAME);
    Map<String, Long> all = new TreeMap<>(lengths);
    Map<String, Object> manifest;
    try {
      manifest = MiniJsonReader.readObject(Files.exists(file) ? Files.readString(file) : "{}");
      ((Map<?, ?>) manifest.getOrDefault("processes", Map.of()))
          .forEach((process, events) -> all.merge((String) process, (Long) events, Math::max));
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ClassCastException e) {
      throw new IllegalStateException(file + " is no manifest; mend or remove it", e);
    }
    manifest.put("processes", all);
    StringBuilder text = new StringBuilder();
    MiniJsonWriter.write(manifest, text);
    Path draft = folder.resolve("." + UUID.randomUUID() + ".tmp");
    try {
      Files.writeString(draft, text.append('\n'));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
