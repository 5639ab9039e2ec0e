package io.cutcheck.log.columns;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The lock that every library holds while it shortens a log, or changes a column log's file. It is
 * the system's lock on that file, which belongs to the whole program and goes when that closes the
 * file anywhere. So this library closes a log only here.
 */
public final class LogLock {
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Object[] MUTEXES = Stream.generate(Object::new).limit(64).toArray();

  /** It must not open the log again. */
  public interface Work<T> {
    T on(RandomAccessFile log) throws IOException;
  }

  private LogLock() {}

  /** A log that this program may not write is only opened for reading. */
  public static <T> T changing(Path log, Work<T> work) throws IOException {
    if (!log.toFile().canWrite()) {
      return reading(log, work);
    }
    synchronized (mutexOf(log)) {
      try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
        long start = System.nanoTime();
        while (!tryLock(file)) {
          if (System.nanoTime() - start > PATIENCE_NANOS) {
            throw new IOException(log + " can't be locked, as when a paused program holds it");
          }
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return work.on(file);
      }
    }
  }

  /** Excludes no other program. */
  public static <T> T reading(Path log, Work<T> work) throws IOException {
    synchronized (mutexOf(log)) {
      try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
        return work.on(file);
      }
    }
  }

  /** Closes something that has the log open. */
  public static void close(Path log, Closeable handle) throws IOException {
    synchronized (mutexOf(log)) {
      handle.close();
    }
  }

  /** The file's bytes from a place on. Closing the stream leaves the file open. */
  public static InputStream bytesOf(RandomAccessFile file, long from) throws IOException {
    file.seek(from);
    return new BufferedInputStream(new FileInputStream(file.getFD())) {
      @Override
      public void close() {
        // Whoever opened the file closes it.
      }
    };
  }

  /**
   * Waiting for it would close the file on an interrupted thread. The byte is one that nobody
   * reads, since Windows enforces locks.
   */
  private static boolean tryLock(RandomAccessFile file) throws IOException {
    try {
      return file.getChannel().tryLock(Long.MAX_VALUE - 1, 1, false) != null;
    } catch (OverlappingFileLockException underAnotherName) {
      return false;
    }
  }

  private static Object mutexOf(Path log) throws IOException {
    return MUTEXES[Math.floorMod(log.toFile().getCanonicalPath().hashCode(), MUTEXES.length)];
  }
}
