package io.cutcheck.trace.discovery;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.files.AppleDouble;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.FileSignature;
import io.cutcheck.trace.files.LogName;
import io.cutcheck.trace.files.TarArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder that has no log or manifest of its own, but a folder or a tar for each of its runs.
 *
 * <p>The hosts of one run can have the very same names and bytes, manifests included, and checked
 * one by one they would hide a bug across hosts. So nothing is taken for a sign of runs.
 */
public final class FolderOfRuns {
  private static final Pattern ARCHIVE_SUFFIX =
      Pattern.compile("\\.(tar|tgz|tzst|txz|tbz|zip|7z|rar)(?![a-z])", Pattern.CASE_INSENSITIVE);

  private FolderOfRuns() {}

  /**
   * Its runs, in the order of their names, if they have more logs than one run can. Empty if it is
   * one run itself, sound or not.
   *
   * @throws AmbiguousRuns if it can be read both as one run and as several
   */
  public static List<Path> runsIn(Path folder) throws IOException, AmbiguousRuns {
    if (!Files.isDirectory(folder)
        || fileNamesIn(folder).stream().anyMatch(Archive::isNameOfAPart)) {
      return List.of();
    }
    List<Path> entries = everyRunIn(folder);
    var logs = new ArrayList<String>();
    for (Path entry : withoutAliases(entries, folder)) {
      logs.addAll(processesIn(entry));
      if (logs.size() > Limits.DEFAULT.processes()) {
        return entries;
      }
    }
    if (logs.isEmpty() || 2 * Set.copyOf(logs).size() > logs.size()) {
      return List.of(); // Runs repeat their processes. This is one, whose logs are misplaced.
    }
    throw new AmbiguousRuns(
        "%s may hold several runs, or the hosts of one run whose logs have the same names. If they are runs, say so: cutcheck submit '%s', with the quotes and the same options. If they are hosts, put their logs in one folder, each under its own process's name"
            .formatted(folder, folder.resolve("*")));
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

  /** Whether a file among runs counts as one. Only its content can show that it does not. */
  static boolean mayBeRun(String name, Archive.Content file) {
    return !name.startsWith(AppleDouble.PREFIX)
            && (Archive.matters(name) || ARCHIVE_SUFFIX.matcher(name).find())
        || FileSignature.mayHoldLogs(file);
  }

  /** What is no proper run counts too, such as a link that leads nowhere, so that it is missed. */
  private static boolean mayBeRun(Path child) throws IOException {
    String name = child.getFileName().toString();
    if (Files.isRegularFile(child)) {
      return mayBeRun(name, () -> Files.newInputStream(child));
    }
    if (!name.startsWith(".")) {
      return true;
    }
    if (!Files.isDirectory(child) || !Files.isReadable(child)) {
      return false;
    }
    try (Archive files = Archive.ofFolder(child)) {
      return files.entries().stream().anyMatch(file -> LogName.isLog(file.name()))
          || files.others().stream().anyMatch(file -> mayBeRun(file.name(), file.content()));
    } catch (RejectedRun _) {
      return true;
    }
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

  private static List<String> processesIn(Path run) throws IOException {
    var processes = new ArrayList<String>();
    for (String name : fileNamesIn(run)) {
      if (LogName.of(name) instanceof LogName log && !name.startsWith(AppleDouble.PREFIX)) {
        processes.add(log.process());
      }
    }
    return processes;
  }

  private static List<String> fileNamesIn(Path run) throws IOException {
    if (!Files.isRegularFile(run)) {
      return childrenOf(run).stream().map(it -> it.getFileName().toString()).toList();
    }
    try (Archive tar = TarArchive.open(run, Limits.DEFAULT)) {
      return tar.entries().stream().map(Archive.Entry::name).toList();
    } catch (IOException | RejectedRun _) {
      return List.of(); // Its upload tells what is wrong.
    }
  }

  /** In the order of their names. None for what is no readable folder. */
  private static List<Path> childrenOf(Path folder) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }
}
