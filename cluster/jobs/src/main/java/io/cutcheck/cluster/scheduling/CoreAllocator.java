package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * Decides which admitted work has the cores, by stride scheduling (Waldspurger and Weihl, 1995).
 * Each class has a pass: the time that it has used, divided by its weight. A core goes to the class
 * with the lowest. Within a class, uploads are validated before any is checked, each in order of
 * arrival, and other work takes turns. Uploads may keep coming, so a first check that is late has a
 * part of their time. Small runs go first in every other slice.
 */
final class CoreAllocator {
  /** How far behind the others a class's pass may fall, which bounds what it can save up. */
  private static final double IDLE_LAG = Scheduler.SLICE_NANOS;

  private static final double BUSY_LAG = 4 * IDLE_LAG;

  private static final long LATE_AFTER_NANOS = Duration.ofMinutes(2).toNanos();

  /** Of so many of the uploads' slices, late checks have one before any validation. */
  private static final int LATE_CHECKS_ROUND = 4;

  private final int cores;
  private final List<Permit> permits;
  private final InteractiveBoost boost;
  private final double[] pass = new double[WorkClass.values().length];
  private final long[] usedNanos = new long[pass.length];

  CoreAllocator(int cores, List<Permit> permits, InteractiveBoost boost) {
    this.cores = cores;
    this.permits = permits;
    this.boost = boost;
  }

  void charge(WorkClass workClass, long nanos) {
    usedNanos[workClass.ordinal()] += nanos;
    pass[workClass.ordinal()] += (double) nanos / Math.max(1, boost.weightOf(workClass));
  }

  long usedNanos(WorkClass workClass) {
    return usedNanos[workClass.ordinal()];
  }

  void decide(long now) {
    var lines = new EnumMap<WorkClass, List<Permit>>(WorkClass.class);
    for (Permit permit : permits) {
      if (permit.admitted && permit.wantsCore && permit.stop == null) {
        lines.computeIfAbsent(permit.workClass, _ -> new ArrayList<>()).add(permit);
      }
    }
    lines.forEach(
        (workClass, line) ->
            line.sort(
                Comparator.<Permit, Boolean>comparing(p -> !passesLargeUploads(p))
                    .thenComparing(p -> !goesBeforeValidation(p, now))
                    .thenComparing(p -> !p.acknowledges)
                    .thenComparing(p -> !(isProtectedWorksSlice(workClass) && p.isProtected()))
                    .thenComparing(p -> p.history, order(workClass))));
    Set<Permit> chosen = choose(lines);
    for (Permit permit : permits) {
      boolean had = permit.granted;
      permit.granted = chosen.contains(permit);
      if (permit.granted && !had) {
        permit.wake();
      }
    }
    limitLag(lines);
  }

  private boolean passesLargeUploads(Permit permit) {
    return permit.workClass == WorkClass.UPLOAD
        && permit.isSmall()
        && usedNanos(WorkClass.UPLOAD) / Scheduler.SLICE_NANOS % 2 == 1;
  }

  private boolean goesBeforeValidation(Permit permit, long now) {
    return permit.workClass == WorkClass.UPLOAD
        && !permit.acknowledges
        && now - permit.history.requestedAtNanos() >= LATE_AFTER_NANOS
        && usedNanos(WorkClass.UPLOAD) / Scheduler.SLICE_NANOS % LATE_CHECKS_ROUND == 0;
  }

  /** Others may be waiting for protected work to end, so it has half of its class's time. */
  private boolean isProtectedWorksSlice(WorkClass workClass) {
    return usedNanos(workClass) / Scheduler.SLICE_NANOS % 2 == 0;
  }

  private Comparator<ServiceHistory> order(WorkClass workClass) {
    if (workClass == WorkClass.UPLOAD) {
      return ServiceHistory.OLDEST;
    }
    return ServiceHistory.isRoundRobin(usedNanos(workClass) / Scheduler.SLICE_NANOS)
        ? ServiceHistory.LONGEST_WAITING
        : ServiceHistory.FAVOURED;
  }

  /** Takes the chosen permits out of their lines. */
  private Set<Permit> choose(Map<WorkClass, List<Permit>> lines) {
    double[] projected = pass.clone();
    projected[WorkClass.SPARE.ordinal()] = Double.POSITIVE_INFINITY;
    Set<Permit> chosen = new HashSet<>();
    for (int core = 0; core < cores; core++) {
      lines.keySet().stream()
          .filter(workClass -> !lines.get(workClass).isEmpty())
          .min(Comparator.comparingDouble(workClass -> projected[workClass.ordinal()]))
          .ifPresent(
              next -> {
                chosen.add(lines.get(next).removeFirst());
                projected[next.ordinal()] +=
                    (double) Scheduler.SLICE_NANOS / Math.max(1, boost.weightOf(next));
              });
    }
    return chosen;
  }

  /** Time that nobody else wanted is not held against a class, and unused time is not saved up. */
  private void limitLag(Map<WorkClass, List<Permit>> unserved) {
    OptionalDouble lowestWaiting =
        unserved.entrySet().stream()
            .filter(line -> line.getKey() != WorkClass.SPARE && !line.getValue().isEmpty())
            .mapToDouble(line -> pass[line.getKey().ordinal()])
            .min();
    for (WorkClass workClass : WorkClass.values()) {
      double floor = unserved.containsKey(workClass) ? -BUSY_LAG : -IDLE_LAG;
      int at = workClass.ordinal();
      pass[at] =
          lowestWaiting.isEmpty() ? 0 : Math.max(floor, pass[at] - lowestWaiting.getAsDouble());
    }
  }
}
