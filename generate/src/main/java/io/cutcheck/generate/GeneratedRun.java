package io.cutcheck.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;

/**
 * A run in memory, with its suite and the truth.
 *
 * @param logs each file's bytes by its name
 * @param cuts the number of consistent cuts, where the construction gives it
 */
public record GeneratedRun(
    Recipe recipe,
    SortedMap<String, byte[]> logs,
    List<GeneratedQuery> queries,
    OptionalLong cuts) {
  /** The text of {@code suite.toml}. */
  public String suite() {
    return queries.stream().map(GeneratedQuery::toml).collect(joining("\n"));
  }

  /** The text of {@code expected.json}: each query's status, or the code of a broken run. */
  public String expected() {
    return recipe
        .damage()
        .map(damage -> "{\"rejected\": \"" + damage.code() + "\"}\n")
        .orElseGet(
            () ->
                queries.stream()
                    .map(GeneratedQuery::json)
                    .collect(joining(",\n  ", "{\n  ", "\n}\n")));
  }

  /** Writes the logs, the suite and the truth into a folder that does not have them yet. */
  public Path writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (Map.Entry<String, byte[]> file : files().entrySet()) {
      Files.write(folder.resolve(file.getKey()), file.getValue(), StandardOpenOption.CREATE_NEW);
    }
    return folder;
  }

  /** Writes the same files as a tar, replacing any that is there. */
  public Path writeTar(Path path) throws IOException {
    try (var tar =
        new TarArchiveOutputStream(
            new BufferedOutputStream(Files.newOutputStream(path), 1 << 16))) {
      for (Map.Entry<String, byte[]> file : files().entrySet()) {
        TarArchiveEntry entry = new TarArchiveEntry(file.getKey());
        entry.setSize(file.getValue().length);
        entry.setModTime(0);
        tar.putArchiveEntry(entry);
        tar.write(file.getValue());
        tar.closeArchiveEntry();
      }
    }
    return path;
  }

  private SortedMap<String, byte[]> files() {
    SortedMap<String, byte[]> files = new TreeMap<>(logs);
    files.put("suite.toml", suite().getBytes(UTF_8));
    files.put("expected.json", expected().getBytes(UTF_8));
    return files;
  }
}
