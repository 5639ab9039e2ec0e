package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.upkeep.ClusterClock;
import io.cutcheck.cluster.keeper.upkeep.MembershipRecorder;
import io.cutcheck.cluster.keeper.upkeep.OrderSteps;
import io.cutcheck.cluster.keeper.upkeep.Snapshotter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A serving leader's loop: all commands that wait make one block, and are answered after it. */
final class CommandLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommandLoop.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);
  private static final Duration ASK_OTHERS_EVERY = Duration.ofSeconds(3);

  /** Commands then share a block. Its calls would else take all of a large cluster's leader. */
  private static final Duration GATHERING = Duration.ofMillis(40);

  private record Changes(List<Row> rows, int level) {}

  private final LogContext context;
  private final Arbiter.Session session;
  private final ChainWriter chain;
  private final LeaderInbox inbox;
  private final MembershipRecorder members;
  private final LayoutGuard guard;
  private final ClusterClock clock;
  private final OrderSteps work;
  private final Snapshotter snapshots;
  private long confirmingSince;

  CommandLoop(LogContext context, Arbiter.Session session, ChainWriter chain, LeaderInbox inbox) {
    this.context = context;
    this.session = session;
    this.chain = chain;
    this.inbox = inbox;
    members = new MembershipRecorder(context.peers());
    guard = new LayoutGuard(context.peers(), chain);
    clock = new ClusterClock(context);
    work = new OrderSteps(context.clock());
    snapshots = new Snapshotter(context);
  }

  /**
   * @param givesWay asked between blocks, while another keeper could take over
   */
  void run(BooleanSupplier givesWay, BlockTimer timer) throws IOException, InterruptedException {
    while (!session.hasEnded() && !(clock.hasSuccessor() && givesWay.getAsBoolean())) {
      try (var batch =
          new CommandBatch(inbox.commands(), work.isDue() ? Duration.ZERO : LOOK_EVERY)) {
        requireFit();
        if (guard.awaitsHolder()) {
          clock.hasten();
        }
        if (!batch.isEmpty()
            || work.isDue()
            || members.isDue()
            || clock.isDue()
            || snapshots.isDue()) {
          timer.begin();
          makeBlock(batch);
          timer.end();
        }
      }
      inbox.requireNoEvidence();
      inbox.declineRebuilds(chain.head());
      if (context.peers().isLarge() && !work.isDue()) {
        context.clock().sleep(GATHERING);
      }
    }
  }

  private void requireFit() throws IOException {
    inbox.requireNoEvidence();
    if (clock.isUnreachable()) {
      throw new Unavailable("the other keepers can't reach it");
    }
  }

  private void makeBlock(CommandBatch batch) throws IOException, InterruptedException {
    Changes changes = context.replica().read(view -> execute(view.rows(), batch));
    if (!changes.rows().isEmpty() || snapshots.isDue()) {
      confirmingSince = context.clock().nanoTime();
      chain.append(
          changes.rows(),
          changes.level(),
          snapshots.take(),
          (block, why) -> bear(block, why, batch));
    } else if (!batch.isEmpty()) {
      session.prove(); // An answer that changes nothing is a read.
    }
    if (context.replica().read(view -> guard.mayAnswer(view.rows()))) {
      batch.answer(context.replica().recent().newest());
    } else {
      batch.fail(NotServing.forNow("only one machine or zone has stored the change"));
    }
  }

  private Changes execute(Rows rows, CommandBatch batch) {
    BlockId head = chain.head().block().id();
    var tx = new Transaction(rows, head.position() + 1);
    guard.begin(tx);
    members.record(tx);
    clock.record(tx);
    batch.execute(tx, head.cluster(), guard);
    if (guard.admits(tx)) {
      work.record(tx);
    } else {
      work.postpone();
    }
    return new Changes(tx.changes(), HistoryTable.level(tx));
  }

  /**
   * While the archive takes no block, reads go on. A successor could not start, so this keeper
   * gives way only if the fault is its own.
   */
  private void bear(LogBlock block, IOException why, CommandBatch batch)
      throws IOException, InterruptedException {
    var failure = NotServing.forNow("the catalog can't store changes: " + why.getMessage());
    inbox.commands().fail(failure);
    batch.fail(failure);
    if (inbox.rebuilds().hasAny()) {
      throw why; // The next leader fails to start, and so takes the request.
    }
    requireFit();
    session.prove();
    if (context.clock().hasElapsed(ASK_OTHERS_EVERY, confirmingSince)) {
      LOG.warn(failure.getMessage());
      List<String> others = context.otherKeepers();
      Map<String, Boolean> able =
          context.ask(others, LogCall.CONFIRM, LogCall.Blocks.of(List.of(block)));
      if (able.containsValue(true) || able.isEmpty() && !others.isEmpty()) {
        throw why;
      }
      confirmingSince = context.clock().nanoTime();
    }
    context.clock().sleep(AFTER_FAILURE);
  }

  @Override
  public void close() {
    clock.close();
    snapshots.close();
  }
}
