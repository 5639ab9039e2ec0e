package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.store.FileName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;

/** A delay queue of files, in which each stands at most once. One thread takes from it. */
public final class FileDelayQueue {
  private record Due(long atNanos, FileName file) {}

  private final Clock clock;
  private final long origin;
  private final Semaphore scheduled = new Semaphore(0);
  private final Map<FileName, Due> dueByFile = new HashMap<>();
  private final TreeSet<Due> due =
      new TreeSet<>(Comparator.comparingLong(Due::atNanos).thenComparing(Due::file));

  FileDelayQueue(Clock clock) {
    this.clock = clock;
    this.origin = clock.nanoTime();
  }

  /** Keeps the earlier time if the file is scheduled already. */
  synchronized void schedule(FileName file, Duration delay) {
    var next = new Due(now() + delay.toNanos(), file);
    Due old = dueByFile.get(file);
    if (old == null || next.atNanos() < old.atNanos()) {
      if (old != null) {
        due.remove(old);
      }
      due.add(next);
      dueByFile.put(file, next);
      wakeOne();
    }
  }

  /** Waits until a file is due, and removes from the queue those that are, up to so many. */
  public List<FileName> take(int most) throws InterruptedException {
    while (true) {
      long nanos;
      synchronized (this) {
        nanos = due.isEmpty() ? Long.MAX_VALUE : due.first().atNanos() - now();
        if (nanos <= 0) {
          var files = new ArrayList<FileName>();
          while (files.size() < most && !due.isEmpty() && due.first().atNanos() <= now()) {
            files.add(due.removeFirst().file());
            dueByFile.remove(files.getLast());
          }
          return files;
        }
      }
      clock.<Boolean>await(Duration.ofNanos(nanos), scheduled::tryAcquire);
    }
  }

  synchronized void cancel(FileName file) {
    if (dueByFile.remove(file) instanceof Due old) {
      due.remove(old);
    }
  }

  synchronized int size() {
    return due.size();
  }

  private void wakeOne() {
    if (scheduled.availablePermits() == 0) {
      scheduled.release();
    }
  }

  private long now() {
    return clock.nanoTime() - origin;
  }
}
