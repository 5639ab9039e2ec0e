package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.catalog.lifecycle.BatchLifecycle;
import io.cutcheck.cluster.catalog.lifecycle.RunRemoval;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/** One step of an order: its next few members and, after the last, its end. */
final class OrderStep {
  private final Transaction tx;
  private final OrderRow order;

  private OrderRow.Tally tally;

  OrderStep(Transaction tx, OrderRow order) {
    this.tx = tx;
    this.order = order;

    this.tally = order.tally();
  }

  OrderRow take() {
    if (BatchTable.BATCHES
        .get(tx, order.batch())
        .filter(it -> it.order() == order.id())
        .isEmpty()) {
      // Its batch has gone, and the name may be another's.
      return order.overtaken(ClusterState.clock(tx));
    }
    long id = batch().id();
    List<MemberRow> members = KeptRuns.withMembers(tx, batch(), order.cursor(), Orders.STEP);
    if (order.removes() && !members.isEmpty()) {
      readAhead(id, members);
    }
    String cursor = order.cursor();
    long enough = tx.bytesRead() + DueWork.BYTES_A_STEP;
    for (MemberRow member : members) {
      if (tx.bytesRead() > enough) {
        return order.after(cursor, tally, null);
      }
      RunRow run = RunTable.find(tx, member.run(), member.runId()).orElse(null);
      if (run == null || !run.isPending()) {
        take(member, run);
      } else if (order.kind() != OrderRow.Kind.CHECK) {
        // No client knows of it, so it is stopped or deleted without being counted.
        OrderRow.Tally before = tally;
        take(member, run);
        tally = before;
      }
      cursor = member.run();
    }
    boolean finished = members.size() < Orders.STEP && (!order.removes() || clearRejections(id));
    if (finished) {
      finish();
    }
    return order.after(cursor, tally, finished ? ClusterState.clock(tx) : null);
  }

  /** A run that the caller may not change only ever leaves the batch. */
  private void take(MemberRow member, RunRow run) {
    boolean isOwn = run != null && order.call().mayChange(run.name());
    if (order.removes()) {
      remove(member, run, isOwn && run.batches().size() == 1);
    } else if (isOwn && order.kind() == OrderRow.Kind.CHECK) {
      check(member, run);
    } else if (isOwn) {
      cancel(member, run);
    } else if (run != null && order.kind() == OrderRow.Kind.CHECK) {
      BatchTable.leaveUnanswered(tx, order.batch(), order.suite());
    }
  }

  /** A few scans cost less than a dozen lookups for each member. */
  private void readAhead(long id, List<MemberRow> members) {
    var byName =
        new ArrayList<>(
            List.of(
                Rejections.REJECTIONS.key(id),
                KeptRuns.KEPT.key(order.batch()),
                RejectedRuns.REJECTED.key(),
                Tombstones.keyOf(RunTable.RUNS.key())));
    ResultTable.versions(tx, id).forEach(it -> byName.add(ResultTable.RESULTS.key(id, it)));
    byName.forEach(rows -> readAhead(rows, members.getFirst().run(), members.getLast().run()));
    LongSummaryStatistics ids = members.stream().mapToLong(MemberRow::runId).summaryStatistics();
    readAhead(CheckTable.CHECKS.key(), ids.getMin(), ids.getMax());
    readAhead(Checkpoints.CHECKPOINTS.key(), ids.getMin(), ids.getMax());
  }

  private void readAhead(Key rows, Object first, Object last) {
    tx.readAhead(rows.with(first), rows.with(last).end(), 2 * Orders.STEP);
  }

  private void check(MemberRow member, RunRow run) {
    Call call = order.call();
    CheckRow check =
        CheckTable.getOrUnasked(tx, run, SuiteTable.resolve(tx, order.suite()).orElseThrow());
    if (call.isBefore(Tombstones.at(tx, RunTable.RUNS.key(run.name())))) {
      passOver(member);
    } else if (!check.isFinal() && call.isBefore(check.wishes().cancelledAt(order.batch()))) {
      tally = tally.plus(0, 0, 1);
    } else {
      Supplier<JobClaim> claim = () -> JobClaim.of(JobOrigin.BACKGROUND);
      RunTable.touch(tx, call, run);
      ResultTable.ask(
          tx, order.batch(), CheckTable.ask(tx, call, order.batch(), run, check, claim));
      tally = tally.plus(1, 0, 0);
    }
  }

  /** Takes back what this batch has asked for, unless it has asked again since. */
  private void cancel(MemberRow member, RunRow run) {
    List<CheckRow> checks =
        CheckTable.ofSuite(tx, run.id(), SuiteVersion.bareName(order.suite()))
            .filter(check -> isNamed(check.id().name()))
            .filter(check -> ResultTable.follows(tx, order.batch(), check.id()))
            .toList();
    for (CheckRow check : checks) {
      if (!check.isFinal() && order.call().isBefore(check.wishes().askedAt(order.batch()))) {
        passOver(member);
      } else {
        CheckTable.cancel(tx, order.call(), order.batch(), run, check);
      }
    }
    tally = tally.plus(checks.isEmpty() ? 0 : 1, 0, 0);
  }

  /** The order is overtaken, unless the member has joined since and so was never meant. */
  private void passOver(MemberRow member) {
    tally = tally.plus(0, 0, order.call().isBefore(member.setAt()) ? 0 : 1);
  }

  private boolean isNamed(String version) {
    return version.equals(order.suite()) || SuiteVersion.bareName(version).equals(order.suite());
  }

  private void remove(MemberRow member, RunRow run, boolean goesWithBatch) {
    if (run == null) {
      MemberTable.remove(tx, order.batch(), member.run());
    } else if (goesWithBatch && run.isPinned()) {
      CheckTable.forget(tx, run, order.batch());
      MemberTable.remove(tx, order.batch(), run.name());
      KeptRuns.put(tx, order.batch(), member);
      tally = tally.plusPinned(run.name());
    } else if (goesWithBatch) {
      RunRemoval.delete(tx, run);
      tally = tally.plus(1, 0, 0);
    } else {
      MemberTable.remove(tx, order.batch(), run.name());
      RunRemoval.leave(tx, run, order.batch());
      tally = tally.plus(0, 1, 0);
    }
  }

  /** True once none is left. */
  private boolean clearRejections(long id) {
    List<Rejection> some = Rejections.REJECTIONS.values(tx, id).limit(Orders.STEP).toList();

    some.forEach(rejection -> Rejections.remove(tx, order.batch(), rejection.name()));
    return some.size() < Orders.STEP;
  }

  private void finish() {
    BatchRow batch = batch();
    if (order.removes()) {
      if (order.kind() == OrderRow.Kind.EXPIRE && batch.declared().line() != null) {
        NightTable.expire(tx, batch.id(), batch.declared().line());
      }
      BatchLifecycle.remove(tx, batch);
    } else {
      BatchTable.put(tx, batch.withOrder(0, false));
    }
  }

  private BatchRow batch() {
    return BatchTable.BATCHES.get(tx, order.batch()).orElseThrow();
  }
}
