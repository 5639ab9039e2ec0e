package io.cutcheck.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;

/** Appends lines to a log file, with one system call each. */
final class LogAppender {
  static final String SUFFIX = ".jsonl";

  private final Path path;

  /** Not a channel, which would close if a thread that logs were interrupted. */
  private final FileOutputStream out;

  private final Object identity;
  private final StringBuilder text = new StringBuilder();
  private Throwable failure;

  /** That of the file after this writer's last line, or 0 if it is to be looked up. */
  private long length;

  private boolean marked;
  private boolean closed;
  private boolean runHasEnded;

  LogAppender(Path path, boolean mayExist) {
    this.path = path;
    try {
      Files.createDirectories(path.toAbsolutePath().getParent());
      if (!mayExist) {
        Files.createFile(path);
      }
      out = new FileOutputStream(path.toFile(), true);
      identity = identityAt(path);
    } catch (FileAlreadyExistsException e) {
      throw new IllegalStateException(
          e.getFile() + " exists; use a new folder or name, or ProcessLog.resume after a restart",
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void append(Map<String, ?> line) {
    text.setLength(0);
    MiniJsonWriter.write(line, text);
    try {
      byte[] bytes = text.append('\n').toString().getBytes(UTF_8);
      out.write(bytes);
      length = length == 0 ? path.toFile().length() : length + bytes.length;
    } catch (IOException e) {
      throw new UncheckedIOException(path + ": " + e.getMessage(), e);
    }
  }

  /** Writes this in place of the line that it wrote last. */
  synchronized void replaceLast(Map<String, ?> line) {
    boolean wasMarked = marked;
    markWhile(true);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(file.length() - text.toString().getBytes(UTF_8).length);
    } catch (IOException e) {
      throw new UncheckedIOException(path + ": " + e.getMessage(), e);
    }
    length = 0;
    append(line);
    markWhile(wasMarked);
  }

  synchronized void requireOpen() {
    requireComplete();
    if (closed) {
      throw new IllegalStateException(path + " is closed");
    }
  }

  /** Refuses all further lines, the last one too, because an event is missing. */
  synchronized void abandon(Throwable why) {
    if (failure == null && !(closed && runHasEnded)) {
      failure = why;
      try {
        IncompleteMark.leave(path);
      } catch (IOException e) {
        why.addSuppressed(e);
      }
    }
  }

  /** What it refuses from now on, once it is closed, happened after the run and is not missed. */
  synchronized void endRun() {
    runHasEnded = true;
  }

  /** Says whether an event is missing for now, in case this program is killed. */
  synchronized void markWhile(boolean missing) {
    try {
      if (marked != missing) {
        IncompleteMark.set(path, missing);
        marked = missing;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(path + ": " + e.getMessage(), e);
    }
  }

  synchronized void close(Map<String, ?> lastLine) {
    boolean wasOpen = !closed;
    closed = true;
    try (out) {
      requireComplete();
      if (wasOpen) {
        // A log that another has resumed is for that one to end.
        if (path.toFile().length() <= length) {
          append(lastLine);
        }
        if (!Objects.equals(identity, identityAt(path))) {
          throw new IllegalStateException(path + " was replaced while it was being written");
        }
        if (!runHasEnded) {
          ManifestFile.sealIfAllEnded(path.toAbsolutePath().getParent());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireComplete() {
    if (failure != null) {
      throw new IllegalStateException(path + " lacks an event: " + failure.getMessage(), failure);
    }
  }

  private static Object identityAt(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
