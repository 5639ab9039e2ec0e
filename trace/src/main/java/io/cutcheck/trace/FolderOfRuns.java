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
   * Its runs, in the order of their names. Empty if it is one run itself, or no folder in it has
   * all the processes of its neighbour: then they are that run's hosts, and it is rejected.
   *
   * @throws AmbiguousRuns if it can be read both as one run and as several
   */
  public static List<Path> runsIn(Path folder) throws IOException, AmbiguousRuns {
    if (childrenOf(folder).stream().map(FolderOfRuns::nameOf).anyMatch(Archive::isNameOfAPart)) {
      requireNoOtherRunIn(folder);
      return List.of();
    }
    List<Path> runs = everyRunIn(folder);
    if (runs.stream().map(run -> RunCopies.stemOf(nameOf(run))).distinct().count() == 1) {
      for (Path run : runs) {
        if (isTarWithLogs(run)) {
          return runs;
        }
      }
    }
    if (!repeatProcesses(runs)) {
      return List.of();
    }
    if (!RunsOrHosts.areRuns(runs)) {
      throw new AmbiguousRuns(
          "%s may hold several runs, or the hosts of one run whose logs have the same names. If they are runs, give '%s', with the quotes. If they are hosts, put their logs in one folder, each under its own process's name"
              .formatted(folder, folder.resolve("*")));
    }
    return runs;
  }

  /** All that may be a run, in a folder that is known to hold runs, in the order of their names. */
  public static List<Path> everyRunIn(Path folder) throws IOException {
    var runs = new ArrayList<Path>();
    for (Path child : childrenOf(folder)) {
      if (mayBeRun(child)) {
        runs.add(child);
      }
    }
    return runs;
  }

  private static boolean repeatProcesses(List<Path> runs) throws IOException {
    Set<String> last = Set.of();
    for (Path run : runs) {
      Set<String> its = processesIn(run);
      if (!its.isEmpty()) {
        if (!last.isEmpty() && (its.containsAll(last) || last.containsAll(its))) {
          return true;
        }
        last = its;
      }
    }
    return false;
  }

  /** One of a night's tars that was unpacked in place must not stand for the night. */
  private static void requireNoOtherRunIn(Path run) throws IOException, AmbiguousRuns {
    List<Path> children = childrenOf(run);
    var archives = new ArrayList<Path>();
    for (Path child : children) {
      if (!Archive.matters(nameOf(child)) && Files.isRegularFile(child) && mayBeRun(child)) {
        archives.add(child);
      }
    }
    // Where the content can't tell, as with xz, the names do.
    boolean numbered = RunsOrHosts.areNumberedAsRuns(archives);
    var logs = new ArchivedLogs(children);
    for (Path archive : archives) {
      ArchivedLogs.Finding found = logs.in(archive);
      boolean isSure = found == ArchivedLogs.Finding.OTHER_LOGS;
      if (isSure || numbered && found == ArchivedLogs.Finding.UNKNOWN) {
        throw new AmbiguousRuns(
            "%s has logs or a manifest of its own, as one run does, but %s %s other logs: move either to another folder"
                .formatted(run, archive, isSure ? "has" : "may have"));
      }
    }
  }

  private static boolean isTarWithLogs(Path file) throws IOException {
    return Files.isRegularFile(file) && !processesIn(file).isEmpty();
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
