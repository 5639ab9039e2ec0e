package io.cutcheck.cluster;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Processor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slow counts as dead: a node that is starved of CPU, while most others are not, has clients and
 * peers turn to those. It still answers whoever calls. And only a node that runs steadily itself
 * takes a short silence of ZooKeeper's leader for its death. See journal/quick-failover.md.
 */
final class CpuWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(CpuWatchdog.class);
  private static final String PATH = "/peer/starved";
  private static final String STARVED = "this node gets too little CPU, and others don't";
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);
  private static final int MOST_ASKED = 6;
  private static final int MOST_BYTES = 1024;

  private final Peers peers;
  private final Coordination coordination;
  private final BackgroundTasks tasks;
  private final StallGauge gauge = new StallGauge(System.nanoTime(), Processor.SYSTEM::timeGiven);
  private volatile boolean othersAreQuick;

  CpuWatchdog(Peers peers, Coordination coordination, BackgroundTasks tasks) {
    this.peers = peers;
    this.coordination = coordination;
    this.tasks = tasks;
  }

  /** The caller says that it is starved, and hears whether this node is too. */
  PeerEndpoint endpoint() {
    return PeerEndpoint.post(
        PATH,
        call -> {
          String starved = call.json(String.class, MOST_BYTES);
          if (!gauge.isStarved()) {
            peers.find(starved).ifPresent(peers::distrust);
          }
          return gauge.isStarved();
        });
  }

  void start() {
    // Of the operating system, since a virtual one also waits for the node's own work.
    Thread.ofPlatform().name("stall gauge").daemon().start(this::nap);
    tasks.repeat("watching this node's CPU", LOOK_EVERY, this::look);
  }

  Optional<String> fault() {
    return Optional.of(STARVED).filter(_ -> othersAreQuick && gauge.isStarved());
  }

  private void nap() {
    while (!tasks.isClosed()) {
      LockSupport.parkNanos(StallGauge.NAP.toNanos());
      gauge.wake(System.nanoTime());
    }
  }

  private void look() throws InterruptedException {
    coordination.setImpatient(gauge.isSteady());
    if (!gauge.isStarved()) {
      othersAreQuick = false;
      return;
    }
    List<Member> others =
        Peers.rank(peers.self().id(), peers.workers()).stream()
            .filter(node -> !peers.isSelf(node.id()))
            .limit(MOST_ASKED)
            .toList();
    boolean quick =
        others.stream()
                .gather(Gatherers.mapConcurrent(MOST_ASKED, this::isQuick))
                .filter(it -> it)
                .count()
            >= Math.max(2, others.size() / 2 + 1);
    if (quick && !othersAreQuick) {
      LOG.warn(STARVED);
    }
    othersAreQuick = quick;
    tasks.clock().sleep(ASK_EVERY);
  }

  private boolean isQuick(Member node) {
    try {
      return !peers.post(node, PATH, peers.self().id(), Boolean.class, Peers.POLL_TIMEOUT);
    } catch (IOException silent) {
      return false;
    }
  }
}
