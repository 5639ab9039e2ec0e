package io.cutcheck.cluster.scheduling;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Hands out this node's {@link Permit}s. At every change, and at least once a time slice, it
 * charges running work for its time, and has the {@link AdmissionController} and the {@link
 * CoreAllocator} decide again.
 *
 * <p>Work that is granted a core starts at once, and work that has lost one pauses at its next safe
 * point. So work that is slow to reach a safe point holds up nobody. It is charged for the overrun.
 */
public final class Scheduler {
  static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * The recent use of the cores is a moving average, which bridges the gaps between a night's runs.
   */
  private static final double USE_MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

  /** Such a run is read and checked within a second. */
  private static final long SMALL_UP_TO = 16;

  private static final double BUSY_FROM = 0.2;
  private static final Duration LATE_FROM = Duration.ofSeconds(1);

  /**
   * How busy the node is.
   *
   * @param waiting work that has not been admitted yet
   * @param running work that has been, whether or not it has a core at this moment
   * @param idleCores cores with nothing at all to do, not even a search
   */
  public record Load(int waiting, int running, int idleCores, long memoryFree) {}

  private final int cores;
  private final long memoryBytes;
  private final Processor processor;
  private final Clock clock;
  private final List<Permit> permits = new ArrayList<>();
  private final InteractiveBoost boost;
  private final ReadersAllowance readersAllowance = new ReadersAllowance();
  private final AdmissionController admission;
  private final CoreAllocator allocator;
  private final WorkShare share;
  private volatile long decidedAtNanos;
  private long chargedAtNanos;
  private double recentUse;

  public Scheduler(int cores, long memoryBytes, Processor processor, Clock clock) {
    this.processor = processor;
    this.cores = cores;
    this.memoryBytes = memoryBytes;
    this.clock = clock;
    this.boost = new InteractiveBoost(cores);
    this.admission = new AdmissionController(cores, memoryBytes, permits, boost);
    this.allocator = new CoreAllocator(cores, permits, boost);
    this.decidedAtNanos = clock.nanoTime();
    this.chargedAtNanos = decidedAtNanos;
    this.share = new WorkShare(processor, decidedAtNanos);
  }

  public int cores() {
    return cores;
  }

  Processor processor() {
    return processor;
  }

  ReadersAllowance readersAllowance() {
    return readersAllowance;
  }

  /** The size of the work on a trace. */
  public long cost(long traceBytes) {
    return processor.cost(traceBytes);
  }

  /** Whether uploads of this {@link #cost} may pass larger ones, for half of the time. */
  public static boolean isSmall(long cost) {
    return cost <= SMALL_UP_TO;
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  /**
   * Puts work in line, and returns at once.
   *
   * @param memory more than the node has means all that it has
   * @param cost the size of the work, in MiB of trace
   */
  public Permit request(WorkClass workClass, ServiceHistory history, long memory, long cost) {
    return add(workClass, history, memory, false, isSmall(cost));
  }

  /** The same, for work that has just been asked for. */
  public Permit request(WorkClass workClass, long memory, long cost) {
    return request(workClass, new ServiceHistory(clock.nanoTime()), memory, cost);
  }

  /** Puts work in line, unless so much is waiting already. */
  public synchronized Optional<Permit> requestUnlessCrowded(
      WorkClass workClass, ServiceHistory history, long memory, int mostWaiting) {
    return permits.stream().filter(p -> !p.admitted).count() < mostWaiting
        ? Optional.of(request(workClass, history, memory, 0))
        : Optional.empty();
  }

  /**
   * Puts work in line that an upload's acknowledgement waits for. It has the uploads' share, and
   * within that it goes before all checks, and pauses those that have begun.
   */
  public Permit requestToAcknowledge(long memory, long cost) {
    return requestToAcknowledge(new ServiceHistory(clock.nanoTime()), memory, cost);
  }

  /** The same for a job, which goes on as a first check. */
  public Permit requestToAcknowledge(ServiceHistory history, long memory, long cost) {
    return add(WorkClass.UPLOAD, history, memory, true, isSmall(cost));
  }

  /** Whether it could be admitted if all work that is not protected were gone. */
  public synchronized boolean fitsBesideProtected(Permit waiter) {
    return admission.fitsBesideProtected(waiter);
  }

  private Permit add(
      WorkClass workClass,
      ServiceHistory history,
      long memory,
      boolean acknowledges,
      boolean small) {
    long wanted = memory == Permit.ALL_MEMORY ? memory : Math.min(memory, memoryBytes);
    history.askedAs(workClass);
    var permit = new Permit(this, clock, workClass, history, wanted, acknowledges, small);
    update(() -> permits.add(permit));
    return permit;
  }

  public synchronized Load load() {
    int waiting = (int) permits.stream().filter(p -> !p.admitted).count();
    int suspended =
        (int) permits.stream().filter(p -> p.workClass == WorkClass.SPARE && p.waitsForIo).count();
    return new Load(
        waiting,
        permits.size() - waiting,
        Math.max(0, cores - (permits.size() - suspended)),
        Math.max(0, admission.freeMemory()));
  }

  /** The memory that no preemption can free at present, not even for an acknowledgement. */
  public synchronized long protectedMemory() {
    return permits.stream().filter(Permit::isProtected).mapToLong(p -> p.memory).sum();
  }

  /** How much work of this class has not been admitted yet. */
  public synchronized long waiting(WorkClass workClass) {
    return permits.stream().filter(p -> p.workClass == workClass && !p.admitted).count();
  }

  /** Whether any work of this class is waiting or running. */
  public synchronized boolean has(WorkClass workClass) {
    return permits.stream().anyMatch(p -> p.workClass == workClass);
  }

  /** Whether work other than spare work has lately used a good part of the cores. */
  public synchronized boolean isBusy() {
    decideIfDue();
    return recentUse >= BUSY_FROM;
  }

  /** Whether every core has work other than spare work, at this moment. */
  public synchronized boolean usesAllCores() {
    return permits.stream().filter(p -> p.workClass != WorkClass.SPARE).count() >= cores;
  }

  /** Whether a validation or a first check has been here for longer than a small one should. */
  public synchronized boolean hasLateUploads() {
    return permits.stream()
        .anyMatch(
            p ->
                p.workClass == WorkClass.UPLOAD
                    && clock.hasElapsed(LATE_FROM, p.history.requestedAtNanos()));
  }

  /** Whether a small run's first check has only just asked, and so may be about to end. */
  public synchronized boolean hasNewSmallCheck() {
    return permits.stream()
        .filter(p -> p.workClass == WorkClass.UPLOAD && p.isSmall() && !p.acknowledges)
        .anyMatch(p -> clock.nanoTime() - p.requestedAtNanos < 3 * SLICE_NANOS);
  }

  /** The core time that a class of work has had since the node started. */
  public synchronized Duration timeUsedBy(WorkClass workClass) {
    return Duration.ofNanos(allocator.usedNanos(workClass));
  }

  synchronized boolean isOutranked(Permit permit) {
    return permits.stream()
        .filter(p -> p.workClass == WorkClass.LONG && p.admitted)
        .sorted(Comparator.comparingLong(p -> -p.protection.unsavedNanos()))
        .skip(cores)
        .anyMatch(permit::equals);
  }

  boolean isDecisionDue() {
    return clock.nanoTime() - decidedAtNanos >= SLICE_NANOS;
  }

  /** Of many that find a decision due at the same moment, only the first has one made. */
  synchronized void decideIfDue() {
    if (isDecisionDue()) {
      update(() -> {});
    }
  }

  /** Asks for a core, and returns whether the work may compute now. */
  synchronized boolean tryRun(Permit permit) {
    update(
        () -> {
          permit.wantsCore = true;
          permit.waitsForIo = false;
        });
    permit.running = permit.granted && permit.stop == null;
    return permit.running;
  }

  void remove(Permit permit) {
    update(
        () -> {
          if (permits.remove(permit) && (permit.isPreempted() || permit.takenAway)) {
            permit.protection.recordLoss();
          }
          if (permit.stop == null) {
            permit.requestStop(Permit.Stop.CLOSED);
          }
        });
  }

  void update(Runnable change) {
    updateUnless(() -> false, change);
  }

  /** Makes the change in any case. If it can wait, the decision is left to the next slice. */
  synchronized void updateUnless(BooleanSupplier canWait, Runnable change) {
    long now = clock.nanoTime();
    charge(now - chargedAtNanos, now);
    chargedAtNanos = now;
    boolean waits = canWait.getAsBoolean();
    change.run();
    if (waits) {
      return;
    }
    decidedAtNanos = now;
    boost.review(permits);
    admission.decide(now);
    allocator.decide(now);
  }

  private void charge(long nanos, long now) {
    boost.refill(nanos);
    readersAllowance.review(
        nanos, permits.stream().anyMatch(p -> p.history.isReaders() && p.history.lostNanos() > 0));
    if (!admission.doReadersHoldUpOthers()) {
      readersAllowance.refill(nanos);
    } else if (permits.stream().anyMatch(p -> p.running && p.isProtected())) {
      readersAllowance.charge(nanos);
    }
    long running =
        permits.stream().filter(p -> p.running && p.workClass != WorkClass.SPARE).count();
    double use = Math.min(1, (double) running / cores);
    recentUse = use + (recentUse - use) * Math.exp(-nanos / USE_MEMORY_NANOS);
    long computed = (long) (nanos * share.at(now));
    for (Permit permit : permits) {
      if (permit.running) {
        allocator.charge(permit.workClass, nanos);
        boost.charge(permit.workClass, nanos);
        permit.history.charge(nanos, now);
        permit.protection.charge(nanos);
        permit.questionNanos = permit.questionNanos + computed;
        if (permit.questionNanos >= permit.limits.shortPhase().toNanos()) {
          boost.penalize(permit.workClass);
          permit.workClass = WorkClass.LONG;
        }
      }
    }
  }
}
