package io.cutcheck.cluster.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.Optional;

/**
 * Tells a batch of an upload that was refused, and makes the batch if need be.
 *
 * @param run the name whose logs were at fault. Null if the name itself was: taken, or illegal
 * @param receivedHash that of the tar, if the name was at fault and the tar could be read
 * @param problem small, with {@code code} and {@code message}
 */
public record Reject(
    Call call, String batch, String run, String receivedHash, JsonNode problem, String time)
    implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    BatchRow row = BatchLifecycle.open(tx, call, batch, time);
    if (run != null && Rejections.isOfPattern(run) && row.declared().runs().value() != null) {
      return null; // The batch is short without those runs, and a retry may send them from
      // anywhere.
    }
    long id = row.id();
    Optional<MemberRow> member =
        Optional.ofNullable(run).flatMap(name -> MemberTable.MEMBERS.get(tx, id, name));
    String label = run == null ? Rejections.ofLogs(receivedHash) : run;
    long mended =
        Math.max(
            member.map(MemberRow::setAt).orElse(0L),
            Tombstones.at(tx, Rejections.REJECTIONS.key(id, label)));
    if (member.isPresent() || Rejections.REJECTIONS.has(tx, id, Rejections.again(label))) {
      label = Rejections.again(label);
    }
    call.set(
        tx,
        Math.max(mended, nameLastSet(tx, id)),
        !Rejections.REJECTIONS.has(tx, id, label),
        "the upload " + label);
    Rejections.add(tx, batch, label, problem, time, run == null ? null : call.origin());
    return null;
  }

  /**
   * When any name of the upload was last deleted, mended or taken. A call without a position is not
   * held against the taking, so the loser of a race for a name hears of its conflict at once.
   */
  private long nameLastSet(Transaction tx, long batchId) {
    if (call.name() == null) {
      return 0;
    }
    String own = run == null ? call.name() : run;
    long last = UploadNames.deletedAt(tx, call, batch, own);
    for (String name : UploadNames.of(tx, call, batch, own)) {
      last = Math.max(last, Tombstones.at(tx, Rejections.REJECTIONS.key(batchId, name)));
      if (run == null
          && !call.undated()
          && RunTable.RUNS.get(tx, name).orElse(null) instanceof RunRow other) {
        last = Math.max(last, ClusterState.positionOf(other.id()));
      }
    }
    return last;
  }
}
