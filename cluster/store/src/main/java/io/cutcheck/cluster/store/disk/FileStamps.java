package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.store.FileName;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The highest stamp with which each of a disk's files was stored or confirmed, and the locks under
 * which stamping and removing exclude each other.
 *
 * <p>A stamp that is too high only delays clean-up. So little has to be remembered: a file's first
 * stamp is in its name, and one floor stands for all that was forgotten.
 */
public final class FileStamps {
  private static final int MOST_REMEMBERED = 100_000;
  private static final int LOCKS = 64;

  /** Keeps a file from being removed. */
  public interface Use extends AutoCloseable {
    @Override
    void close();
  }

  /** A change to a run's folder. */
  interface Change {
    void make() throws IOException;
  }

  private final ReentrantLock[] locks =
      Stream.generate(ReentrantLock::new).limit(LOCKS).toArray(ReentrantLock[]::new);
  private final Map<FileName, Long> stamps = new ConcurrentHashMap<>();
  private final Map<FileName, Integer> uses = new ConcurrentHashMap<>();
  private final AtomicLong floor = new AtomicLong();

  /** An earlier process may have given any stamp. */
  private final AtomicLong beforeStart = new AtomicLong(Long.MAX_VALUE);

  /** Takes a position from a barrier, which no stamp of an earlier process can exceed. */
  public void startedBefore(long position) {
    beforeStart.accumulateAndGet(position, Math::min);
  }

  /** Comes before the file is written, or looked for. */
  public Use use(FileName file, long stamp) {
    ReentrantLock lock = lockOf(file);
    lock.lock();
    try {
      uses.merge(file, 1, Integer::sum);
      if (stamp > file.stamp()) {
        stamps.merge(file, stamp, Math::max);
      }
    } finally {
      lock.unlock();
    }
    if (stamps.size() > MOST_REMEMBERED) {
      stamps.forEach(this::forget);
    }
    return () -> uses.compute(file, (_, count) -> count == 1 ? null : count - 1);
  }

  long of(FileName file) {
    // In this order, since a stamp reaches the floor before it is forgotten.
    long own = stamps.getOrDefault(file, file.stamp());
    return Math.max(own, Math.max(floor.get(), beforeStart.get()));
  }

  /** Makes the change only if the file is not in use, and its stamp is below the fence. */
  boolean ifBelow(FileName file, long fence, Change change) throws IOException {
    ReentrantLock lock = lockOf(file);
    lock.lock();
    try {
      if (uses.containsKey(file) || of(file) >= fence) {
        return false;
      }
      change.make();
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Makes the change while nothing else changes the file's folder. */
  void exclusively(FileName file, Change change) throws IOException {
    ReentrantLock lock = lockOf(file);
    lock.lock();
    try {
      change.make();
    } finally {
      lock.unlock();
    }
  }

  private void forget(FileName file, long stamp) {
    floor.accumulateAndGet(stamp, Math::max);
    stamps.remove(file, stamp);
  }

  private ReentrantLock lockOf(FileName file) {
    return locks[Math.floorMod(file.run().toLowerCase(Locale.ROOT).hashCode(), LOCKS)];
  }
}
