package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.Arbiter.Versioned;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * ZooKeeper for the log. A session hears of its end late, and a call may take effect after it
 * fails.
 */
final class SimulatedArbiter {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final Clock clock;
  private final Set<PlantedBug> bugs;
  private final List<Link> sessions = new ArrayList<>();
  private final Link[] seats = new Link[Arbiter.SEATS];
  private final Set<String> cutOff = new HashSet<>();
  private Versioned head = Versioned.ABSENT;
  private Link leader;
  private double lateCalls;
  private boolean failsNextWrite;

  SimulatedArbiter(SimulatedCluster cluster, Set<PlantedBug> bugs) {
    this.cluster = cluster;
    this.bugs = bugs;
    clock = cluster.clock();
    cluster
        .clients()
        .repeat("expiring sessions", LOOK_EVERY, () -> List.copyOf(sessions).forEach(Link::look));
  }

  Arbiter of(SimulatedNode node) {
    return timeout -> {
      var link = new Link(node, timeout);
      link.call(() -> sessions.add(link), false);
      return link;
    };
  }

  Optional<String> leader() {
    return Optional.ofNullable(leader).map(link -> link.node.id());
  }

  Versioned head() {
    return head;
  }

  /** As when most servers return with old disks: the guard ends all sessions. */
  void rollBack(Versioned earlier) {
    head = earlier;
    endSessions();
  }

  void endSessions() {
    List.copyOf(sessions).forEach(Link::expire);
    cluster.zooKeeper().endSessions();
  }

  void cutOff(String node) {
    cutOff.add(node);
  }

  void delayCalls(double share) {
    lateCalls = share;
  }

  /** The session that next tries to replace the head ends instead. */
  void failNextWrite() {
    failsNextWrite = true;
  }

  /** The node's sessions are heard from, if it runs. For one that runs too briefly to be seen. */
  void ping(String node) {
    List.copyOf(sessions).stream().filter(link -> link.node.id().equals(node)).forEach(Link::look);
  }

  void heal() {
    cutOff.clear();
    lateCalls = 0;
  }

  private void announce() {
    sessions.forEach(link -> link.changes.release());
  }

  private final class Link implements Arbiter.Session {
    private final SimulatedNode node;
    private final Duration timeout;
    private final Semaphore changes = new Semaphore(0);
    private long renewedAt = clock.nanoTime();
    private boolean expired;
    private boolean ended;

    Link(SimulatedNode node, Duration timeout) {
      this.node = node;
      this.timeout = timeout;
    }

    private boolean isConnected() {
      return !node.isKilled() && !cutOff.contains(node.id()) && !cluster.zooKeeper().isDown();
    }

    void look() {
      if (cluster.zooKeeper().isDown() || isConnected() && node.isRunning() && !ended) {
        renewedAt = clock.nanoTime();
      } else if (clock.hasElapsed(timeout, renewedAt)) {
        expire();
      }
    }

    void expire() {
      expired = true;
      sessions.remove(this);
      leader = leader == this ? null : leader;
      Arrays.setAll(seats, seat -> seats[seat] == this ? null : seats[seat]);
      announce();
    }

    /** Only a call tells a session that it has expired, which is the latest that it could hear. */
    private <T> T call(Supplier<T> effect, boolean evenIfExpired)
        throws IOException, InterruptedException {
      travel();
      for (long start = clock.nanoTime(); !isConnected() && !ended; clock.sleep(LOOK_EVERY)) {
        ended = clock.hasElapsed(timeout.multipliedBy(4).dividedBy(3), start);
      }
      if (!ended && !expired && cluster.random().nextDouble() < lateCalls) {
        ended = true;
        cutOffUntilLate(effect);
      }
      ended |= expired && !evenIfExpired;
      T result = ended ? null : effect.get();
      travel();
      if (result == null || node.isKilled()) {
        ended = true;
        throw new Unavailable("the ZooKeeper session has ended");
      }
      return result;
    }

    private void cutOffUntilLate(Supplier<?> effect) {
      cluster
          .clients()
          .once(
              "a late call",
              () -> {
                clock.sleep(Duration.ofMillis(cluster.random().nextLong(timeout.toMillis())));
                if (!expired) {
                  effect.get();
                }
              });
    }

    private void travel() throws InterruptedException {
      clock.sleep(Duration.ofNanos(cluster.random().nextLong(1, 4_000_000)));
    }

    @Override
    public boolean hasEnded() {
      return ended;
    }

    @Override
    public Optional<String> leader() throws IOException, InterruptedException {
      return call(SimulatedArbiter.this::leader, false);
    }

    @Override
    public List<String> seated() throws IOException, InterruptedException {
      return call(
          () -> Stream.of(seats).filter(Objects::nonNull).map(link -> link.node.id()).toList(),
          false);
    }

    @Override
    public void awaitChange(Duration limit) throws InterruptedException {
      clock.await(limit, changes::tryAcquire);
      changes.drainPermits();
      ended |= expired && isConnected();
    }

    @Override
    public boolean lead(String name) throws IOException, InterruptedException {
      return call(
          () -> {
            if (leader == null) {
              leader = this;
              announce();
            }
            return leader == this;
          },
          false);
    }

    @Override
    public void depose(String name) throws IOException, InterruptedException {
      call(
          () -> {
            if (leader != null && leader.node.id().equals(name)) {
              leader.expire();
            }
            return true;
          },
          false);
    }

    @Override
    public boolean takeSeat(String name) throws IOException, InterruptedException {
      return call(
          () -> {
            int free = Arrays.asList(seats).indexOf(null);
            if (free >= 0) {
              seats[free] = this;
              announce();
            }
            return free >= 0;
          },
          false);
    }

    @Override
    public void prove() throws IOException, InterruptedException {
      if (!bugs.contains(PlantedBug.BARRIER_WRITES_NOTHING)) {
        call(() -> true, false);
      }
    }

    @Override
    public Versioned head() throws IOException, InterruptedException {
      return call(() -> head, false);
    }

    @Override
    public Versioned replaceHead(Versioned expected, byte[] value)
        throws IOException, InterruptedException {
      if (failsNextWrite) {
        failsNextWrite = false;
        expire();
      }
      boolean blind = bugs.contains(PlantedBug.HEAD_IS_SET_BLINDLY);
      return call(
          () ->
              blind || expected.version() == head.version()
                  ? head = new Versioned(value, head.version() + 1)
                  : null,
          blind);
    }

    /** A client that has lost its connection can't say goodbye. */
    @Override
    public void close() {
      if (!ended && isConnected()) {
        expire();
      }
      ended = true;
      changes.release();
    }
  }
}
