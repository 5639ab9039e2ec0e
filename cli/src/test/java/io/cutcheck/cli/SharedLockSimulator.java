package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import java.util.ArrayList;
import java.util.List;

/** Readers and writers on one lock server. The truth is whether they all finish. */
final class SharedLockSimulator {
  enum SharingBug {
    NONE,
    LOCKS_IN_ANY_ORDER,
    UPGRADES
  }

  private static final List<String> LOCKS = List.of("x", "y");

  private record LockGrant(String txn, String lock, boolean shared) {}

  private final Simulation simulation;
  private final SharingBug bug;
  private final List<LockGrant> granted = new ArrayList<>();
  private final List<Runnable> blocked = new ArrayList<>();
  private boolean waited;

  SharedLockSimulator(Simulation simulation, SharingBug bug) {
    this.simulation = simulation;
    this.bug = bug;
  }

  List<Truth> play() {
    for (String txn : List.of("t1", "t2", "t3")) {
      List<String> locks =
          switch (bug) {
            case NONE -> LOCKS;
            case LOCKS_IN_ANY_ORDER -> simulation.chance(50) ? LOCKS : LOCKS.reversed();
            case UPGRADES -> List.of("x", "x");
          };
      List<LockGrant> wanted =
          locks.stream().map(lock -> new LockGrant(txn, lock, simulation.chance(60))).toList();
      simulation.later(() -> acquire(txn, wanted));
    }
    simulation.settle();
    return waited
        ? List.of(Truth.of(!blocked.isEmpty(), "cookbook/deadlock_among_shared_locks"))
        : List.of();
  }

  private void acquire(String txn, List<LockGrant> wanted) {
    if (wanted.isEmpty()) {
      release(txn);
      return;
    }
    LockGrant next = wanted.getFirst();
    if (granted.stream()
        .anyMatch(
            it ->
                it.lock.equals(next.lock) && !it.txn.equals(txn) && !(it.shared && next.shared))) {
      waited = true;
      simulation.step("locks").set("waits", fields(txn, next.lock));
      blocked.add(() -> acquire(txn, wanted));
    } else {
      granted.add(next);
      simulation
          .step("locks")
          .set(
              "waits",
              fields(txn, null),
              "granted",
              fields(next, next.lock),
              "granted_to",
              fields(next, txn));
      simulation.later(() -> acquire(txn, wanted.subList(1, wanted.size())));
    }
  }

  private void release(String txn) {
    for (LockGrant grant : granted.stream().filter(it -> it.txn.equals(txn)).toList()) {
      granted.remove(grant);
      simulation
          .step("locks")
          .set("granted", fields(grant, null), "granted_to", fields(grant, null));
    }
    blocked.forEach(simulation::later);
    blocked.clear();
  }
}
