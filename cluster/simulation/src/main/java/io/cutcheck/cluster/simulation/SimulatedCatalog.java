package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** One node's link to the {@link SimulatedKeepers}. Calls take time, and its position lags. */
final class SimulatedCatalog implements Catalog {
  private static final Duration LONGEST_CALL = Duration.ofMillis(4);
  private static final Duration LONGEST_LAG = Duration.ofMillis(300);
  private static final Duration LATEST_COMMAND = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private final SimulatedNode node;
  private final SimulatedCluster cluster;
  private final MemoryCatalog shared;
  private final RandomGenerator random;
  private final Watch news;
  private long position;
  private boolean newsUnderWay;

  SimulatedCatalog(SimulatedNode node, SimulatedCluster cluster) {
    this.node = node;
    this.cluster = cluster;
    shared = cluster.keepers().catalog();
    random = cluster.random();
    position = shared.position();
    news = shared.watch(Key.EMPTY, this::hearSoon);
  }

  @Override
  public <R> R execute(Command<R> command) throws Unavailable {
    travel();
    if (random.nextDouble() < cluster.keepers().lateCommands()) {
      cluster.clients().once("a late command", () -> executeLate(command));
      throw new Unavailable("the catalog did not answer in time");
    }
    R answer = shared.execute(command);
    if (random.nextDouble() < cluster.keepers().lostAnswers()) {
      if (random.nextBoolean()) {
        throw new Unavailable("the catalog's answer was lost");
      }
      travel();
      answer = shared.execute(command); // The real client sends it again, to another keeper.
    }
    return answered(answer);
  }

  private void executeLate(Command<?> command) throws Unavailable, InterruptedException {
    cluster.clock().sleep(upTo(LATEST_COMMAND));
    shared.execute(command);
  }

  @Override
  public <R> R read(Query<R> query) throws Unavailable {
    travel();
    return answered(shared.read(query));
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    return read(query);
  }

  @Override
  public long barrier() throws Unavailable {
    travel();
    return answered(shared.position());
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public Watch watch(Key prefix, Runnable listener) {
    var open = new AtomicBoolean(true);
    Runnable tell =
        () ->
            deliver(
                LONGEST_CALL,
                () -> {
                  if (open.get()) {
                    listener.run();
                  }
                });
    Watch watch = shared.watch(prefix, tell);
    if (position < shared.position()) {
      tell.run();
    }
    return () -> {
      open.set(false);
      watch.close();
    };
  }

  private void hearSoon() {
    if (node.isKilled()) {
      news.close();
    } else if (!newsUnderWay) {
      newsUnderWay = true;
      deliver(LONGEST_LAG, () -> newsUnderWay = false);
    }
  }

  private void deliver(Duration longest, Runnable event) {
    Runnable step =
        () -> {
          if (!node.isKilled()) {
            position = shared.position();
            event.run();
          }
        };
    cluster.scheduler().after(upTo(longest), () -> node.run(step));
  }

  private <R> R answered(R answer) throws Unavailable {
    long then = shared.position();
    travel();
    position = Math.max(position, then);
    return answer;
  }

  private void travel() throws Unavailable {
    long stall = Math.max(0, cluster.keepers().stalledUntilNanos() - cluster.clock().nanoTime());
    try {
      cluster
          .clock()
          .sleep(cluster.zooKeeper().isDown() ? PATIENCE : upTo(LONGEST_CALL).plusNanos(stall));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("a call to the catalog was interrupted", e);
    }
    if (node.isKilled() || cluster.zooKeeper().isDown()) {
      throw new Unavailable("the catalog does not answer");
    }
  }

  private Duration upTo(Duration longest) {
    return Duration.ofNanos(random.nextLong(1, longest.toNanos()));
  }
}
