package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.InitialRows;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.RebuildRefused;
import io.cutcheck.cluster.keeper.RebuildResult;
import io.cutcheck.cluster.keeper.client.SharedBucket;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.head.SessionContinuity;
import io.cutcheck.cluster.keeper.rebuild.Rebuild;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.RequestQueue.Pending;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of the keeper that owns {@code /leader}: it starts, serves, or has stopped. */
public final class Leader implements KeeperRole {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(500);
  private static final Duration ASK_HOLDERS_EVERY = Duration.ofMillis(50);

  /** What keeps this keeper from starting may not keep another. */
  private static final Duration LONGEST_START = Duration.ofSeconds(10);

  private static final Duration LONGER_A_BLANK_NODE = Duration.ofMillis(200);

  private final LogContext context;
  private final Arbiter.Session session;
  private final SessionContinuity continuity;
  private final SharedBucket shared;
  private final ConditionWaiter changed;
  private final BooleanSupplier givesWay;
  private final Upstream self;
  private final LeaderInbox inbox;
  private final BlockTimer blockTimer;
  private final long electedAtNanos;
  private volatile boolean blank = true;
  private volatile boolean hasBlock;
  private volatile ChainWriter writer;
  private volatile NotServing obstacle = NotServing.forNow("the catalog's leader is starting");

  public Leader(
      LogContext context,
      Arbiter.Session session,
      SessionContinuity continuity,
      SharedBucket shared,
      ConditionWaiter changed,
      BooleanSupplier givesWay) {
    this.givesWay = givesWay;
    this.context = context;
    this.session = session;
    this.continuity = continuity;
    this.shared = shared;
    this.changed = changed;
    self = new Upstream(context.self(), context);
    electedAtNanos = context.clock().nanoTime();
    inbox = new LeaderInbox(context.clock());
    blockTimer = new BlockTimer(context.clock());
  }

  @Override
  public NotServing obstacle() {
    return inbox.evidence() instanceof HistoryRollback evidence
        ? NotServing.stoppedBy(evidence)
        : obstacle;
  }

  @Override
  public Upstream leader() {
    return self;
  }

  @Override
  public LogCall.Leadership leadership() {
    Optional<LogBlock> last = context.replica().recent().last();
    return new LogCall.Leadership(
        context.self(),
        last.filter(context.archive()::isUnderReplicated).isPresent(),
        last.map(block -> block.home().holders()).orElse(List.of()));
  }

  /** Whether it answers for a cluster that has no block. */
  public boolean isBlank() {
    return blank;
  }

  public Arbiter.Session session() {
    return session;
  }

  public LeaderInbox inbox() {
    return inbox;
  }

  /** The block for which the archive has kept it waiting so long. */
  public Optional<LogBlock> unconfirmedFor(Duration time) {
    return Optional.ofNullable(writer).flatMap(it -> it.unconfirmedFor(time));
  }

  public BlockTimer blockTimer() {
    return blockTimer;
  }

  /** Whether this call has founded the cluster. It fails unless that, or the cluster serves. */
  public boolean init(LogCall.Init init) throws IOException, InterruptedException {
    if (!hasBlock) {
      return inbox.inits().call(init, LogCall.HANDLERS_PATIENCE);
    }
    if (obstacle() instanceof NotServing why) {
      throw why;
    }
    return context.replica().read(view -> HistoryTable.founder(view.rows())) == init.nonce();
  }

  /** Returns when it steps down. */
  public void run() throws IOException, InterruptedException {
    var chain = new ChainWriter(context, session);
    writer = chain;
    var start =
        new LeaderStart(
            context,
            chain,
            continuity,
            shared,
            () -> show(NotServing.forNow(Unavailable.UPGRADING)));
    var founding = new ClusterBootstrap(context, session, chain, inbox, this::show);
    long since = context.clock().nanoTime();
    while (!session.hasEnded() && context.olderMembers().whyNotLead(chain.head()).isEmpty()) {
      boolean founded = chain.head().block() != null;
      if (founded) {
        hasBlock = true;
        inbox.inits().close(NotServing.forNow("the cluster exists, and its leader is starting"));
      }
      try {
        if (chain.head().stopped() != null) {
          show(chain.head().stopped());
          if (!founded && founding.initIfAsked()) {
            start.skipChecks();
            continue;
          }
        } else if (!founded) {
          founding.run();
          if (chain.head().block() != null) {
            start.skipChecks();
            continue;
          }
        } else {
          start.run();
          blank = false;
          serve(chain, start);
          return;
        }
      } catch (Diverged | HistoryRollback evidence) {
        stop(chain, evidence);
      } catch (IOException e) {
        NotServing why = NotServing.of(e);
        if (!why.getMessage().equals(obstacle == null ? null : obstacle.getMessage())) {
          LOG.warn(why.getMessage());
        }
        show(why);
        inbox
            .inits()
            .fail(e instanceof InitialRows.Refused ? NotServing.refused(e.getMessage()) : why);
        // The next leader would have to ask all of a large cluster's blank nodes again.
        long asked = !founded && context.peers().isLarge() ? context.peers().all().size() : 0;
        Duration longest = LONGEST_START.plus(LONGER_A_BLANK_NODE.multipliedBy(asked));
        if (context.clock().hasElapsed(longest, since) && !context.otherKeepers().isEmpty()) {
          return;
        }
      }
      if (rebuildIfAsked(chain)) {
        start.skipChecks();
        since = context.clock().nanoTime();
      }
    }
  }

  /** Any failure but evidence ends the term, since the next leader starts from a known state. */
  private void serve(ChainWriter chain, LeaderStart start)
      throws IOException, InterruptedException {
    try (var loop = new CommandLoop(context, session, chain, inbox)) {
      show(null);
      while (!session.hasEnded() && inbox.evidence() == null && start.awaitsHolders()) {
        context.clock().sleep(ASK_HOLDERS_EVERY);
      }
      loop.run(givesWay, blockTimer);
    } catch (Diverged | HistoryRollback evidence) {
      throw evidence;
    } catch (IOException e) {
      LOG.warn("this keeper steps down: {}", e.getMessage());
    }
  }

  private void stop(ChainWriter chain, IOException evidence)
      throws IOException, InterruptedException {
    show(NotServing.forNow("the catalog's leader is making sure that it still leads"));
    chain.stop(NotServing.stoppedBy(evidence));
    show(chain.head().stopped());
    inbox.forgetEvidence();
    LOG.error(obstacle.getMessage());
  }

  private boolean rebuildIfAsked(ChainWriter chain) throws IOException, InterruptedException {
    Pending<LogCall.Repair, LogCall.Repaired> asked = inbox.rebuilds().take(AFTER_FAILURE);
    if (asked == null) {
      return false;
    }
    try {
      RebuildResult result = new Rebuild(context, chain, electedAtNanos).run(asked.request());
      if (result.changed()) {
        inbox.remember(asked.request(), result);
        inbox.forgetEvidence();
        show(NotServing.forNow("the catalog has been rebuilt, and its leader is starting"));
      }
      asked.answer().complete(new LogCall.Repaired(result, null));
      return result.changed();
    } catch (Diverged e) {
      stop(chain, e);
      asked.answer().complete(new LogCall.Repaired(null, "nothing was rebuilt: " + e.getMessage()));
    } catch (RebuildRefused e) {
      asked.answer().complete(new LogCall.Repaired(null, e.getMessage()));
    } catch (IOException e) {
      asked
          .answer()
          .completeExceptionally(
              NotServing.refused("the rebuild failed, and may be run again: " + e.getMessage()));
    } finally {
      asked.answer().completeExceptionally(NotServing.forNow("the rebuild has not ended"));
    }
    return false;
  }

  private void show(NotServing why) {
    obstacle = why;
    if (why != null && why.isLasting()) {
      inbox.commands().fail(why);
    }
    changed.fire();
  }

  /** Any thread may call it. */
  public void end() {
    inbox.close(NotServing.forNow("the catalog's leader has stepped down"));
  }
}
