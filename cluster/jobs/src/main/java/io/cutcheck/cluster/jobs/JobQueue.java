package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;

/**
 * The jobs that this machine has been granted, with a line for each class of work. A job is
 * <em>held</em> until it is released, so it never runs twice at once here.
 */
final class JobQueue {
  /** Each starts one job at a time, so a small run must not stand behind a large one. */
  enum Line {
    UPLOAD(WorkClass.UPLOAD),
    AD_HOC(WorkClass.AD_HOC),
    RECHECK(WorkClass.RECHECK),
    LONG(WorkClass.LONG),
    SMALL_UPLOAD(WorkClass.UPLOAD),
    AWAITED(WorkClass.UPLOAD),
    SMALL_AWAITED(WorkClass.UPLOAD);

    final WorkClass workClass;

    Line(WorkClass workClass) {
      this.workClass = workClass;
    }

    static Line of(QueuedJob job, WorkClass workClass) {
      if (job.isAwaited()) {
        return job.isSmallUpload() ? SMALL_AWAITED : AWAITED;
      }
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

    WaitingLine(Line which) {
      preferred =
          sortedBy(
              which.workClass == WorkClass.UPLOAD
                  ? ServiceHistory.OLDEST
                  : ServiceHistory.FAVOURED);
    }
  }

  private final Map<CheckId, QueuedJob> held = new LinkedHashMap<>();
  private final Map<Line, WaitingLine> lines = new EnumMap<>(Line.class);
  private final Map<Line, Semaphore> lengths = new EnumMap<>(Line.class);

  JobQueue() {
    for (Line which : Line.values()) {
      lines.put(which, new WaitingLine(which));
      lengths.put(which, new Semaphore(0));
    }
  }

  /** False if it is held already. */
  synchronized boolean hold(QueuedJob job) {
    return held.putIfAbsent(job.id(), job) == null;
  }

  synchronized void release(QueuedJob job) {
    held.remove(job.id(), job);
  }

  synchronized Optional<QueuedJob> find(CheckId id) {
    return Optional.ofNullable(held.get(id));
  }

  synchronized List<QueuedJob> all() {
    return List.copyOf(held.values());
  }

  /** How many are in line. */
  synchronized int waiting() {
    return lines.values().stream().mapToInt(line -> line.preferred.size()).sum();
  }

  synchronized int size() {
    return held.size();
  }

  /** Puts a held job in line. */
  synchronized void enqueue(QueuedJob job, WorkClass workClass) {
    job.enter(workClass == WorkClass.LONG ? HeldJob.Phase.PAUSED : HeldJob.Phase.WAITING);
    Line which = Line.of(job, workClass);
    WaitingLine line = lines.get(which);
    line.preferred.add(job);
    line.longestWaiting.add(job);
    line.changes++;
    line.cost += job.cost();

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

  /** Takes it out of line. False if it is in none, or is being started. It stays held. */
  synchronized boolean withdraw(QueuedJob job) {
    for (Line which : Line.values()) {
      WaitingLine line = lines.get(which);
      if (line.preferred.contains(job) && lengths.get(which).tryAcquire()) {
        remove(line, job);
        return true;
      }
    }
    return false;
  }

  /** The job that was last taken is known to the scheduler now, or has been put off. */
  synchronized void passedOn(Line which) {
    lines.get(which).costBeingStarted = 0;
  }

  synchronized long waitingCost(Line which) {
    return lines.get(which).cost + lines.get(which).costBeingStarted;
  }

  private void remove(WaitingLine line, QueuedJob job) {
    line.preferred.remove(job);
    line.longestWaiting.remove(job);
    line.cost -= job.cost();
  }

  /** Rises whenever the job that was last taken may no longer be the right one to start. */
  synchronized long changes(Line which) {
    return lines.get(which).changes;
  }

  private static NavigableSet<QueuedJob> sortedBy(Comparator<ServiceHistory> order) {
    return new TreeSet<>(
        Comparator.comparing(QueuedJob::history, order)
            .thenComparing(job -> job.id().run())
            .thenComparingLong(job -> job.id().runId())
            .thenComparing(job -> job.id().name()));
  }
}
