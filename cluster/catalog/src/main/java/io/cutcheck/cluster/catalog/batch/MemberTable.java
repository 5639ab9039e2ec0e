package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.TagIndex;
import io.cutcheck.cluster.catalog.run.Tags;
import java.util.List;
import java.util.Optional;

/** The runs of each batch. A run lists the batches in which its member has not expired. */
public final class MemberTable {
  /** By the batch's id and the run's name. */
  public static final Table<MemberRow> MEMBERS = new Table<>("member", MemberRow.class);

  private static final int MOST_WARNINGS = 3;

  private MemberTable() {}

  /**
   * For an upload to a batch that is open. Warnings stay, though the logs come without them. An
   * expired member comes back under either of its names, so that no run counts twice.
   */
  public static void join(Transaction tx, RunRow run, RunUpload upload) {
    String batch = upload.batch();
    BatchRow row = BatchTable.require(tx, batch);
    KeptRuns.remove(tx, batch, run.name());
    MemberRow old =
        MEMBERS.get(tx, row.id(), run.name()).or(() -> expiredTwin(tx, row, upload)).orElse(null);
    String hash = run.facts().tar().hash();
    if (old != null && old.expired() && !old.tarHash().equals(hash)) {
      if (ResultTable.needsAttention(tx, batch, old.run())) {
        Rejections.replaced(tx, upload);
      }
      remove(tx, batch, old.run());
      old = null;
    } else if (old != null && !old.run().equals(run.name())) {
      ResultTable.copy(tx, batch, old.run(), run.name());
      remove(tx, batch, old.run());
    }
    List<String> warnings =
        upload.warnings().isEmpty() && old != null
            ? old.warnings()
            : upload.warnings().stream().limit(MOST_WARNINGS).map("%.300s"::formatted).toList();
    Tags tags = (old == null ? Tags.NONE : old.tags()).with(tx, upload.call(), upload);
    int events = run.facts().events();
    put(
        tx,
        batch,
        new MemberRow(run.name(), run.id(), hash, events, false, tx.position(), tags, warnings));
    if (old == null) {
      OtherNames.in(tx, MEMBERS, row, run.name())
          .filter(other -> !other.equals(run.name()) && MEMBERS.has(tx, row.id(), other))
          .findFirst()
          .ifPresent(other -> Rejections.countedTwice(tx, upload, other));
    }
  }

  /**
   * An upload is late if its other name has joined meanwhile, since that would have been chosen.
   */
  private static Optional<MemberRow> expiredTwin(Transaction tx, BatchRow batch, RunUpload upload) {
    List<MemberRow> twins =
        OtherNames.in(tx, MEMBERS, batch, upload.run())
            .flatMap(name -> MEMBERS.get(tx, batch.id(), name).stream())
            .toList();
    twins.forEach(twin -> upload.call().set(tx, twin.setAt(), true, "the run " + twin.run()));
    return twins.stream().filter(MemberRow::expired).findFirst();
  }

  public static void put(Transaction tx, String name, MemberRow member) {
    BatchRow batch = BatchTable.require(tx, name);
    MemberRow old = MEMBERS.get(tx, batch.id(), member.run()).orElse(null);
    MEMBERS.put(tx, member, batch.id(), member.run());
    TagIndex.update(tx, member.run(), indexed(old), indexed(member));
    BatchTable.put(tx, counting(counting(batch, old, -1), member, 1));
  }

  /** Whether the member has no warning, and was asked every version that its batch was. */
  public static boolean isSettled(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    return KeptRuns.KEPT.has(rows, batch, run)
        || MEMBERS.get(rows, id, run).orElseThrow().warnings().isEmpty()
            && ResultTable.versions(rows, id).stream()
                .allMatch(version -> ResultTable.RESULTS.has(rows, id, version, run));
  }

  public static void expire(Transaction tx, String batch, String run) {
    if (KeptRuns.remove(tx, batch, run)) {
      return;
    }
    long id = BatchTable.require(tx, batch).id();
    put(tx, batch, MEMBERS.get(tx, id, run).orElseThrow().afterExpiry());
  }

  /**
   * Takes the member out, with its results, or the kept run. The run's row is the caller's concern.
   */
  public static void remove(Transaction tx, String name, String run) {
    if (KeptRuns.remove(tx, name, run)) {
      return;
    }
    BatchRow batch = BatchTable.require(tx, name);
    MemberRow old = MEMBERS.get(tx, batch.id(), run).orElseThrow();
    erase(tx, batch.id(), old);
    BatchTable.put(tx, counting(batch, old, -1));
    Rejections.forgetTwin(tx, batch, run);
  }

  static void erase(Transaction tx, long batchId, MemberRow member) {
    ResultTable.removeAll(tx, batchId, member.run());
    MEMBERS.delete(tx, batchId, member.run());
    TagIndex.update(tx, member.run(), indexed(member), Tags.NONE);
  }

  private static Tags indexed(MemberRow member) {
    return member == null || member.expired() ? Tags.NONE : member.tags();
  }

  private static BatchRow counting(BatchRow batch, MemberRow member, int sign) {
    if (member == null) {
      return batch;
    }

    return member.expired() ? batch.plus(0, sign, 0, 0) : batch.plus(sign, 0, 0, 0);
  }
}
