package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.OtherFiles;
import io.cutcheck.trace.files.TarArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Where a run's files are. Holds nothing open, and can be read any number of times. */
public final class RunSource {
  private interface Opener {
    Archive open(Limits limits) throws IOException, RejectedRun;
  }

  /** What a cluster has promised for these logs. */
  public enum Standing {
    NEW,
    REPEATED,
    STORED
  }

  public final Runnable progressHook;
  public final Runnable heapCheck;
  public final Standing standing;

  private final String name;
  private final Opener opener;

  private RunSource(String name, Opener opener) {
    this(name, opener, () -> {}, () -> {}, Standing.NEW);
  }

  private RunSource(
      String name, Opener opener, Runnable progressHook, Runnable heapCheck, Standing standing) {

    this.standing = standing;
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

  /** Whether a file with this path bears on the run's report, whatever it has in it. */
  public static boolean matters(String path) {
    return Archive.matters(path);
  }

  /** Whether a folder with these paths has a manifest, so that its other files are not read. */
  public static boolean hasManifest(Set<String> paths) {
    return paths.contains(Manifest.FILE);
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
    return new RunSource(name, opener, hook, heapCheck, standing);
  }

  /** Calls the check before each buffer is read, and before each column is merged. It may throw. */
  public RunSource withHeapCheck(Runnable check) {
    return new RunSource(name, opener, progressHook, check, standing);
  }

  /** The same run without these files. */
  public RunSource ignoring(IgnoredFiles ignored) {
    return new RunSource(
        name, limits -> open(limits).without(ignored), progressHook, heapCheck, standing);
  }

  /** The run as it would be packed, with a file in the place of each that it has. */
  public RunSource replacing(UnaryOperator<Archive.Entry> replacement) {
    return new RunSource(
        name,
        limits -> open(limits).replacing(replacement, progressHook),
        progressHook,
        heapCheck,
        standing);
  }

  /** Logs that a cluster has acknowledged, sent again. {@link OtherFiles} only earn a warning. */
  public RunSource asRepeated() {
    return standing == Standing.STORED
        ? this
        : new RunSource(name, opener, progressHook, heapCheck, Standing.REPEATED);
  }

  /** A run that is stored. It stays readable, with a warning, whatever lies beside its logs. */
  public RunSource asAccepted() {
    return new RunSource(name, opener, progressHook, heapCheck, Standing.STORED);
  }

  public String name() {
    return name;
  }

  public Archive open(Limits limits) throws IOException, RejectedRun {
    return opener.open(limits);
  }
}
