package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps this node's idea of who is draining current. */
public final class DrainWatcher {
  private static final Duration LOOK_AGAIN = Duration.ofMinutes(1);

  private final Catalog catalog;
  private final Peers peers;
  private final Consumer<String> changed;
  private final Semaphore changes = new Semaphore(0);
  private final Consumer<String> watcher = _ -> changes.release();
  private Set<String> known = Set.of();

  /** {@code changed} hears of each node that begins or ceases to drain. */
  public DrainWatcher(Catalog catalog, Peers peers, Consumer<String> changed) {
    this.catalog = catalog;
    this.peers = peers;
    this.changed = changed;
  }

  public void start(BackgroundTasks tasks) {
    tasks.repeat(
        "draining nodes",
        Duration.ofMillis(100),
        () -> {
          Set<String> before = known;
          known = catalog.draining().nodesAndWatch(watcher);
          peers.setDraining(known);
          Stream.concat(before.stream(), known.stream())
              .filter(node -> before.contains(node) != known.contains(node))
              .forEach(changed);
          tasks.clock().<Boolean>await(LOOK_AGAIN, changes::tryAcquire);
        });
  }
}
