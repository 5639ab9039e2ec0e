package io.cutcheck.trace;

import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.LogDigest;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.MemoryEstimate;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.files.TarWriter;
import io.cutcheck.trace.reader.RunReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads runs. An {@link IOException} always means that this machine failed to read, and a {@link
 * RejectedRun} that the logs are at fault.
 */
public final class Traces {
  private Traces() {}

  public static Trace read(RunSource source) throws RejectedRun, IOException {
    return read(source, Limits.DEFAULT);
  }

  public static Trace read(RunSource source, Limits limits) throws RejectedRun, IOException {
    return read(source, limits, 1);
  }

  /** Reads with up to so many threads. The trace, or the rejection, is the same for any number. */
  public static Trace read(RunSource source, Limits limits, int threads)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      files.examineOthers();
      return new RunReader(files, limits).read(threads);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * SHA-256, in hex, of the process names, the logs' decompressed bytes and the manifest's skew.
   * Two runs have the same digest if they have the same logs, however those are packed. The logs
   * are not parsed. The same events in another encoding share only their {@link EventDigest}.
   */
  public static String digest(RunSource source, Limits limits) throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits);
        var input = files.newInput()) {
      return LogDigest.of(files.logs(), files.skew(), input, limits);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public static boolean hasColumnLogs(RunSource source, Limits limits)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      return files.logs().stream().anyMatch(RunFiles.Log::isColumns);
    }
  }

  /**
   * All but the logs that bears on a report: the manifest's counts, and the files that are ignored.
   * Two runs that agree in this and in their {@link #digest} are both sound or both rejected.
   */
  public static List<String> besideLogs(RunSource source, Limits limits)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      files.examineOthers();
      var facts = new ArrayList<>(files.warnings());
      if (files.manifest() != null) {
        facts.add(Manifest.read(files.manifest(), limits).events().toString());
      }
      return facts;
    }
  }

  /**
   * A guess at the heap that {@link #read} needs at its peak, from the files' sizes and headers. It
   * takes milliseconds. Hostile logs can beat it; they can't beat {@link Limits#memoryBytes}.
   */
  public static long estimateMemory(RunSource source, Limits limits)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      return MemoryEstimate.of(files.logs(), limits);
    }
  }

  /**
   * Writes the run's files as a tar, as they are, without checking them: the tar gets the report
   * that the source gets. The same files always give the same bytes. Leaves the stream open.
   */
  public static void writeTar(RunSource source, OutputStream out) throws RejectedRun, IOException {
    try (Archive archive = source.open(Limits.DEFAULT)) {
      TarWriter.write(archive, source.progressHook, out);
    }
  }

  /**
   * Writes the run's logs and its manifest into a folder that is new or empty. Until all are
   * written the run there is rejected, so that a part is never checked as the whole.
   *
   * @return the warnings about files that are left out
   */
  public static List<String> writeLogs(RunSource source, Limits limits, Path folder)
      throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      files.examineOthers();
      var entries = new ArrayList<>(files.logs().stream().map(RunFiles.Log::entry).toList());
      Optional.ofNullable(files.manifest()).ifPresent(entries::add);
      Path mark = Files.createDirectories(folder).resolve("unfinished" + Archive.LACKS_AN_EVENT);
      Files.createFile(mark);
      for (Archive.Entry entry : entries) {
        try (InputStream in = entry.content().open()) {
          Files.copy(in, folder.resolve(entry.name()));
        }
      }
      Files.delete(mark);
      return files.warnings();
    } catch (BadLogException changed) {
      throw new RejectedRun(List.of(changed.at(null, 0)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * What can be told of a run without reading a log.
   *
   * @param memoryBytes as {@link #estimateMemory} gives it
   * @param tags those of its manifest
   */
  public record Outline(long memoryBytes, Map<String, String> tags) {}

  /** If this rejects the run, {@link #read} does so for the same problems. */
  public static Outline outline(RunSource source, Limits limits) throws RejectedRun, IOException {
    try (var files = RunFiles.open(source, limits)) {
      files.examineOthers();
      return new Outline(
          MemoryEstimate.of(files.logs(), limits),
          files.manifest() == null ? Map.of() : Manifest.read(files.manifest(), limits).tags());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
