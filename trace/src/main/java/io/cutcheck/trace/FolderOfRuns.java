package io.cutcheck.trace;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A folder that has no log of its own, but a folder or a tar for each of several runs. */
public final class FolderOfRuns {
  private FolderOfRuns() {}

  /**
   * Its runs, in the order of their names. Empty unless it surely has several. Subfolders in which
   * no process occurs twice may be the hosts of one run, whose parts must not pass one by one.
   */
  public static List<Path> runsIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !processesIn(folder).isEmpty() || !Files.isReadable(folder)) {
      return List.of();
    }
    List<Path> runs;
    try (Stream<Path> children = Files.list(folder)) {
      runs = children.filter(FolderOfRuns::mayBeRun).sorted().toList();
    }
    var processes = new HashSet<String>();
    for (Path run : runs) {
      if (!processesIn(run).stream().allMatch(processes::add)) {
        return runs;
      }
    }
    return processes.isEmpty() && runs.stream().anyMatch(FolderOfRuns::isTar) ? runs : List.of();
  }

  /** A link that leads nowhere counts, so that it is missed. */
  private static boolean mayBeRun(Path child) {
    return !child.getFileName().toString().startsWith(".")
        && (isTar(child) || !Files.isRegularFile(child));
  }

  private static boolean isTar(Path file) {
    String name = file.getFileName().toString();
    return Stream.of(".tar", ".tar.zst", ".tar.gz", ".tgz").anyMatch(name::endsWith);
  }

  private static Set<String> processesIn(Path folder) throws IOException {
    var processes = new HashSet<String>();
    if (Files.isDirectory(folder) && Files.isReadable(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
        for (Path file : files) {
          String name = file.getFileName().toString();
          if (Compression.of(name) instanceof Compression kind) {
            processes.add(kind.processOf(name));
          }
        }
      }
    }
    return processes;
  }
}
