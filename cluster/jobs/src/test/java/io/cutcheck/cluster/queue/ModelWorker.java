package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.jobs.JobHolder;
import io.cutcheck.cluster.jobs.JobRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * A machine of one core, on which a job only takes time. Small jobs go first in every other slice,
 * as they do in the real scheduler.
 */
final class ModelWorker implements JobHolder, SearchSharing {
  private static final Duration SLICE = Duration.ofMillis(50);
  private static final Duration STUCK_AFTER = Duration.ofSeconds(1);

  private static final class Held {
    JobRecord job;
    long sinceNanos;
    double left;
    double worked;
    boolean begun;
  }

  double speed = 1;

  /** Whether it knows when it is slow. */
  boolean notices = true;

  /** The phase in which its jobs come to a stop, or null. It goes on calling the leader. */
  HeldJob.Phase hangsIn;

  private final SimulatedFarm farm;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final Map<CheckId, Held> held = new LinkedHashMap<>();
  private final Semaphore arrived = new Semaphore(0);
  private Runnable listener;
  private boolean smallFirst;
  private double worked;
  private double usualSmall = 0.05;
  private boolean slow;

  ModelWorker(SimulatedFarm farm, BackgroundTasks tasks) {
    this.farm = farm;
    this.tasks = tasks;
    clock = tasks.clock();
  }

  /** How many of its jobs it has begun. */
  int begun() {
    return (int) held.values().stream().filter(job -> job.begun).count();
  }

  /** It finds out as the real one does, by working for a while. */
  boolean isSlow() {
    return slow && notices;
  }

  @Override
  public void start(Runnable wantsMore) {
    if (listener == null) {
      listener = wantsMore;
      tasks.repeat("working", Duration.ZERO, this::slice);
    }
  }

  @Override
  public SearchNeeds needs() {
    return SearchNeeds.NONE;
  }

  @Override
  public void help(Grant.Help offer) {
    throw new AssertionError("nobody has asked for help");
  }

  @Override
  public void accept(JobRecord record, boolean inDoubt) {
    farm.noteGrant(record.id());
    var job = new Held();
    job.job = record;
    job.sinceNanos = clock.nanoTime();
    job.left = farm.secondsOf(record.id());
    held.putIfAbsent(record.id(), job);

    arrived.release();
  }

  @Override
  public void end(CheckId id, long since) {
    if (held.containsKey(id) && held.get(id).job.claim().since() == since) {
      held.remove(id);
    }
  }

  @Override
  public void giveBack(CheckId id) {
    if (held.containsKey(id) && !held.get(id).begun) {
      held.remove(id);
      listener.run();
    }
  }

  @Override
  public List<HeldJob> held() {
    return held.values().stream()
        .map(
            it ->
                new HeldJob(
                    it.job.id(),
                    it.job.claim().since(),
                    phaseOf(it),
                    null,
                    new HeldJob.Effort((long) (1000 * it.worked), false)))
        .toList();
  }

  private HeldJob.Phase phaseOf(Held job) {
    if (job.begun && hangsIn != null) {
      return hangsIn;
    }
    if (job.begun) {
      return job.left > 1e9 ? HeldJob.Phase.LONG : HeldJob.Phase.RUNNING;
    }
    return clock.hasElapsed(STUCK_AFTER, job.sinceNanos)
        ? HeldJob.Phase.STUCK
        : HeldJob.Phase.WAITING;
  }

  @Override
  public Duration usualSmallJob() {
    return Duration.ofMillis((long) (1000 * usualSmall));
  }

  @Override
  public boolean hasStopped() {
    return false;
  }

  private void slice() throws InterruptedException {
    if (held.isEmpty()) {
      arrived.acquire();
      arrived.drainPermits();
      return;
    }
    smallFirst = !smallFirst;
    Held job =
        held.values().stream()
            .min(
                Comparator.comparing(it -> smallFirst != (it.job.run().facts().memoryBytes() == 1)))
            .orElseThrow();
    if (!job.begun) {
      farm.begun.add(job.job.id());
      job.begun = true;
    }
    if (hangsIn != null) {
      clock.sleep(SLICE);
      return;
    }
    double step = Math.min(job.left, speed * SLICE.toMillis() / 1000);
    clock.sleep(Duration.ofNanos(1 + (long) (step / speed * 1e9)));
    job.left -= step;
    job.worked += step;
    worked += step / speed;
    if (worked >= 0.4) {
      slow = speed < 1.0 / 3;
      worked = 0;
    }
    if (job.left <= 0 && held.remove(job.job.id(), job)) {
      double seconds = farm.secondsOf(job.job.id());
      usualSmall += seconds < 1 ? (seconds / speed - usualSmall) / 8 : 0;
      farm.publish(job.job);
      listener.run();
    }
  }
}
