package io.cutcheck.cluster.keeper.election;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.leader.KeeperRole;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the blocks that one leader has confirmed. It pulls them, with a long poll. */
public final class Follower implements KeeperRole {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final Duration AFTER_REFUSAL = Duration.ofMillis(50);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(250);

  private final LogContext context;
  private final CatalogReplica replica;
  private final Upstream leader;
  private final ConditionWaiter changed;
  private final Lock changing = new ReentrantLock();
  private volatile long askedAtNanos;
  private volatile boolean ended;
  private volatile boolean cutOff;
  private volatile boolean current;
  private volatile NotServing obstacle;
  private volatile LogCall.Leadership leadership;

  Follower(String node, LogContext context, ConditionWaiter changed) {
    this.context = context;
    this.changed = changed;
    replica = context.replica();
    askedAtNanos = context.clock().nanoTime();
    leader = new Upstream(node, context);
    obstacle = NotServing.forNow("this keeper has not yet heard from the leader, " + node);
    context.tasks().once("following the leader", this::follow);
  }

  @Override
  public NotServing obstacle() {
    return obstacle;
  }

  @Override
  public Upstream leader() {
    return leader;
  }

  @Override
  public LogCall.Leadership leadership() {
    return leadership;
  }

  /** Whether it had all of the leader's blocks when it last heard of any. */
  boolean wasCurrent() {
    return current;
  }

  /** Whether its {@link #obstacle} is the answer to a question that it has asked since then. */
  boolean hasAskedSince(long nanos) {
    return askedAtNanos - nanos >= 0;
  }

  public boolean isCutOff() {
    return cutOff;
  }

  /**
   * Returns once the leader can't be reached, or has left a call waiting so long. False at the end.
   */
  boolean awaitTrouble(Duration overdue) throws InterruptedException {
    while (!ended && !cutOff && !leader.hasOwedFor(overdue)) {
      context.clock().sleep(overdue);
    }
    return !ended;
  }

  /** Returns once it changes the rows no more. */
  void end() throws InterruptedException {
    ended = true;
    leader.abandon();
    changing.lockInterruptibly();
    changing.unlock();
  }

  private void follow() throws InterruptedException {
    while (!ended) {
      long start = context.clock().nanoTime();
      try {
        LogCall.Feed feed = poll();
        changing.lockInterruptibly();
        try {
          if (!ended) {
            apply(feed.blocks());
            leadership = feed.leadership();
            current = true;
            show(null);
          }
        } finally {
          changing.unlock();
        }
      } catch (IOException e) {
        obstacle = NotServing.of(e);
        askedAtNanos = start;
        changed.fire();
        boolean soon = e instanceof NotServing refusal && !refusal.isLasting();
        context.clock().sleep(soon ? AFTER_REFUSAL : AFTER_FAILURE);
      } catch (RuntimeException e) {
        LOG.error("following {} failed", leader.node(), e);
        show(NotServing.of(e));
        context.clock().sleep(AFTER_FAILURE);
      }
    }
  }

  private LogCall.Feed poll() throws IOException, InterruptedException {
    try {
      var following = new LogCall.Following(context.keeper(), replica.last(), obstacle == null);
      LogCall.Feed feed = leader.call(LogCall.FOLLOW, following);
      cutOff = false;
      return feed;
    } catch (IOException e) {
      cutOff = !(e instanceof NotServing);
      throw e;
    }
  }

  private void apply(LogCall.Blocks blocks) throws IOException, InterruptedException {
    for (byte[] encoded : blocks.encoded()) {
      LogBlock block = LogBlock.decode(encoded);
      BlockId last = replica.last();
      if (last != null
          && last.cluster() == block.id().cluster()
          && last.position() >= block.position()) {
        throw NotServing.forNow("the leader, " + leader.node() + ", is behind this keeper");
      }
      if (!block.previous().equals(last)) {
        current = false;
        show(NotServing.forNow("this keeper is catching up with the catalog"));
        replica.catchUp(block);
      }
      replica.apply(block);
    }
  }

  private void show(NotServing why) {
    boolean news = obstacle != why;
    obstacle = why;
    if (news) {
      changed.fire();
    }
  }
}
