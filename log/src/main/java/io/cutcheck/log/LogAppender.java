package io.cutcheck.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** Appends to a log in either encoding, and keeps one that lacks an event from being ended. */
final class LogAppender {
  private final Path path;
  private final LogOutput out;
  private final Object identity;
  private Throwable failure;

  /** This writer's mark for an event that may yet come, or null. */
  private volatile Path pendingMark;

  private boolean closed;
  private boolean runHasEnded;

  LogAppender(Path path, boolean mayExist) {
    this.path = path;
    try {
      Files.createDirectories(path.toAbsolutePath().getParent());
      create(path, mayExist);
      out =
          LogEncoding.of(path) == LogEncoding.COLUMNS
              ? new ColumnOutput(path, mayExist)
              : new JsonOutput(path);
      identity = identityAt(path);
    } catch (FileAlreadyExistsException e) {
      throw new IllegalStateException(
          e.getFile() + " exists; use a new folder or name, or ProcessLog.resume after a restart",
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void create(Path path, boolean mayExist) throws IOException {
    try {
      Files.createFile(path);
    } catch (FileAlreadyExistsException e) {
      if (!mayExist) {
        throw e;
      }
    }
  }

  /** As {@link LogOutput#replay}. */
  synchronized long replay(LoggedState state, ReceivedIds received) {
    try {
      return out.replay(state, received);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  synchronized void appendInit(Object[] state) {
    try {
      out.writeInit(state);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  synchronized void append(LoggedEvent event) {
    requireOpen();
    try {
      out.write(event);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Writes this in place of the one event that it has written. */
  synchronized void replaceOnly(LoggedEvent event) {
    boolean wasMarked = pendingMark != null;
    markWhile(true);
    try {
      out.takeBack();
    } catch (IOException e) {
      throw failed(e);
    }
    append(event);
    markWhile(wasMarked);
  }

  /** For a program that exits without closing its log, whose file may then be copied alone. */
  synchronized void flush() {
    try {
      if (failure == null && !closed) {
        out.flush();
      }
    } catch (IOException e) {
      abandon(e);
    }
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
        spoil(why);
      }
    }
  }

  private void spoil(Throwable why) {
    try {
      out.spoil();
    } catch (IOException e) {
      why.addSuppressed(e);
    }
  }

  /** What it refuses from now on, once it is closed, happened after the run and is not missed. */
  synchronized void endRun() {
    runHasEnded = true;
  }

  /** Says whether an event is missing for now, in case this program is killed. */
  void markWhile(boolean missing) {
    try {
      if (missing && pendingMark == null) {
        pendingMark = IncompleteMark.leaveForNow(path);
      } else if (!missing && pendingMark != null) {
        Files.deleteIfExists(pendingMark);
        pendingMark = null;
      }
    } catch (IOException e) {
      throw failed(e);
    }
  }

  synchronized void close(long events) {
    boolean wasOpen = !closed;
    closed = true;
    try (out) {
      requireComplete();
      if (wasOpen) {
        if (!Files.exists(path) || !Objects.equals(identity, identityAt(path)) || out.isLost()) {
          var lost =
              new IllegalStateException(
                  path + " was replaced or deleted while it was being written");
          closed = false;
          abandon(lost);
          closed = true;
          throw lost;
        }
        out.writeEnd(events);
        if (!runHasEnded) {
          ManifestFile.sealIfAllEnded(path.toAbsolutePath().getParent());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private UncheckedIOException failed(IOException e) {
    return new UncheckedIOException(path + ": " + e.getMessage(), e);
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
