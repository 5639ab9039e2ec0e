package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.TagIndex;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The runs of each batch. A run lists the batches in which its member has not expired. */
public final class MemberTable {
  /** By the batch's id and the run's name. */
  public static final Table<MemberRow> MEMBERS = new Table<>("member", MemberRow.class);

  /** Members' names, by the batch's id and the place that they came from, the latest first. */
  private static final Table<String> BY_PLACE = new Table<>("member-place", String.class);

  private static final int MOST_WARNINGS = 3;

  /** A harness may write all its seeds to one folder, and each comparison reads two runs. */
  private static final int MOST_NEIGHBOURS = 4;

  private MemberTable() {}

  /**
   * For an upload to a batch that is open. Warnings stay, though the logs come without them. An
   * expired member comes back under either of its names, so that no run counts twice.
   */
  public static void join(Transaction tx, RunRow run, RunUpload upload) {
    String batch = upload.batch();
    BatchRow row = BatchTable.require(tx, batch);
    KeptRuns.remove(tx, batch, run.name());
    Optional<MemberRow> own = MEMBERS.get(tx, row.id(), run.name());
    List<MemberRow> twins = own.isPresent() ? List.of() : twins(tx, row, upload);
    MemberRow old =
        own.or(() -> twins.stream().filter(MemberRow::expired).findFirst()).orElse(null);
    String hash = run.facts().tar().hash();
    if (old != null && old.expired()) {
      old = takePlace(tx, upload, old, hash) ? old : null;
    }
    List<String> warnings =
        upload.warnings().isEmpty() && old != null
            ? old.warnings()
            : upload.warnings().stream().limit(MOST_WARNINGS).map("%.300s"::formatted).toList();
    Tags tags = (old == null ? Tags.NONE : old.tags()).with(tx, upload.call(), upload);
    int events = run.facts().events();
    UploadOrigin origin =
        upload.call().origin() == null && old != null
            ? old.sent().origin()
            : upload.call().origin();
    var sent =
        new MemberRow.Sent(
            hash.equals(upload.receivedHash()) ? null : upload.receivedHash(), origin);
    put(
        tx,
        batch,
        new MemberRow(
            run.name(), run.id(), hash, events, false, tx.position(), tags, warnings, sent));
    twins.stream()
        .filter(twin -> MEMBERS.has(tx, row.id(), twin.run()))
        .findFirst()
        .ifPresent(twin -> Rejections.countedTwice(tx, upload, twin.run()));
  }

  /**
   * Gives the upload an expired member's results, so that it is asked all that that was. Returns
   * whether it is known to have the same logs.
   */
  private static boolean takePlace(
      Transaction tx, RunUpload upload, MemberRow old, String storedHash) {
    boolean isSame =
        old.tars().anyMatch(tar -> tar.equals(storedHash) || tar.equals(upload.receivedHash()));
    if (!isSame
        && (!old.warnings().isEmpty()
            || ResultTable.needsAttention(tx, upload.batch(), old.run()))) {
      Rejections.replaced(
          tx,
          upload,
          old.warnings().isEmpty() ? ResultTable.outcome(tx, upload.batch(), old.run()) : null);
    }
    if (!old.run().equals(upload.run())) {
      ResultTable.copy(tx, upload.batch(), old.run(), upload.run());
      remove(tx, upload.batch(), old.run());
    }
    return isSame;
  }

  /**
   * The members that are this run under another name. The upload is late if one has joined
   * meanwhile, since that name would have been chosen.
   */
  private static List<MemberRow> twins(Transaction tx, BatchRow batch, RunUpload upload) {
    var twins = new ArrayList<MemberRow>();
    OtherNames.in(tx, MEMBERS, batch, upload.run())
        .forEach(name -> MEMBERS.get(tx, batch.id(), name).ifPresent(twins::add));
    UploadOrigin origin = upload.call().origin();
    List<MemberRow> neighbours = from(tx, batch.id(), origin);
    Stream.concat(twins.stream(), neighbours.stream())
        .forEach(it -> upload.call().set(tx, it.setAt(), true, "the run " + it.run()));
    // The node names a stored one that has the same logs. Of another only its tars are known.
    neighbours.stream()
        .filter(
            it ->
                it.run().equals(origin.name()) || it.tars().anyMatch(upload.receivedHash()::equals))
        .forEach(twins::add);
    return twins;
  }

  /** The last members that came from the same place, the latest first. The origin may be null. */
  public static List<MemberRow> from(Rows rows, long batchId, UploadOrigin origin) {
    return origin == null
        ? List.of()
        : BY_PLACE
            .values(rows, batchId, origin.place())
            .limit(MOST_NEIGHBOURS)
            .flatMap(name -> MEMBERS.get(rows, batchId, name).stream())
            .toList();
  }

  private static Object[] placeKey(long batchId, UploadOrigin origin, MemberRow member) {
    return new Object[] {batchId, origin.place(), Long.MAX_VALUE - member.setAt(), member.run()};
  }

  public static void put(Transaction tx, String name, MemberRow member) {
    BatchRow batch = BatchTable.require(tx, name);
    MemberRow old = MEMBERS.get(tx, batch.id(), member.run()).orElse(null);
    Optional.ofNullable(old).ifPresent(it -> unindex(tx, batch.id(), it));
    MEMBERS.put(tx, member, batch.id(), member.run());
    if (member.sent().origin() instanceof UploadOrigin origin) {
      BY_PLACE.put(tx, member.run(), placeKey(batch.id(), origin, member));
    }
    TagIndex.update(tx, member.run(), indexed(old), indexed(member));
    BatchTable.put(tx, counting(counting(batch, old, -1), member, 1));
  }

  /** Whether the member has no warning, and was asked every version that its batch was. */
  public static boolean isSettled(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    return KeptRuns.KEPT.has(rows, batch, run)
        || MEMBERS.get(rows, id, run).orElseThrow().warnings().isEmpty()
            && BatchTable.versions(rows, id)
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
    unindex(tx, batchId, member);
  }

  private static void unindex(Transaction tx, long batchId, MemberRow member) {
    if (member.expired()) {
      ExpiredMembers.remove(tx, batchId, member.run());
    }
    if (member.sent().origin() instanceof UploadOrigin origin) {
      BY_PLACE.delete(tx, placeKey(batchId, origin, member));
    }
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
