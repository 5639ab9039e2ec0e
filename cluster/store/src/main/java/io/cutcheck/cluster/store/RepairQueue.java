package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * The runs that this node has to check or repair, each with the time when that is due. It also
 * remembers with which nodes each run is shared, so that a node's arrival or departure concerns
 * only those who share runs with it. Nothing here needs to survive a restart.
 */
final class RepairQueue {
  /** Long enough for the write that noticed the lack to be in the catalog. */
  private static final Duration SOON = Duration.ofSeconds(1);

  private record Due(long atNanos, String run) {}

  private final Clock clock;
  private final long origin;
  private final Semaphore scheduled = new Semaphore(0);
  private final Map<String, List<String>> peersByRun = new HashMap<>();
  private final Set<String> lacking = new HashSet<>();
  private final Map<String, Due> dueByRun = new HashMap<>();
  private final TreeSet<Due> due =
      new TreeSet<>(Comparator.comparingLong(Due::atNanos).thenComparing(Due::run));

  RepairQueue(Clock clock) {
    this.clock = clock;
    this.origin = clock.nanoTime();
  }

  /** The catalog's word on who holds the run. */
  synchronized void heldBy(String run, List<String> replicas) {
    peersByRun.put(run, replicas.stream().map(String::intern).toList());
  }

  /** Nodes that may come to hold the run. */
  synchronized void sharedWith(String run, Collection<String> nodes) {
    var known = peersByRun.getOrDefault(run, List.of());
    heldBy(run, Stream.concat(known.stream(), nodes.stream()).distinct().toList());
  }

  synchronized void forget(String run) {
    peersByRun.remove(run);
    lacking.remove(run);
  }

  /** The run may have fewer copies than it should. */
  synchronized void lacking(String run) {
    lacking(run, SOON);
  }

  synchronized void lacking(String run, Duration delay) {
    lacking.add(run);
    schedule(run, delay);
  }

  synchronized void whole(String run) {
    lacking.remove(run);
  }

  synchronized List<String> lackingRuns() {
    return List.copyOf(lacking);
  }

  /** It may have come with an old or empty disk, and it may be the spare that others lacked. */
  synchronized void joined(String node) {
    List.copyOf(lacking).forEach(run -> schedule(run, Duration.ZERO));
    sharedRuns(node).forEach(run -> lacking(run, Duration.ZERO));
  }

  synchronized void left(String node, Duration grace) {
    sharedRuns(node).forEach(run -> lacking(run, lacking.contains(run) ? Duration.ZERO : grace));
  }

  private List<String> sharedRuns(String node) {
    return peersByRun.entrySet().stream()
        .filter(entry -> entry.getValue().contains(node))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Keeps the earlier time if the run is scheduled already. */
  synchronized void schedule(String run, Duration delay) {
    var next = new Due(now() + delay.toNanos(), run);
    Due old = dueByRun.get(run);
    if (old == null || next.atNanos() < old.atNanos()) {
      if (old != null) {
        due.remove(old);
      }
      due.add(next);
      dueByRun.put(run, next);
      wakeOne();
    }
  }

  /** Waits until a run is due, and removes it from the queue. */
  String take() throws InterruptedException {
    while (true) {
      long nanos;
      synchronized (this) {
        nanos = due.isEmpty() ? Long.MAX_VALUE : due.first().atNanos() - now();
        if (nanos <= 0) {
          String run = due.removeFirst().run();
          dueByRun.remove(run);
          wakeOne(); // The next may be due too.
          return run;
        }
      }
      clock.<Boolean>await(Duration.ofNanos(nanos), scheduled::tryAcquire);
    }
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
