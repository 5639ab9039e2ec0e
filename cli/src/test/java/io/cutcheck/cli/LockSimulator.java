package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Transactions that travel between two lock servers, and a detector that aborts them. The truth
 * follows the waits at every consistent cut.
 */
final class LockSimulator {
  enum LockingBug {
    NONE,
    LOCKS_IN_ANY_ORDER,
    NEVER_DETECTS,
    ABORTS_ANY_WAITER,
    ABORTS_UNDER_ANOTHER_NAME
  }

  private static final int TRANSACTIONS = 3;

  /** From a transaction to the lock that it waits for, and from a lock to its holder. */
  private record LockState(Map<Integer, Integer> waits, Map<Integer, Integer> holder) {
    boolean isOnCycle(int start) {
      int at = start;
      for (int hops = 0; hops < TRANSACTIONS; hops++) {
        at = holder.getOrDefault(waits.getOrDefault(at, 0), 0);
        if (at == start) {
          return true;
        }
      }
      return false;
    }

    boolean hasCycle() {
      return waits.keySet().stream().anyMatch(this::isOnCycle);
    }
  }

  private record Abort(int victim, Step sent, Step received) {}

  private final Simulation simulation;
  private final LockingBug bug;
  private final boolean numbered;
  private final LockState now = new LockState(new TreeMap<>(), new TreeMap<>());
  private final Map<Integer, List<Integer>> wanted = new HashMap<>();
  private final Map<Step, LockState> states = new HashMap<>();
  private final List<Abort> aborts = new ArrayList<>();

  LockSimulator(Simulation simulation, LockingBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    numbered = simulation.chance(30);
  }

  List<Truth> play() {
    simulation.init(serverOf(1), "waits", fields());
    for (int txn = 1 + simulation.below(TRANSACTIONS); txn > 0; txn--) {
      List<Integer> locks = simulation.someOf(List.of(1, 2, 3));
      wanted.put(
          txn, new ArrayList<>(bug != LockingBug.NONE && txn % 2 == 0 ? locks.reversed() : locks));
      int id = txn;
      simulation.later(() -> request(simulation.step(serverOf(wanted.get(id).getFirst())), id));
    }
    if (bug == LockingBug.ABORTS_ANY_WAITER) {
      simulation.after(2, () -> now.waits.keySet().stream().findFirst().ifPresent(this::abort));
    }
    simulation.settle();
    while (bug != LockingBug.NEVER_DETECTS && now.hasCycle()) {
      abort(now.waits.keySet().stream().filter(now::isOnCycle).findFirst().orElseThrow());
      simulation.settle();
    }
    return truths();
  }

  private List<Truth> truths() {
    boolean deadlock = simulation.atSomeCut(cut -> stateAt(cut).hasCycle());
    boolean phantom =
        simulation.atSomeCut(
            cut ->
                aborts.stream()
                    .anyMatch(
                        it ->
                            it.sent.isIn(cut)
                                && !it.received.isIn(cut)
                                && !stateAt(cut).isOnCycle(it.victim)));
    List<Truth> truths = new ArrayList<>();
    truths.add(Truth.of(deadlock, "deadlock"));
    truths.add(Truth.of(phantom, "phantom_victim"));
    truths.add(Truth.of(now.hasCycle(), "deadlock_is_left"));
    truths.add(Truth.of(false, "*_waits_*", "detector_sees_a_wait", "*_grants_have_modes"));
    truths.add(
        Truth.of(
            bug == LockingBug.ABORTS_UNDER_ANOTHER_NAME && !aborts.isEmpty(),
            "detector_aborts_are_logged"));
    if (!numbered && states.values().stream().anyMatch(it -> !it.waits.isEmpty())) {
      truths.add(Truth.of(deadlock, "cookbook/deadlock"));
      if (!aborts.isEmpty()) {
        truths.add(Truth.of(phantom, "cookbook/phantom_victim"));
      }
    }
    return truths;
  }

  private void request(Step step, int txn) {
    int lock = wanted.get(txn).removeFirst();
    if (now.holder.putIfAbsent(lock, txn) == null) {
      proceed(step, txn);
    } else {
      now.waits.put(txn, lock);
    }
    log(step);
  }

  private void proceed(Step step, int txn) {
    if (!wanted.get(txn).isEmpty()) {
      step.send(serverOf(wanted.get(txn).getFirst()), fields(), false, got -> request(got, txn));
      return;
    }
    now.holder.forEach(
        (lock, holder) -> {
          if (holder == txn) {
            step.send(serverOf(lock), fields(), false, got -> release(got, lock));
          }
        });
  }

  private void release(Step step, int lock) {
    now.holder.remove(lock);
    now.waits.keySet().stream()
        .filter(txn -> now.waits.get(txn) == lock)
        .findFirst()
        .ifPresent(
            next -> {
              now.waits.remove(next);
              now.holder.put(lock, next);
              proceed(step, next);
            });
    log(step);
  }

  /** The detector first hears from both servers. */
  private void abort(int victim) {
    int lock = now.waits.get(victim);
    String kind = bug == LockingBug.ABORTS_UNDER_ANOTHER_NAME ? "kill" : "abort";
    log(simulation.step(serverOf(1)))
        .send(
            serverOf(2),
            fields(),
            false,
            second ->
                log(second)
                    .send(
                        "detector",
                        fields("kind", "report"),
                        false,
                        sent ->
                            sent.send(
                                serverOf(lock),
                                fields("kind", kind, "txn", name("t", victim)),
                                false,
                                got -> {
                                  aborts.add(new Abort(victim, sent, got));
                                  if (now.waits.remove(victim, lock)) {
                                    wanted.get(victim).clear();
                                    proceed(got, victim);
                                  }
                                  log(got);
                                })));
  }

  private Step log(Step step) {
    LockState own = new LockState(new TreeMap<>(now.waits), new TreeMap<>(now.holder));
    own.waits.values().removeIf(lock -> !serverOf(lock).equals(step.process));
    own.holder.keySet().removeIf(lock -> !serverOf(lock).equals(step.process));
    states.put(step, own);
    if (states.values().stream().anyMatch(it -> !it.waits.isEmpty())) {
      step.set("waits", patch(own.waits, "t", "k"));
    }
    Map<String, Object> modes = fields();
    own.holder.keySet().forEach(lock -> modes.putAll(fields(name("k", lock), "exclusive")));
    return step.set("mode", modes, "holder", patch(own.holder, "k", "t"));
  }

  private Map<String, Object> patch(Map<Integer, Integer> map, String keys, String values) {
    Map<String, Object> patch = fields();
    for (int key = 1; key <= TRANSACTIONS; key++) {
      patch.putAll(
          fields(name(keys, key), map.containsKey(key) ? name(values, map.get(key)) : null));
    }
    return patch;
  }

  private LockState stateAt(List<Step> cut) {
    LockState all = new LockState(new HashMap<>(), new HashMap<>());
    cut.stream()
        .filter(states::containsKey)
        .map(states::get)
        .forEach(
            own -> {
              all.waits.putAll(own.waits);
              all.holder.putAll(own.holder);
            });
    return all;
  }

  private Object name(String prefix, int number) {
    return numbered ? number : prefix + number;
  }

  private static String serverOf(int lock) {
    return "locks-" + lock % 2;
  }
}
