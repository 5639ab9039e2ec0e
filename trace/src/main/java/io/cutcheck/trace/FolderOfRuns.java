package io.cutcheck.trace;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A folder that has no log or manifest of its own, but a folder or a tar for each of its runs. */
public final class FolderOfRuns {
  private FolderOfRuns() {}

  /**
   * Its runs, in the order of their names. Empty unless one has all the processes of its neighbour,
   * or there is only one tar. Otherwise they may be the hosts of one run, whose parts must not pass
   * one by one.
   */
  public static List<Path> runsIn(Path folder) throws IOException {
    List<Path> children = childrenOf(folder);
    if (children.stream().map(FolderOfRuns::nameOf).anyMatch(Archive::isNameOfAPart)) {
      return List.of();
    }
    var runs = new ArrayList<Path>();
    for (Path child : children) {
      if (mayBeRun(child)) {
        runs.add(child);
      }
    }
    Set<String> last = Set.of();
    for (Path run : runs) {
      Set<String> its = processesIn(run);
      if (!its.isEmpty()) {
        if (!last.isEmpty() && (its.containsAll(last) || last.containsAll(its))) {
          return runs;
        }
        last = its;
      }
    }
    boolean isOneTar = runs.size() == 1 && !last.isEmpty() && Files.isRegularFile(runs.getFirst());
    return isOneTar ? runs : List.of();
  }

  /** What is no proper run counts too, such as a link that leads nowhere, so that it is missed. */
  private static boolean mayBeRun(Path child) throws IOException {
    if (nameOf(child).startsWith(".")) {
      return !processesIn(child).isEmpty();
    }
    if (!Files.isRegularFile(child) || PackedFiles.isNamedLikeARun(nameOf(child))) {
      return true;
    }
    try (InputStream content = Files.newInputStream(child)) {
      return PackedFiles.beginsLikeATar(content);
    } catch (IOException _) {
      return true;
    }
  }

  private static Set<String> processesIn(Path run) throws IOException {
    var processes = new HashSet<String>();
    for (String name : fileNamesIn(run)) {
      if (Compression.of(name) instanceof Compression kind) {
        processes.add(kind.processOf(name));
      }
    }
    return processes;
  }

  private static List<String> fileNamesIn(Path run) throws IOException {
    if (!Files.isRegularFile(run)) {
      return childrenOf(run).stream().map(FolderOfRuns::nameOf).toList();
    }
    try (Archive tar = TarArchive.open(run, Limits.DEFAULT)) {
      return tar.entries().stream().map(Archive.Entry::name).toList();
    } catch (IOException | RejectedRun _) {
      return List.of(); // Its upload tells what is wrong.
    }
  }

  private static List<Path> childrenOf(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }
}
