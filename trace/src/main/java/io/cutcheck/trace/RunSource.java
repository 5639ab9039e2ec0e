package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Where a run's files are. Holds nothing open, and can be read any number of times. */
public final class RunSource {
  private interface Opener {
    Archive open(Limits limits) throws IOException, RejectedRun;
  }

  final Runnable progressHook;
  final Runnable heapCheck;
  final boolean accepted;
  private final String name;
  private final Opener opener;

  private RunSource(String name, Opener opener) {
    this(name, opener, () -> {}, () -> {}, false);
  }

  private RunSource(
      String name, Opener opener, Runnable progressHook, Runnable heapCheck, boolean accepted) {
    this.accepted = accepted;
    this.heapCheck = heapCheck;
    this.progressHook = progressHook;
    this.name = name;
    this.opener = opener;
  }

  /** A folder or a tar. The run's name is its file name. */
  public static RunSource of(Path folderOrTar) {
    Path name = folderOrTar.toAbsolutePath().normalize().getFileName();
    return of(name == null ? "run" : name.toString(), folderOrTar);
  }

  public static RunSource of(String name, Path folderOrTar) {
    return new RunSource(
        name,
        limits ->
            Files.isDirectory(folderOrTar)
                ? Archive.ofFolder(folderOrTar)
                : TarArchive.open(folderOrTar, limits));
  }

  /** A tar in memory, which must not change. */
  public static RunSource ofTar(String name, byte[] tar) {
    return new RunSource(name, limits -> TarArchive.open(tar, limits));
  }

  /** A folder whose files lie elsewhere, by their paths in it. */
  public static RunSource ofPaths(String name, Map<String, Path> pathToFile) {
    var files = Map.copyOf(pathToFile);
    return new RunSource(name, _ -> Archive.ofFiles(files));
  }

  /** Whether a file with this path can bear on the run's report. */
  public static boolean matters(String path) {
    return Archive.matters(path);
  }

  /** Whether a file with any other path can. May read all of it, and closes it. */
  public static boolean mayHoldLogs(InputStream file) throws IOException {
    try (FileContent content = FileContent.of(file)) {
      return content.kind().mayHoldLogs()
          || content.kind() != FileContent.Kind.PROGRAM
              && EmbeddedLines.ofText(content.plain(), _ -> true).showALog();
    }
  }

  /** Files in memory, such as {@code "n1.jsonl"} with its text. */
  public static RunSource ofLogs(String name, Map<String, String> fileNameToText) {
    var files = new HashMap<String, byte[]>();
    fileNameToText.forEach((file, text) -> files.put(file, text.getBytes(UTF_8)));
    return ofFiles(name, files);
  }

  /** Files in memory, which may be compressed. */
  public static RunSource ofFiles(String name, Map<String, byte[]> fileNameToBytes) {
    var files = Map.copyOf(fileNameToBytes);
    return new RunSource(name, _ -> Archive.inMemory(files));
  }

  /**
   * Calls the hook before each buffer of a log is read. It may block, or throw to stop the reading.
   */
  public RunSource withProgressHook(Runnable hook) {
    return new RunSource(name, opener, hook, heapCheck, accepted);
  }

  /** Calls the check before each buffer is read, and before each column is merged. It may throw. */
  public RunSource withHeapCheck(Runnable check) {
    return new RunSource(name, opener, progressHook, check, accepted);
  }

  /** A run that is stored. It stays readable, with a warning, if it has logs under other names. */
  public RunSource asAccepted() {
    return new RunSource(name, opener, progressHook, heapCheck, true);
  }

  public String name() {
    return name;
  }

  Archive open(Limits limits) throws IOException, RejectedRun {
    return opener.open(limits);
  }
}
