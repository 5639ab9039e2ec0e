package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.Ledger.Entry;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** Clients on every node that write, read and watch, and hold each answer against the model. */
final class LedgerLoad {
  private static final Duration PAUSE = Duration.ofMillis(1500);
  private static final Duration LONGEST_CALL = Duration.ofSeconds(10);

  final LedgerModel model = new LedgerModel();

  private final SimulatedLog log;
  private final Map<String, Long> watched = new HashMap<>();
  private int largeLeft;
  private int names;
  private boolean writing = true;

  /** So many commands span blocks. Five of them call for a snapshot. */
  LedgerLoad(SimulatedLog log, int large) {
    this.log = log;
    largeLeft = large;
    log.afterStart = this::startOn;
  }

  private void startOn(String id) {
    SimulatedNode node = log.cluster.node(id);
    Catalog catalog = log.service(id).catalog();
    client(node, () -> append(catalog));
    client(node, () -> model.read(() -> catalog.read(new Ledger.Last())));
    client(
        node,
        () ->
            model.read(
                () ->
                    log.cluster.random().nextBoolean()
                        ? catalog.execute(new Ledger.Peek())
                        : afterBarrier(catalog)));
    var changed = new Semaphore(1);
    catalog.watch(Ledger.LAST.key(), changed::release);
    watched.put(id, 0L);
    node.tasks()
        .repeat(
            "watching",
            Duration.ofMillis(500),
            () -> {
              changed.acquire();
              changed.drainPermits();
              try {
                Entry last = catalog.readRecent(new Ledger.Last());
                model.see(last);
                assertThat(last.number())
                    .as("what a node reads next")
                    .isGreaterThanOrEqualTo(watched.get(id));
                if (!node.isKilled()) {
                  watched.put(id, last.number());
                }
              } catch (Unavailable e) {
                changed.release();
              }
            });
  }

  private static Entry afterBarrier(Catalog catalog) throws Unavailable {
    long position = catalog.barrier();
    assertThat(catalog.position()).isGreaterThanOrEqualTo(position);
    return catalog.readRecent(new Ledger.Last());
  }

  void appendOn(String node) throws IOException, InterruptedException {
    var command = new Ledger.Append("e" + names++, 0);
    model.append(command.name(), () -> log.execute(node, command));
  }

  private void append(Catalog catalog) throws IOException, InterruptedException {
    if (writing) {
      boolean large = largeLeft > 0 && log.cluster.random().nextInt(12) == 0;
      largeLeft -= large ? 1 : 0;
      var command = new Ledger.Append("e" + names++, large ? 900_000 : 0);
      model.append(command.name(), () -> catalog.execute(command));
    }
  }

  private void client(SimulatedNode node, BackgroundTasks.Task call) {
    node.tasks()
        .repeat(
            "a client",
            Duration.ZERO,
            () -> {
              log.sleepUpTo(PAUSE);
              call.run();
            });
  }

  /** Writes go on, nothing that was ever seen is missing on any node, and all watches catch up. */
  void requireAllIsWell() throws IOException, InterruptedException {
    int before = model.acknowledged();
    log.await("writes go on", () -> model.acknowledged() > before + 3);
    writing = false;
    log.cluster.clock().sleep(LONGEST_CALL);
    for (String node : log.nodes) {
      long newest = model.newest();
      model.requireAllIn(log.read(node, new Ledger.All()), newest);
    }
    log.await(
        "all watches have fired",
        () -> watched.values().stream().allMatch(seen -> seen == model.newest()));
    writing = true;
  }
}
