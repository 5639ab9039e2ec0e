package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * This node's jobs in memory, with a line for each class of work. It mirrors the node's queue in
 * the catalog. A job is <em>held</em> from when it is first heard of until it is released, so it
 * never runs twice at once on this node.
 */
final class JobQueue {
  /** Each starts one job at a time, so a small run must not stand behind a large one. */
  enum Line {
    UPLOAD(WorkClass.UPLOAD),
    AD_HOC(WorkClass.AD_HOC),
    RECHECK(WorkClass.RECHECK),
    LONG(WorkClass.LONG),
    SMALL_UPLOAD(WorkClass.UPLOAD);

    final WorkClass workClass;

    Line(WorkClass workClass) {
      this.workClass = workClass;
    }

    static Line of(QueuedJob job, WorkClass workClass) {
      return workClass == WorkClass.UPLOAD && job.isSmallUpload()
          ? SMALL_UPLOAD
          : valueOf(workClass.name());
    }
  }

  /** The same jobs in two orders. A job's history does not change while it waits. */
  private static final class WaitingLine {
    final NavigableSet<QueuedJob> preferred;
    final NavigableSet<QueuedJob> longestWaiting = sortedBy(ServiceHistory.SENIOR);
    long taken;
    long changes;
    long cost;
    long costBeingStarted;
    CheckId beingStarted;

    WaitingLine(Line which) {
      preferred =
          sortedBy(
              which.workClass == WorkClass.UPLOAD
                  ? ServiceHistory.OLDEST
                  : ServiceHistory.FAVOURED);
    }
  }

  private final Set<CheckId> held = new HashSet<>();
  private final Map<Line, WaitingLine> lines = new EnumMap<>(Line.class);
  private final Map<Line, Semaphore> lengths = new EnumMap<>(Line.class);

  private long keptBytes;

  JobQueue() {
    for (Line which : Line.values()) {
      lines.put(which, new WaitingLine(which));
      lengths.put(which, new Semaphore(0));
    }
  }

  /** False if it is held already. */
  synchronized boolean hold(CheckId id) {
    return held.add(id);
  }

  synchronized void release(CheckId id) {
    held.remove(id);
  }

  synchronized int size() {
    return held.size();
  }

  /** Puts a held job in line. */
  synchronized void enqueue(QueuedJob job, WorkClass workClass) {
    Line which = Line.of(job, workClass);
    WaitingLine line = lines.get(which);
    line.preferred.add(job);
    line.longestWaiting.add(job);
    line.changes++;
    line.cost += job.cost();
    keptBytes += job.keptBytes();
    lengths.get(which).release();
  }

  QueuedJob take(Line which) throws InterruptedException {
    lengths.get(which).acquire();
    synchronized (this) {
      WaitingLine line = lines.get(which);
      QueuedJob job =
          (ServiceHistory.isRoundRobin(line.taken++) ? line.longestWaiting : line.preferred)
              .getFirst();
      remove(line, job);
      line.costBeingStarted = job.cost();
      line.beingStarted = job.id();
      return job;
    }
  }

  /**
   * Whether the job that was last taken is the one that has waited longest, in its turn. It gives
   * way to no newcomer, or steady arrivals would keep it out for ever.
   */
  synchronized boolean tookLongestWaiting(Line which) {
    return ServiceHistory.isRoundRobin(lines.get(which).taken - 1);
  }

  /**
   * The first checks that are in line, but for small ones, which hold little and soon have their
   * turn.
   */
  synchronized List<QueuedJob> waitingUploads() {
    return List.copyOf(lines.get(Line.UPLOAD).preferred);
  }

  /** Takes one of those out of line. False if it is being started. It stays held. */
  synchronized boolean withdraw(QueuedJob job) {
    WaitingLine line = lines.get(Line.UPLOAD);
    boolean waiting = line.preferred.contains(job) && lengths.get(Line.UPLOAD).tryAcquire();
    if (waiting) {
      remove(line, line.preferred.ceiling(job));
    }
    return waiting;
  }

  /** The jobs that were last taken, and are not yet admitted or put off. */
  synchronized List<CheckId> beingStarted() {
    return lines.values().stream().flatMap(line -> Stream.ofNullable(line.beingStarted)).toList();
  }

  synchronized void noLongerStarting(Line which) {
    lines.get(which).beingStarted = null;
  }

  /** The job that was last taken is known to the scheduler now, or has been put off. */
  synchronized void passedOn(Line which) {
    lines.get(which).costBeingStarted = 0;
  }

  synchronized long waitingCost(Line which) {
    return lines.get(which).cost + lines.get(which).costBeingStarted;
  }

  /** The size of the traces that the waiting jobs hold. */
  synchronized long keptBytes() {
    return keptBytes;
  }

  private void remove(WaitingLine line, QueuedJob job) {
    line.preferred.remove(job);
    line.longestWaiting.remove(job);
    line.cost -= job.cost();
    keptBytes -= job.keptBytes();
  }

  /** Rises whenever the job that was last taken may no longer be the right one to start. */
  synchronized long changes(Line which) {
    return lines.get(which).changes;
  }

  synchronized void markAllChanged() {
    lines.values().forEach(line -> line.changes++);
  }

  private static NavigableSet<QueuedJob> sortedBy(Comparator<ServiceHistory> order) {
    return new TreeSet<>(
        Comparator.comparing(QueuedJob::history, order)
            .thenComparing(job -> job.id().run())
            .thenComparingLong(job -> job.id().runId())
            .thenComparing(job -> job.id().name()));
  }
}
