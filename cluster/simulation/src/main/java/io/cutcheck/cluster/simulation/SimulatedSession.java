package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One node's link to the {@link SimulatedZooKeeper}. It hears of other members a little late. */
final class SimulatedSession implements Membership {
  private static final int LONGEST_DELAY_MICROS = 4000;

  private final SimulatedNode node;
  private final SimulatedZooKeeper ensemble;
  private final VirtualTimeScheduler scheduler;
  private final RandomGenerator random;
  private final List<Runnable> memberListeners = new ArrayList<>();
  private Member self;
  private List<Member> members = List.of();
  private boolean open;
  private Runnable cancelExpiry = () -> {};

  SimulatedSession(Member self, SimulatedNode node, SimulatedCluster cluster) {
    this.self = self;
    this.node = node;
    this.ensemble = cluster.zooKeeper();
    this.scheduler = cluster.scheduler();
    this.random = cluster.random();
  }

  /** The node is silent from now on. */
  void lapse() {
    cancelExpiry.run();
    cancelExpiry = scheduler.after(SimulatedNode.SESSION_TIMEOUT, this::expire);
  }

  void expire() {
    open = false;
    ensemble.leave(this, self);
    renew();
  }

  /** Keeps the session if the node runs, or starts another if it has ended. */
  void renew() {
    if (node.isRunning()) {
      cancelExpiry.run();
      if (!open) {
        open = true;
        self = ensemble.join(this, self);
        members = ensemble.members();
      }
    }
  }

  void hearOfMembers() {
    scheduler.after(
        Duration.ofNanos(1000L * random.nextInt(1, LONGEST_DELAY_MICROS)),
        () ->
            node.run(
                () -> {
                  if (!node.isKilled()) {
                    members = ensemble.members();
                    memberListeners.forEach(Runnable::run);
                  }
                }));
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public int serversDown() {
    return Math.max(
        0, ensemble.servers() - (int) list().stream().filter(Member::runsZooKeeper).count());
  }

  @Override
  public boolean leadsEnsemble() {
    return ensemble.isLedBy(self.id());
  }

  @Override
  public List<Member> list() {
    return members;
  }

  @Override
  public void onChange(Runnable listener) {
    memberListeners.add(listener);
  }
}
