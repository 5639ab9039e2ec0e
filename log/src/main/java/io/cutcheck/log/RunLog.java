package io.cutcheck.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * The folder of one run, with a log for each process. It belongs to the test or harness that starts
 * the run. A process in another JVM opens its own log in {@link #folder()}, with {@link
 * ProcessLog#open}. Safe for use by many threads.
 */
public final class RunLog implements AutoCloseable {
  private final Path folder;
  private final LogEncoding encoding;
  private final Map<String, ProcessLog> logs = new TreeMap<>();
  private boolean closed;

  private RunLog(Path folder, LogEncoding encoding) {
    this.folder = folder;
    this.encoding = encoding;
  }

  /**
   * Starts a run in a folder, which is made if need be.
   *
   * @throws IllegalStateException if it holds logs, which would become part of this run
   */
  public static RunLog create(Path folder) {
    return create(folder, LogEncoding.USUAL);
  }

  /** As {@link #create(Path)}, for logs in this encoding. */
  public static RunLog create(Path folder, LogEncoding encoding) {
    try {
      Files.createDirectories(folder);
      try (DirectoryStream<Path> old =
          Files.newDirectoryStream(folder, "*.{jsonl*,cut,cut.zst,cut.tape}")) {
        if (old.iterator().hasNext()) {
          throw new IllegalStateException(folder + " holds an earlier run; name a new folder");
        }
      }
      return new RunLog(folder, encoding);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The folder to give to {@code cutcheck check}. */
  public Path folder() {
    return folder;
  }

  /** Returns the log of a process, starting it with no variables if it is new. */
  public synchronized ProcessLog process(String name) {
    return logs.containsKey(name) ? logs.get(name) : process(name, Map.of());
  }

  /** Starts the log of a process, with its variables' values before any event. */
  public synchronized ProcessLog process(String name, Map<String, ?> initialState) {
    if (closed) {
      throw new IllegalStateException("the run in " + folder + " has ended");
    }
    ProcessLog log = ProcessLog.open(folder, name, initialState, encoding);
    logs.put(name, log);
    return log;
  }

  /** Closes every log, and {@link #seal seals} the run unless one of them lacks an event. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    logs.values().forEach(ProcessLog::endRun);
    RuntimeException failure = null;
    for (ProcessLog log : logs.values()) {
      try {
        log.close();
      } catch (IllegalStateException | UncheckedIOException e) {
        if (failure == null) {
          failure = e;
        } else {
          failure.addSuppressed(e);
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    seal(folder);
  }

  /**
   * Records how long each log is, so that cutcheck notices if one is later lost or cut short. Call
   * it once all processes have ended. If one was killed while it wrote an event, that event is
   * removed, and the others move from its tape to its log. A manifest that is there keeps its tags
   * and its skew, and no process or event that it counts is forgotten.
   *
   * @throws IllegalStateException if a log lacks an event, or a column log is damaged
   */
  public static void seal(Path folder) {
    try {
      ManifestFile.seal(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
