package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.order.WorkOff;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.RequestQueue.Pending;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A serving leader's loop: all commands that wait make one block, and are answered after it. */
final class CommandLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommandLoop.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);
  private static final Duration AFTER_BUG = Duration.ofSeconds(10);
  private static final Duration ASK_OTHERS_EVERY = Duration.ofSeconds(3);

  /** Later commands wait for the next block, so that the earlier ones are answered soon. */
  private static final int ENOUGH_BYTES = 1 << 20;

  private static final int ENOUGH_COMMANDS = 2000;

  private record Executed(Pending<LogCall.Proposal, LogCall.Result> command, Answer answer) {}

  private final LogContext context;
  private final Arbiter.Session session;
  private final ChainWriter chain;
  private final LeaderInbox inbox;
  private final MemberDuty members;
  private final ClusterClock clock;
  private final Snapshotter snapshots;
  private final List<Executed> executed = new ArrayList<>();
  private int level;
  private boolean hasWork = true;
  private long workFailedAt;
  private boolean workFailed;
  private long confirmingSince;

  CommandLoop(LogContext context, Arbiter.Session session, ChainWriter chain, LeaderInbox inbox) {
    this.context = context;
    this.session = session;
    this.chain = chain;
    this.inbox = inbox;
    members = new MemberDuty(context.peers());
    clock = new ClusterClock(context);
    snapshots = new Snapshotter(context);
  }

  /**
   * @param givesWay asked between blocks, while another keeper could take over
   */
  void run(BooleanSupplier givesWay) throws IOException, InterruptedException {
    while (!session.hasEnded() && !(clock.hasSuccessor() && givesWay.getAsBoolean())) {
      Pending<LogCall.Proposal, LogCall.Result> first =
          hasWork ? inbox.commands().poll() : inbox.commands().take(LOOK_EVERY);
      try {
        if (first != null) {
          executed.add(new Executed(first, null));
        }
        requireFit();
        if (first != null || hasWork || members.isDue() || clock.isDue() || snapshots.isDue()) {
          makeBlock();
        }
      } finally {
        var failure = NotServing.forNow("the catalog's leader has stepped down");
        executed.forEach(one -> one.command().answer().completeExceptionally(failure));
        executed.clear();
      }
    }
  }

  private void requireFit() throws IOException {
    inbox.requireNoEvidence();
    if (clock.isUnreachable()) {
      throw new Unavailable("the other keepers can't reach it");
    }
    for (Pending<LogCall.Repair, LogCall.Repaired> asked;
        (asked = inbox.rebuilds().poll()) != null; ) {
      RebuildResult result =
          inbox.resultOf(asked.request()).orElseGet(() -> Rebuild.needless(chain.head()));
      asked.answer().complete(new LogCall.Repaired(result, null));
    }
  }

  private void makeBlock() throws IOException, InterruptedException {
    LogBlock head = chain.head().block();
    List<Row> changes = context.replica().read(view -> execute(view.rows(), head));
    boolean namesSnapshot = snapshots.isDue();
    if (!changes.isEmpty() || namesSnapshot) {
      confirmingSince = context.clock().nanoTime();
      chain.append(changes, level, snapshots.take(), this::bear);
    } else if (!executed.isEmpty()) {
      session.prove(); // An answer that changes nothing is a read.
    }
    Sighting at = context.replica().recent().newest();
    executed.forEach(one -> one.command().answer().complete(new LogCall.Result(at, one.answer())));
  }

  private List<Row> execute(Rows rows, LogBlock head) {
    var tx = new Transaction(rows, head.position() + 1);
    members.record(tx);
    level = HistoryTable.level(tx);
    clock.record(tx);
    Pending<LogCall.Proposal, LogCall.Result> next =
        executed.isEmpty() ? null : executed.removeFirst().command();
    while (next != null) {
      executed.add(new Executed(next, null));
      if (next.request().cluster() == head.id().cluster()) {
        executed.set(executed.size() - 1, new Executed(next, next.request().command().execute(tx)));
      }
      boolean enough = tx.bytes() >= ENOUGH_BYTES || executed.size() >= ENOUGH_COMMANDS;
      next = enough ? null : inbox.commands().poll();
    }
    workOff(tx);
    return tx.changes();
  }

  /** A step that fails has a bug, which must not hold up the commands. */
  private void workOff(Transaction tx) {
    hasWork = false;
    if (workFailed && !context.clock().hasElapsed(AFTER_BUG, workFailedAt)) {
      return;
    }
    try {
      if (WorkOff.isDue(tx)) {
        tx.atomically(new WorkOff()::apply);
        hasWork = !tx.changes().isEmpty();
      }
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException e) {
      LOG.error("working off orders and expiry failed", e);
      workFailed = true;
      workFailedAt = context.clock().nanoTime();
    }
  }

  /**
   * While the archive takes no block, reads go on. A successor could not start, so this keeper
   * gives way only if the fault is its own.
   */
  private void bear(LogBlock block, IOException why) throws IOException, InterruptedException {
    var failure = NotServing.forNow("the catalog can't store changes: " + why.getMessage());
    inbox.commands().fail(failure);
    executed.forEach(one -> one.command().answer().completeExceptionally(failure));
    if (inbox.rebuilds().hasAny()) {
      throw why; // The next leader fails to start, and so takes the request.
    }
    requireFit();
    session.prove();
    List<String> others = context.otherKeepers();
    if (context.clock().hasElapsed(ASK_OTHERS_EVERY, confirmingSince)) {
      LOG.warn(failure.getMessage());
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
