package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which work may hold memory, so that large runs wait here and don't exhaust the heap.
 *
 * <p>Uploads may use all of it, and have two places a core: one for validating and one for
 * checking. Any other class may hold a third, and all of them together two thirds, but one piece of
 * work is never too large by itself. Work that waits for memory holds back all behind it, so it is
 * not starved, unless only the end of long work could make room for it. Long work is preempted when
 * others need its memory and it has had its turn, and any check is when an acknowledgement needs
 * it.
 */
final class AdmissionController {
  private static final int PLACES_A_CORE = 4;
  private static final int OVERDRAFT_DIVISOR = 5;

  /** Other work is admitted as if it had arrived this much later than it did. */
  private static final long UPLOADS_HEAD_START_NANOS = Duration.ofSeconds(10).toNanos();

  private final int cores;
  private final long budget;
  private final List<Permit> permits;
  private final InteractiveBoost boost;

  AdmissionController(int cores, long budget, List<Permit> permits, InteractiveBoost boost) {
    this.cores = cores;
    this.budget = budget;
    this.permits = permits;
    this.boost = boost;
  }

  long freeMemory() {
    return budget - memoryOf(_ -> true);
  }

  void decide() {
    shedLongWork();
    boolean heldBack = false;
    List<Permit> waiting = waitingInOrder();
    for (Permit permit : waiting) {
      long besideLongWork = budget - memoryOf(p -> p.workClass == WorkClass.LONG);
      long wanted =
          permit.memory == Permit.ALL_MEMORY ? Math.max(besideLongWork, 1) : permit.memory;
      if (!hasPlaceInClass(permit, wanted, waiting)) {
        if (permit.workClass == WorkClass.LONG) {
          preemptFor(permit, false);
        }
      } else if (!leavesUploadsTheirShare(permit, wanted)) {
        preemptFor(permit, false);
      } else if (wanted > Math.max(0, freeMemory() + overdraft(permit))) {
        boolean blockedByLongWork = wanted > besideLongWork;
        preemptFor(permit, blockedByLongWork && isUrgent(permit));
        preemptChecksFor(permit);
        heldBack |= isUrgent(permit) || !blockedByLongWork && permit.workClass != WorkClass.SPARE;
      } else if (!heldBack || wanted == 0) {
        permit.memory = wanted;
        permit.admitted = true;
        permit.wake();
      }
    }
  }

  /**
   * Validating is brief, and the heap is larger than the budget, so it need not wait for a check's
   * end.
   */
  private long overdraft(Permit permit) {
    return permit.acknowledges && permit.memory <= budget / 3 ? budget / OVERDRAFT_DIVISOR : 0;
  }

  private List<Permit> waitingInOrder() {
    return permits.stream()
        .filter(p -> !p.admitted && p.stop == null)
        .sorted(
            Comparator.<Permit, Boolean>comparing(p -> !p.acknowledges)
                .thenComparing(p -> !boost.appliesTo(p.workClass))
                .thenComparingLong(AdmissionController::rank))
        .toList();
  }

  private static long rank(Permit permit) {
    return permit.workClass == WorkClass.UPLOAD
        ? permit.history.requestedAtNanos()
        : permit.requestedAtNanos + UPLOADS_HEAD_START_NANOS;
  }

  private boolean isUrgent(Permit permit) {
    return permit.workClass == WorkClass.UPLOAD || boost.appliesTo(permit.workClass);
  }

  private boolean hasPlaceInClass(Permit permit, long wanted, List<Permit> waiting) {
    List<Permit> inside =
        admitted(p -> p.workClass == permit.workClass && p.acknowledges == permit.acknowledges)
            .toList();
    return switch (permit.workClass) {
      case UPLOAD -> inside.stream().filter(p -> !p.waitsForIo).count() < cores;
      case SPARE -> wanted == 0 || waiting.stream().allMatch(p -> p.workClass == WorkClass.SPARE);
      default -> fitsBeside(inside, wanted);
    };
  }

  private boolean fitsBeside(List<Permit> sameClass, long wanted) {
    long held = sameClass.stream().mapToLong(p -> p.memory).sum();
    return sameClass.isEmpty()
        || sameClass.size() < PLACES_A_CORE * cores && held + wanted <= budget / 3;
  }

  private boolean leavesUploadsTheirShare(Permit permit, long wanted) {
    long others = memoryOf(p -> p.workClass != WorkClass.UPLOAD);
    return isUrgent(permit) || wanted == 0 || others == 0 || others + wanted <= budget / 3 * 2;
  }

  /** Work becomes long without asking, so there may be too much. The least favoured must leave. */
  private void shedLongWork() {
    var kept = new ArrayList<Permit>();
    admitted(p -> p.workClass == WorkClass.LONG && p.stop == null)
        .sorted(Comparator.comparing(p -> p.history, ServiceHistory.FAVOURED))
        .forEachOrdered(
            permit -> {
              if (fitsBeside(kept, permit.memory)) {
                kept.add(permit);
              } else {
                permit.requestStop(Permit.Stop.PREEMPTED);
              }
            });
  }

  /** Preempts one at a time, since the first may free enough. */
  private void preemptFor(Permit waiter, boolean beforeItsTurnEnds) {
    if (waiter.workClass == WorkClass.SPARE || isAnyStopping()) {
      return;
    }
    admitted(p -> p.workClass == WorkClass.SPARE && p.memory > 0)
        .findFirst()
        .or(
            () ->
                admitted(
                        p ->
                            p.workClass == WorkClass.LONG
                                && (beforeItsTurnEnds || p.hasHadItsTurn()))
                    .max(Comparator.comparing(p -> p.history, ServiceHistory.FAVOURED)))
        .ifPresent(victim -> victim.requestStop(Permit.Stop.PREEMPTED));
  }

  /**
   * An acknowledgement may wait for other acknowledgements, which are brief, but for nothing else.
   * Checks give way for it, one at a time: the least urgent class first, and then the latest to
   * begin. They keep the verdicts that they have.
   */
  private void preemptChecksFor(Permit waiter) {
    long besideChecks = budget + overdraft(waiter) - memoryOf(p -> !p.acknowledges);
    if (waiter.acknowledges && waiter.memory > besideChecks && !isAnyStopping()) {
      admitted(p -> !p.acknowledges && p.memory > 0)
          .max(
              Comparator.<Permit, WorkClass>comparing(p -> p.workClass)
                  .thenComparingLong(p -> p.requestedAtNanos))
          .ifPresent(victim -> victim.requestStop(Permit.Stop.PREEMPTED));
    }
  }

  private boolean isAnyStopping() {
    return admitted(p -> p.stop != null).findAny().isPresent();
  }

  private Stream<Permit> admitted(Predicate<Permit> which) {
    return permits.stream().filter(p -> p.admitted).filter(which);
  }

  private long memoryOf(Predicate<Permit> which) {
    return admitted(which).mapToLong(p -> p.memory).sum();
  }
}
