package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which work may hold memory, so that large runs wait here and don't exhaust the heap.
 *
 * <p>Uploads may use all of it, and have two places a core: one for validating and one for
 * checking. Small ones have as many beside large ones. Any other class may hold a third, and all of
 * them together two thirds, but one piece of work is never too large by itself. Work that waits for
 * memory holds back all behind it, so it is not starved, unless only the end of long work could
 * make room for it. Long work leaves where it {@linkplain Permit#givesWayTo loses nothing}. Only
 * urgent or overdue work of another class preempts it sooner. An acknowledgement preempts any
 * check, unless that has {@link Protection}.
 *
 * <p>Work that has waited beyond its patience is <em>overdue</em>. It goes first, and holds back
 * whatever keeps taking the room that it needs.
 */
final class AdmissionController {
  private static final int PLACES_A_CORE = 4;
  private static final int OVERDRAFT_DIVISOR = 5;

  /** Other work is admitted as if it had arrived this much later than it did. */
  private static final long UPLOADS_HEAD_START_NANOS = Duration.ofSeconds(10).toNanos();

  /** A first check is slower to be overdue, since it would then hold up acknowledgements. */
  private static final int UPLOADS_PATIENCE_FACTOR = 4;

  private static final Comparator<Permit> BY_LOSS =
      Comparator.comparingLong(p -> p.protection.unsavedNanos());

  private final int cores;
  private final List<Permit> permits;
  private final InteractiveBoost boost;

  /** The admitted permits. They are few, so a decision looks only at these for each that waits. */
  private final List<Permit> inside = new ArrayList<>();

  private final long budget;

  AdmissionController(int cores, long budget, List<Permit> permits, InteractiveBoost boost) {
    this.cores = cores;
    this.budget = budget;
    this.permits = permits;
    this.boost = boost;
  }

  long freeMemory() {
    return budget - memoryOf(_ -> true);
  }

  /**
   * Whether a reader's work is protected, and other work waits that does not fit beside what is.
   * Readers' long work only takes turns.
   */
  boolean doReadersHoldUpOthers() {
    return admitted(p -> p.isProtected() && p.history.isReaders()).findAny().isPresent()
        && permits.stream()
            .filter(p -> isWaiting(p) && !(p.workClass == WorkClass.LONG && p.history.isReaders()))
            .anyMatch(p -> !fitsBesideProtected(p));
  }

  /** Whether it could be admitted if all work that is not protected were gone. */
  boolean fitsBesideProtected(Permit waiter) {
    long wanted = waiter.memory == Permit.ALL_MEMORY ? 1 : waiter.memory;
    long fixed = memoryOf(Permit::isProtected);
    if (fixed == 0 || waiter.workClass == WorkClass.SPARE) {
      return true;
    }
    List<Permit> sameClass =
        admitted(p -> p.isProtected() && p.workClass == waiter.workClass).toList();
    return fixed + wanted <= (isUrgent(waiter) ? budget + overdraft(waiter) : budget / 3 * 2)
        && (waiter.workClass == WorkClass.UPLOAD || fitsBeside(sameClass, wanted));
  }

  void decide(long now) {
    inside.clear();
    permits.stream().filter(p -> p.admitted).forEach(inside::add);
    Map<WorkClass, Permit> overdue = overdue(now);
    shedLongWork(overdue.get(WorkClass.LONG));
    boolean memoryIsWanted = false;
    boolean heldBack = false;
    Predicate<Permit> behindOverdue = _ -> false;
    for (Permit permit : waitingInOrder(overdue)) {
      boolean isOverdue = overdue.get(permit.workClass) == permit;
      long besideLongWork = budget - memoryOf(p -> p.workClass == WorkClass.LONG);
      long wanted =
          permit.memory == Permit.ALL_MEMORY
              ? Math.max(besideLongWork, 1)
              : Math.min(permit.memory, budget);
      Predicate<Permit> rivals;
      permit.lacksMemory = hasPlaceInClass(permit, wanted, memoryIsWanted);
      if (!permit.lacksMemory) {
        if (permit.workClass == WorkClass.LONG) {
          preemptFor(permit, false);
        }
        rivals = p -> p.workClass == permit.workClass && !p.acknowledges;
      } else if (wanted > Math.max(0, budget + overdraft(permit) - memoryOf(Permit::isProtected))) {
        // Nothing that is held back or preempted would make room.
        rivals = p -> p.workClass == WorkClass.LONG;
      } else if (!leavesUploadsTheirShare(permit, wanted)
          // It would have all the memory once long work had gone, so that may as well stay.
          && !(isOverdue && permit.memory == Permit.ALL_MEMORY && holdsOnlyLongWork())) {
        preemptFor(permit, isOverdue);
        rivals = p -> p.workClass != WorkClass.UPLOAD;
      } else if (wanted > Math.max(0, freeMemory() + overdraft(permit))) {
        boolean blockedByLongWork = wanted > besideLongWork;
        preemptFor(permit, blockedByLongWork && (isOverdue || isUrgent(permit)));
        preemptChecksFor(permit);
        heldBack |=
            !isOverdue
                && (isUrgent(permit) || !blockedByLongWork && permit.workClass != WorkClass.SPARE);
        boolean fitsBesideChecks = wanted <= budget - memoryOf(p -> !p.acknowledges);
        rivals = p -> !p.acknowledges || fitsBesideChecks;
      } else {
        if (wanted == 0 || !heldBack && !behindOverdue.test(permit)) {
          admit(permit, wanted);
        }
        memoryIsWanted |= !permit.admitted && permit.workClass != WorkClass.SPARE;
        continue;
      }
      memoryIsWanted |= permit.lacksMemory && permit.workClass != WorkClass.SPARE;
      if (isOverdue && (permit.lacksMemory || permit.workClass != WorkClass.LONG)) {
        permit.protection.hasWaitedLongForMemory();
      }
      if (isOverdue) {
        // Work that is on its way out must not open the door to others for that moment.
        behindOverdue = behindOverdue.or(isAnyStopping() ? p -> !p.acknowledges : rivals);
      }
    }
  }

  private void admit(Permit permit, long memory) {
    permit.hasLongPlace = permit.workClass == WorkClass.LONG;
    permit.memory = memory;
    permit.admitted = true;
    inside.add(permit);

    permit.wake();
  }

  /** Of each class, the first to have asked among those whose patience is at an end. */
  private Map<WorkClass, Permit> overdue(long now) {
    var first = new EnumMap<WorkClass, Permit>(WorkClass.class);
    for (Permit permit : permits) {
      int factor = permit.workClass == WorkClass.UPLOAD ? UPLOADS_PATIENCE_FACTOR : 1;
      if (isWaiting(permit)
          && !permit.acknowledges
          && permit.workClass != WorkClass.SPARE
          && now - permit.requestedAtNanos >= factor * permit.protection.patienceNanos()) {
        first.putIfAbsent(permit.workClass, permit);
      }
    }
    return first;
  }

  private static boolean isWaiting(Permit permit) {
    return !permit.admitted && permit.stop == null;
  }

  /**
   * Validating is brief, and the heap is larger than the budget, so it need not wait for a check's
   * end.
   */
  private long overdraft(Permit permit) {
    return permit.acknowledges && permit.memory <= budget / 3 ? budget / OVERDRAFT_DIVISOR : 0;
  }

  private List<Permit> waitingInOrder(Map<WorkClass, Permit> overdue) {
    return permits.stream()
        .filter(AdmissionController::isWaiting)
        .sorted(
            Comparator.<Permit>comparingLong(
                    p -> overdue.get(p.workClass) == p ? p.requestedAtNanos : Long.MAX_VALUE)
                .thenComparing(p -> !p.acknowledges)
                .thenComparing(p -> p.workClass == WorkClass.SPARE)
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

  private boolean hasPlaceInClass(Permit permit, long wanted, boolean memoryIsWanted) {
    List<Permit> sameClass =
        admitted(p -> p.workClass == permit.workClass && p.acknowledges == permit.acknowledges)
            .toList();
    return switch (permit.workClass) {
      case UPLOAD ->
          sameClass.stream()
                  .filter(p -> !p.waitsForIo && (p.isSmall() || !permit.isSmall()))
                  .count()
              < cores;
      case SPARE -> wanted == 0 || !memoryIsWanted;
      default -> fitsBeside(sameClass, wanted);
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

  /**
   * Work becomes long without asking, so there may be too much. A newcomer then gets in line,
   * unless a search would lose less. It also does if that line has stood still, which it must not
   * pass for ever. Others may stay beside protected work as long as uploads keep their third.
   */
  private void shedLongWork(Permit overdue) {
    boolean lineIsStuck = overdue != null && fitsBesideProtected(overdue);
    long fixed = memoryOf(p -> p.workClass == WorkClass.LONG && p.isProtected());
    long left = fixed == 0 ? budget : budget / 3 * 2 - fixed;
    var kept = new ArrayList<Permit>();
    for (Permit permit :
        admitted(p -> p.workClass == WorkClass.LONG && p.stop == null && !p.isProtected())
            .sorted(
                Comparator.<Permit, Boolean>comparing(
                        p -> !p.hasLongPlace || p.protection.hasPaidOff())
                    .thenComparing(BY_LOSS.reversed()))
            .toList()) {
      if (fitsBeside(kept, permit.memory)
          && permit.memory <= left
          && (permit.hasLongPlace || !lineIsStuck)) {
        permit.hasLongPlace = true;
        kept.add(permit);
        left -= permit.memory;
      } else {
        permit.requestStop(Permit.Stop.PREEMPTED);
      }
    }
  }

  /** Preempts one at a time, since the first may free enough. */
  private void preemptFor(Permit waiter, boolean atAnyLoss) {
    if (waiter.workClass == WorkClass.SPARE || isAnyStopping()) {
      return;
    }
    boolean forces = atAnyLoss && waiter.workClass != WorkClass.LONG;
    admitted(p -> p.workClass == WorkClass.SPARE && p.memory > 0 && waiter.lacksMemory)
        .findFirst()
        .or(
            () ->
                admitted(p -> p.workClass == WorkClass.LONG && !p.isProtected())
                    .filter(p -> forces || p.givesWayTo(waiter))
                    .min(BY_LOSS))
        .ifPresent(Permit::makeRoom);
  }

  /**
   * An acknowledgement may wait for other acknowledgements, which are brief, and for protected
   * work. Other checks give way for it, one at a time: the least urgent class first, and then the
   * latest to begin. They keep the verdicts that they have.
   */
  private void preemptChecksFor(Permit waiter) {
    long besideChecks = budget + overdraft(waiter) - memoryOf(p -> !p.acknowledges);
    if (waiter.acknowledges && waiter.memory > besideChecks && !isAnyStopping()) {
      admitted(p -> !p.acknowledges && p.memory > 0 && !p.isProtected())
          .max(
              Comparator.<Permit, WorkClass>comparing(p -> p.workClass)
                  .thenComparingLong(p -> p.requestedAtNanos))
          .ifPresent(victim -> victim.requestStop(Permit.Stop.PREEMPTED));
    }
  }

  private boolean holdsOnlyLongWork() {
    return memoryOf(p -> p.workClass != WorkClass.LONG) == 0;
  }

  private boolean isAnyStopping() {
    return admitted(p -> p.stop != null).findAny().isPresent();
  }

  private Stream<Permit> admitted(Predicate<Permit> which) {
    return inside.stream().filter(which);
  }

  private long memoryOf(Predicate<Permit> which) {
    long sum = 0;
    for (Permit permit : inside) {
      sum += which.test(permit) ? permit.memory : 0;
    }
    return sum;
  }
}
