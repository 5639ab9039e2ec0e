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
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.Checkpoints;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Owners;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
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
  private final Owners owners;
  private OrderRow.Tally tally;

  OrderStep(Transaction tx, OrderRow order) {
    this.tx = tx;
    this.order = order;
    this.owners = new Owners(tx);
    this.tally = order.tally();
  }

  OrderRow take() {
    long id = batch().id();
    List<MemberRow> members = KeptRuns.withMembers(tx, batch(), order.cursor(), Orders.STEP);
    if (order.removes() && !members.isEmpty()) {
      readAhead(id, members);
    }
    for (MemberRow member : members) {
      RunRow run = RunTable.find(tx, member.run(), member.runId()).orElse(null);
      if (order.removes()) {
        remove(member, run);
      } else if (run != null && order.kind() == OrderRow.Kind.CHECK) {
        check(run);
      } else if (run != null) {
        cancel(id, member, run);
      }
    }
    String cursor = members.isEmpty() ? order.cursor() : members.getLast().run();
    boolean finished = members.size() < Orders.STEP && (!order.removes() || clearRejections(id));
    if (finished) {
      finish();
    }
    return order.after(cursor, tally, finished ? ClusterState.clock(tx) : null);
  }

  /** A few scans cost less than a dozen lookups for each member. */
  private void readAhead(long id, List<MemberRow> members) {
    var byName =
        new ArrayList<>(
            List.of(
                Rejections.REJECTIONS.key(id),
                KeptRuns.KEPT.key(order.batch()),
                Absences.keyOf(RunTable.RUNS.key())));
    ResultTable.versions(tx, id).forEach(it -> byName.add(ResultTable.RESULTS.key(id, it)));
    byName.forEach(rows -> readAhead(rows, members.getFirst().run(), members.getLast().run()));
    LongSummaryStatistics ids = members.stream().mapToLong(MemberRow::runId).summaryStatistics();
    readAhead(CheckTable.CHECKS.key(), ids.getMin(), ids.getMax());
    readAhead(Checkpoints.CHECKPOINTS.key(), ids.getMin(), ids.getMax());
  }

  private void readAhead(Key rows, Object first, Object last) {
    tx.readAhead(rows.with(first), rows.with(last).end(), 2 * Orders.STEP);
  }

  private void check(RunRow run) {
    CheckRow check = CheckRow.of(tx, run, SuiteTable.resolve(tx, order.suite()).orElseThrow());
    if (check.isCancelledSince(order.call())) {
      tally = tally.plus(0, 0, 1);
      return;
    }
    Supplier<JobClaim> claim = () -> JobClaim.of(owners.leastBusy(run), JobOrigin.BACKGROUND);
    ResultTable.ask(tx, order.batch(), CheckTable.ask(tx, order.call(), run, check, claim));
    tally = tally.plus(1, 0, 0);
  }

  /** Only what this batch has asked for, and not what has joined it since. */
  private void cancel(long id, MemberRow member, RunRow run) {
    boolean isKept = KeptRuns.KEPT.has(tx, order.batch(), run.name());
    List<CheckRow> checks =
        CheckTable.ofSuite(tx, run.id(), SuiteVersion.bareName(order.suite()))
            .filter(check -> isNamed(check.id().name()))
            .filter(
                check -> isKept || ResultTable.RESULTS.has(tx, id, check.id().name(), run.name()))
            .toList();
    boolean isLater = order.call().isSurelyBefore(member.setAt());
    for (CheckRow check : isLater ? List.<CheckRow>of() : checks) {
      Setting<Boolean> last = check.cancellation();
      if (check.isFinal() || last.value() || !order.call().isBefore(last.at())) {
        CheckTable.cancel(tx, order.call(), run, check);
      } else {
        tally = tally.plus(0, 0, 1);
      }
    }
    tally = tally.plus(checks.isEmpty() ? 0 : 1, 0, 0);
  }

  private boolean isNamed(String version) {
    return version.equals(order.suite()) || SuiteVersion.bareName(version).equals(order.suite());
  }

  private void remove(MemberRow member, RunRow run) {
    if (run == null) {
      MemberTable.remove(tx, order.batch(), member.run());
    } else if (run.batches().size() == 1 && run.isPinned()) {
      MemberTable.remove(tx, order.batch(), run.name());
      KeptRuns.put(tx, order.batch(), member);
      tally = tally.plusPinned(run.name());
    } else if (run.batches().size() == 1) {
      RunTable.delete(tx, run);
      tally = tally.plus(1, 0, 0);
    } else {
      MemberTable.remove(tx, order.batch(), run.name());
      List<String> others = run.batches().stream().filter(it -> !it.equals(order.batch())).toList();
      RunTable.put(tx, run, run.withBatches(others));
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
      BatchTable.remove(tx, batch);
    } else {
      BatchTable.put(tx, batch.withOrder(0, false));
    }
  }

  private BatchRow batch() {
    return BatchTable.BATCHES.get(tx, order.batch()).orElseThrow();
  }
}
