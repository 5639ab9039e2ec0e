package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A reader that upgrades, a writer and another reader, on one lock with a queue. The truth is
 * whether they all finish.
 */
final class LockQueueSimulator {
  enum QueueBug {
    /** An upgrade goes ahead of the queue. */
    NONE,
    QUEUES_UPGRADES,
    QUEUES_UPGRADES_UNLOGGED
  }

  private record LockRequest(String txn, boolean shared, Runnable then) {}

  private final Simulation simulation;
  private final QueueBug bug;
  private final boolean numbered;
  private final List<LockRequest> queue = new ArrayList<>();
  private final Set<String> readers = new TreeSet<>();
  private String writer;

  LockQueueSimulator(Simulation simulation, QueueBug bug) {
    this.simulation = simulation;
    this.bug = bug;
    numbered = simulation.chance(30);
  }

  List<Truth> play() {
    simulation.init("locks", "waits", fields());
    request("t1", true, () -> request("t1", false, () -> release("t1")));
    simulation.later(() -> request("t2", false, () -> release("t2")));
    simulation.later(() -> request("t3", true, () -> release("t3")));
    simulation.settle();
    boolean stuck = !queue.isEmpty();
    boolean unseen = stuck && bug == QueueBug.QUEUES_UPGRADES_UNLOGGED;
    return List.of(
        Truth.of(stuck, "deadlock", "lock_*"),
        Truth.of(stuck && !unseen, "deadlock"),
        Truth.of(unseen, "lock_queues_are_logged"),
        Truth.of(stuck && !unseen, "deadlock_is_left"),
        Truth.of(unseen, "detector_*"));
  }

  private void request(String txn, boolean shared, Runnable then) {
    boolean goesAhead = bug == QueueBug.NONE && readers.contains(txn);
    queue.add(goesAhead ? 0 : queue.size(), new LockRequest(txn, shared, then));
    log();
    serve();
  }

  private void release(String txn) {
    readers.remove(txn);
    writer = txn.equals(writer) ? null : writer;
    log();
    serve();
  }

  private void serve() {
    while (!queue.isEmpty() && writer == null && mayEnter(queue.getFirst())) {
      LockRequest next = queue.removeFirst();
      if (next.shared) {
        readers.add(next.txn);
      } else {
        readers.clear();
        writer = next.txn;
      }
      log();
      simulation.later(next.then);
    }
  }

  private boolean mayEnter(LockRequest request) {
    return request.shared || readers.stream().allMatch(request.txn::equals);
  }

  private void log() {
    var waits = fields();
    var behind = fields();
    var holder = fields(name("k9"), writer == null ? null : name(writer));
    var shares = fields();
    for (String txn : List.of("t1", "t2", "t3")) {
      int at = queue.stream().map(LockRequest::txn).toList().indexOf(txn);
      waits.putAll(fields(name(txn), at < 0 ? null : name("k9")));
      behind.putAll(fields(name(txn), at < 1 ? null : name(queue.get(at - 1).txn)));
      holder.put("k9/" + txn, readers.contains(txn) ? name(txn) : null);
      shares.put("k9/" + txn, readers.contains(txn) ? name("k9") : null);
    }
    var mode = fields(name("k9"), writer == null ? "shared" : "exclusive");
    Step step = simulation.step("locks");
    step.set("waits", waits, "holder", holder, "shares", shares, "mode", mode);
    if (bug == QueueBug.QUEUES_UPGRADES) {
      step.set("behind", behind);
    }
  }

  private Object name(String name) {
    return numbered ? Integer.valueOf(name.substring(1)) : name;
  }
}
