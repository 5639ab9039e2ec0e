package io.cutcheck.cluster.keeper.election;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.client.SharedBucket;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.HeadValue;
import io.cutcheck.cluster.keeper.head.SessionContinuity;
import io.cutcheck.cluster.keeper.leader.KeeperRole;
import io.cutcheck.cluster.keeper.leader.Leader;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a keeper follow the owner of {@code /leader}, and try to own it when there is none. */
public final class KeeperElection {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperElection.class);

  /** For so long a silent leader holds up all writes. */
  private static final Duration SESSION = Duration.ofSeconds(2);

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration WHILE_NOTHING_CHANGES = Duration.ofSeconds(1);
  private static final Duration TURN = Duration.ofMillis(150);
  private static final Duration BETWEEN_HANDOVERS = Duration.ofMinutes(1);
  private static final int TURNS_AFTER_LEADING = 8;
  private static final KeeperRole NO_KEEPER = new KeeperRole.Idle("this node is no keeper");
  private static final KeeperRole NO_LEADER =
      new KeeperRole.Idle("the keepers are choosing a leader");

  private final LogContext context;
  private final Arbiter arbiter;
  private final SessionContinuity continuity;
  private final SharedBucket shared;
  private final ConditionWaiter changed;
  private final SlowLeaderCheck slowness;
  private volatile KeeperRole role = NO_KEEPER;
  private volatile Arbiter.Session session;
  private volatile boolean closed;
  private boolean hasJustLed;
  private volatile Long gaveWayAtNanos;

  public KeeperElection(
      LogContext context, Arbiter arbiter, SessionContinuity continuity, SharedBucket shared) {
    this.context = context;
    this.arbiter = arbiter;
    this.continuity = continuity;
    this.shared = shared;
    changed = new ConditionWaiter(context.clock());
    slowness = new SlowLeaderCheck(context);
  }

  public void start() {
    context.tasks().repeat("electing the catalog's leader", Duration.ofMillis(20), this::takePart);
  }

  public KeeperRole role() {
    return role;
  }

  public long pace() throws InterruptedException {
    return slowness.pace(role);
  }

  /**
   * Waits out a moment without a leader. Nobody repeats a call that is refused for good, so a
   * follower first makes sure that no rebuild has ended that.
   */
  public KeeperRole awaitServing(Duration limit) throws NotServing, InterruptedException {
    long start = context.clock().nanoTime();
    changed.await(
        limit,
        () ->
            !(role.obstacle() instanceof NotServing why)
                || why.isLasting()
                    && (!(role instanceof Follower follower) || follower.hasAskedSince(start)));
    KeeperRole now = role;
    if (now.obstacle() instanceof NotServing why) {
      throw why;
    }
    return now;
  }

  private void takePart() throws InterruptedException {
    if (!isKeeper()) {
      become(NO_KEEPER);
      context.keepers().await(this::isKeeper);
      return;
    }
    try {
      context.replica().recover();
      try (Arbiter.Session opened = arbiter.open(SESSION)) {
        session = opened;
        takePart(opened);
      }
    } catch (IOException e) {
      if (!(role instanceof Follower)) {
        become(new KeeperRole.Idle(NotServing.of(e)));
      }
      context.clock().sleep(LOOK_EVERY);
    }
  }

  private void takePart(Arbiter.Session in) throws IOException, InterruptedException {
    while (isKeeper() && !in.hasEnded()) {
      Optional<String> leader = in.leader();
      if (leader.isEmpty() && whyNotLead(in).orElse(null) instanceof String why) {
        become(new KeeperRole.Idle(why));
        context.clock().sleep(LOOK_EVERY);
        continue;
      }
      if (leader.isEmpty()) {
        Duration delay = TURN.multipliedBy(turn());
        become(NO_LEADER);
        context.clock().sleep(delay);
        if (in.lead(context.self())) {
          lead(in);
          return;
        }
        continue;
      }
      if (leader.get().equals(context.self())) {
        become(NO_LEADER); // An earlier session of this node has yet to expire.
      } else if (!(role instanceof Follower known && known.leader().node().equals(leader.get()))) {
        become(NO_LEADER);
        var follower = new Follower(leader.get(), context, changed);
        become(follower);
        context
            .tasks()
            .once("watching the leader", () -> SilentLeaderCheck.watch(follower, in, context));
        hasJustLed = false;
      }
      in.awaitChange(WHILE_NOTHING_CHANGES);
    }
  }

  private Optional<String> whyNotLead(Arbiter.Session in) throws IOException, InterruptedException {
    return context.peers().older().isEmpty()
        ? Optional.empty()
        : context.olderMembers().whyNotLead(HeadValue.decode(in.head().value()));
  }

  /** If one machine led both ZooKeeper and the catalog, the two timeouts would add up. */
  private int turn() {
    if (context.otherKeepers().isEmpty()) {
      return 0;
    }
    boolean lags =
        context.replica().last() == null || !(role instanceof Follower known && known.wasCurrent());
    return (hasJustLed ? TURNS_AFTER_LEADING : 0)
        + (shared.wasDenied() ? 2 * TURNS_AFTER_LEADING : 0)
        + (slowness.hasJustGivenWay() ? TURNS_AFTER_LEADING + 2 : 0)
        + (lags ? 2 : 0)
        + (context.peers().leadsEnsemble() ? 1 : 0);
  }

  /** For the same reason, but seldom, since the others may turn out unable to lead. */
  private boolean givesWay() {
    Clock clock = context.clock();
    if (!context.peers().leadsEnsemble()
        || gaveWayAtNanos != null && !clock.hasElapsed(BETWEEN_HANDOVERS, gaveWayAtNanos)) {
      return false;
    }
    LOG.info("this keeper leads ZooKeeper too, so it lets another lead the catalog");
    gaveWayAtNanos = clock.nanoTime();
    return true;
  }

  /** The term has its own thread, so that a disk that hangs can't keep {@code /leader}. */
  private void lead(Arbiter.Session in) throws InterruptedException {
    LOG.info("this keeper leads the catalog");
    hasJustLed = true;
    var term = new Leader(context, in, continuity, shared, changed, this::givesWay);
    become(term);
    var over = new CountDownLatch(1);
    context
        .tasks()
        .once(
            "leading the catalog",
            () -> {
              try {
                term.run();
              } finally {
                over.countDown();
              }
            });
    try {
      while (isKeeper() && !in.hasEnded() && !context.clock().await(LOOK_EVERY, over::await)) {
        slowness.watch(term, in::close);
      }
    } finally {
      term.end();
      become(NO_LEADER);
      in.close();
    }
    over.await();
    LOG.info("this keeper no longer leads the catalog");
  }

  private boolean isKeeper() {
    return !closed && context.keepers().hasSelf();
  }

  private void become(KeeperRole next) throws InterruptedException {
    KeeperRole former = role;
    if (former != next) {
      role = next;
      changed.fire();
      if (former instanceof Follower follower) {
        follower.end();
      }
    }
  }

  /** Gives up {@code /leader} at once. */
  public void close() {
    closed = true;
    if (session != null) {
      session.close();
    }
  }
}
