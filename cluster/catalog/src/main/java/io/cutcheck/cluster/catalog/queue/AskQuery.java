package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.Optional;

/**
 * Asks one question of a run, ahead of batch work. The answer is empty if there is no such run.
 *
 * @param question a valid suite of one query
 * @param spaceBytes what all stored questions together may take
 * @param readOnly whether its token may only read, and so must hold up nobody's deletion
 */
public record AskQuery(Call call, String run, String question, long spaceBytes, boolean readOnly)
    implements Command<Optional<CheckRow>> {
  public static final int MAX_QUESTION_BYTES = 64 << 10;

  private static final int MOST_WAITING_A_NODE = 256;

  public AskQuery(Call call, String run, String question, long spaceBytes) {
    this(call, run, question, spaceBytes, false);
  }

  @Override
  public Optional<CheckRow> apply(Transaction tx) {
    return RunTable.shown(tx, run).map(stored -> ask(tx, stored));
  }

  private CheckRow ask(Transaction tx, RunRow stored) {
    CheckRow check = check(tx, stored);
    if (readOnly || check.isFinal()) {
      RunTable.requireMeant(tx, call, stored);
    } else {
      RunTable.touch(tx, call, stored);
      BatchTable.keepRun(tx, stored.batches());
    }
    return CheckTable.ask(tx, call, CheckRequesters.THE_RUN, stored, check, () -> claim(tx));
  }

  private CheckRow check(Rows rows, RunRow stored) {
    var id = new CheckId(stored.id(), run, CheckId.adHocName(CheckId.keyOf(question)));
    return CheckTable.get(rows, id)
        .orElseGet(
            () -> {
              QuerySpace.requireRoom(rows, stored, question, spaceBytes);
              return new CheckRow(
                  id,
                  question,
                  null,
                  null,
                  Findings.none(1),
                  Setting.initially(false),
                  CheckRequesters.NONE);
            });
  }

  private static JobClaim claim(Rows rows) {
    long open =
        CheckTable.JOB_COUNTS.get(rows, JobOrigin.AD_HOC.ordinal(), CheckRequesters.THE_RUN);
    if (open >= MOST_WAITING_A_NODE
        && open >= MOST_WAITING_A_NODE * NodeRow.TABLE.values(rows).filter(NodeRow::up).count()) {
      throw Refusal.busy("too many ad-hoc queries are waiting already");
    }
    return JobClaim.of(JobOrigin.AD_HOC);
  }
}
