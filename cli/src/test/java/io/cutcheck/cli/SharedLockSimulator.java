package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.List;

/** Readers and writers on one lock server. The truth is whether they all finish. */
final class SharedLockSimulator {
  enum SharingBug {
    NONE,
    LOCKS_IN_ANY_ORDER,
    UPGRADES,
    LOGS_NO_MODES,
    LOGS_ONE_HOLDER_A_LOCK
  }

  private static final List<String> LOCKS = List.of("k1", "k2");

  private record LockGrant(String txn, String lock, boolean shared) {}

  private final Simulation simulation;
  private final SharingBug bug;
  private final List<LockGrant> granted = new ArrayList<>();
  private final List<Runnable> blocked = new ArrayList<>();
  private final boolean numbered;
  private boolean waited;
  private boolean shared;
  private boolean misLogged;

  SharedLockSimulator(Simulation simulation, SharingBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    numbered = simulation.chance(30);
  }

  List<Truth> play() {
    simulation.init("locks", "waits", fields());
    for (String txn : List.of("t1", "t2", "t3")) {
      List<String> locks =
          switch (bug) {
            case NONE -> LOCKS;
            case UPGRADES -> List.of("k1", "k1");
            default -> simulation.chance(50) ? LOCKS : LOCKS.reversed();
          };
      List<LockGrant> wanted =
          locks.stream().map(lock -> new LockGrant(txn, lock, simulation.chance(60))).toList();
      simulation.later(() -> acquire(txn, wanted));
    }
    simulation.settle();
    boolean stuck = !blocked.isEmpty();
    List<Truth> truths = new ArrayList<>();
    truths.add(Truth.of(misLogged, "lock_grants_have_modes"));
    truths.add(Truth.of(misLogged && stuck, "detector_grants_have_modes"));
    if (!misLogged) {
      truths.add(Truth.of(stuck, "deadlock"));
      truths.add(Truth.of(stuck, "deadlock_is_left"));
      truths.add(
          Truth.of(false, "*_waits_are_for_locks", "phantom_victim", "detector_aborts_are_logged"));
      if (waited && !numbered && shared) {
        truths.add(Truth.of(stuck, "cookbook/deadlock_among_shared_locks"));
      }
    }
    return truths;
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
      simulation.step("locks").set("waits", fields(name(txn), name(next.lock)));
      blocked.add(() -> acquire(txn, wanted));
      return;
    }
    simulation.step("locks").set("waits", fields(name(txn), null));
    if (granted.stream()
        .noneMatch(it -> it.lock.equals(next.lock) && it.txn.equals(txn) && !it.shared)) {
      grant(next);
    }
    simulation.later(() -> acquire(txn, wanted.subList(1, wanted.size())));
  }

  private void grant(LockGrant grant) {
    granted.add(grant);
    shared |= grant.shared;
    Step step = simulation.step("locks").set("holder", fields(keyOf(grant), name(grant.txn)));
    if (bug == SharingBug.LOGS_NO_MODES) {
      misLogged = true;
      return;
    }
    step.set("mode", fields(name(grant.lock), grant.shared ? "shared" : "exclusive"));
    if (grant.shared && bug == SharingBug.LOGS_ONE_HOLDER_A_LOCK) {
      misLogged = true;
    } else if (grant.shared) {
      step.set("shares", fields(keyOf(grant), name(grant.lock)));
    }
  }

  private void release(String txn) {
    for (LockGrant grant : granted.stream().filter(it -> it.txn.equals(txn)).toList()) {
      granted.remove(grant);
      Step step = simulation.step("locks").set("holder", fields(keyOf(grant), null));
      if (grant.shared) {
        step.set("shares", fields(keyOf(grant), null));
      }
    }
    simulation.step("locks").label("wake all").set("waits", null);
    blocked.forEach(simulation::later);
    blocked.clear();
  }

  private Object keyOf(LockGrant grant) {
    boolean ownKey =
        grant.shared && bug != SharingBug.LOGS_NO_MODES && bug != SharingBug.LOGS_ONE_HOLDER_A_LOCK;
    return ownKey ? grant.lock + "/" + grant.txn : name(grant.lock);
  }

  private Object name(String name) {
    return numbered ? Integer.valueOf(name.substring(1)) : name;
  }
}
