package io.cutcheck.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A folder that has no log or manifest of its own, but a folder or a tar for each of its runs.
 *
 * <p>The hosts of one run can have the very same bytes, manifests included, and checked one by one
 * they would hide a bug across hosts. So what the logs say is never taken for a sign of runs.
 */
public final class FolderOfRuns {
  /** A smaller batch that is sent run by run may well have as many runs as each has hosts. */
  private static final int LEAST_TELLING_SIZE = 20;

  private FolderOfRuns() {}

  /**
   * Its runs, in the order of their names. Empty if it is one run itself, sound or not.
   *
   * @param batchSize how many runs the user has declared, or 0
   * @throws AmbiguousRuns if it can be read both as one run and as several
   */
  public static List<Path> runsIn(Path folder, int batchSize) throws IOException, AmbiguousRuns {
    if (!Files.isDirectory(folder)
        || fileNamesIn(folder).stream().anyMatch(Archive::isNameOfAPart)) {
      return List.of();
    }
    List<Path> entries = everyRunIn(folder);
    List<Path> runs = withoutAliases(entries, folder);
    var logs = new ArrayList<String>();
    int withLogs = 0;
    for (int i = 0; i < runs.size() && logs.size() <= Limits.DEFAULT.processes(); i++) {
      withLogs += logs.addAll(processesIn(runs.get(i))) ? 1 : 0;
    }
    int processes = Set.copyOf(logs).size();
    boolean tooMany = logs.size() > Limits.DEFAULT.processes();
    if (RunSeries.isOne(runs)) {
      if (tooMany || processes < logs.size() || withLogs < 2) {
        return entries;
      }
      throw new AmbiguousRuns(
          "the entries of %s are named like runs, but share no process, as the hosts of one run. If they are runs, say so: cutcheck submit '%s', with the quotes and the same options. If they are hosts, put their logs in one folder"
              .formatted(folder, folder.resolve("*")));
    }
    if (logs.isEmpty() || 2 * processes > logs.size()) {
      return List.of(); // Runs repeat their processes. This is one, whose logs are misplaced.
    }
    if (tooMany || runs.size() == batchSize && batchSize >= LEAST_TELLING_SIZE) {
      return entries;
    }
    String stray =
        RunSeries.strayAmong(runs).map(": %s is not named as the others are"::formatted).orElse("");
    throw new AmbiguousRuns(
        "%s may hold several runs, or the hosts of one run whose logs have the same names%s. If they are runs, say so: cutcheck submit '%s', with the quotes and the same options. If they are hosts, put their logs in one folder, each under its own process's name"
            .formatted(folder, stray, folder.resolve("*")));
  }

  /** All that may be a run, in a folder that is known to hold runs, in the order of their names. */
  public static List<Path> everyRunIn(Path folder) throws IOException {
    var runs = new ArrayList<Path>();
    for (Path child : PackedFiles.childrenOf(folder)) {
      if (mayBeRun(child)) {
        runs.add(child);
      }
    }
    return runs;
  }

  /** Leaves out links such as {@code latest}, which lead to another entry. */
  private static List<Path> withoutAliases(List<Path> entries, Path folder) throws IOException {
    Path home = folder.toRealPath();
    var runs = new ArrayList<Path>();
    for (Path entry : entries) {
      boolean isLink = Files.isSymbolicLink(entry) && Files.exists(entry);
      if (!isLink || !home.equals(entry.toRealPath().getParent())) {
        runs.add(entry);
      }
    }
    return runs;
  }

  /** What is no proper run counts too, such as a link that leads nowhere, so that it is missed. */
  private static boolean mayBeRun(Path child) throws IOException {
    String name = child.getFileName().toString();
    if (Files.isRegularFile(child)) {
      return PackedFiles.mayBeRun(child);
    }
    if (!name.startsWith(".")) {
      return true;
    }
    if (!Files.isDirectory(child) || !Files.isReadable(child)) {
      return false;
    }
    try (Archive files = Archive.ofFolder(child)) {
      return files.entries().stream().anyMatch(file -> Compression.of(file.name()) != null)
          || !PackedFiles.archivesUnder(child).isEmpty();
    } catch (RejectedRun _) {
      return true;
    }
  }

  private static List<String> processesIn(Path run) throws IOException {
    var processes = new ArrayList<String>();
    for (String name : fileNamesIn(run)) {
      if (Compression.of(name) instanceof Compression kind) {
        processes.add(kind.processOf(name));
      }
    }
    return processes;
  }

  private static List<String> fileNamesIn(Path run) throws IOException {
    if (!Files.isRegularFile(run)) {
      return PackedFiles.childrenOf(run).stream().map(it -> it.getFileName().toString()).toList();
    }
    try (Archive tar = TarArchive.open(run, Limits.DEFAULT)) {
      return tar.entries().stream().map(Archive.Entry::name).toList();
    } catch (IOException | RejectedRun _) {
      return List.of(); // Its upload tells what is wrong.
    }
  }
}
