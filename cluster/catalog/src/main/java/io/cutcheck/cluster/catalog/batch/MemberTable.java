package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.TagIndex;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The runs of each batch. A run lists the batches in which its member has not expired. */
public final class MemberTable {
  /** By the batch's id and the run's name. */
  public static final Table<MemberRow> MEMBERS = new Table<>("member", MemberRow.class);

  /**
   * Members' names, by the batch's id, the place that they came from, their digest, the path that
   * led there, and themselves. Neither place nor digest makes two uploads one run: a harness may
   * reuse a folder, and two seeds may give the same logs.
   */
  private static final Table<String> BY_PLACE = new Table<>("member-place", String.class);

  /** A harness that reuses its folder sends a whole batch from one place. */
  private static final int MOST_FROM_A_PLACE = 256;

  private static final int MOST_WARNINGS = 3;
  private static final int MOST_ORIGINS = 100;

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
    MemberRow before = old;
    if (old != null && old.expired()) {
      old = takePlace(tx, upload, old, hash) ? old : null;
    }
    List<String> warnings =
        upload.warnings().isEmpty() && old != null
            ? old.warnings()
            : upload.warnings().stream().limit(MOST_WARNINGS).map("%.300s"::formatted).toList();
    Tags tags = (old == null ? Tags.NONE : old.tags()).with(tx, upload.call(), upload);
    int events = run.isValidated() ? run.facts().events() : 0;
    String digest = upload.digest() == null && old != null ? old.sent().digest() : upload.digest();
    if (digest == null && !run.isValidated()) {
      digest = MemberRow.Sent.UNREAD;
    }
    boolean hasSameLogs =
        before != null
            && (before.runId() == run.id() && !run.isValidated()
                || Objects.equals(digest, before.sent().digest()));
    List<UploadOrigin> known = hasSameLogs ? before.sent().origins() : List.of();
    var sent =
        new MemberRow.Sent(
            hash.equals(upload.receivedHash()) ? null : upload.receivedHash(),
            origins(known, upload.call().origin()),
            digest);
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
   * A link may lead to any place that the run has come from. The link's own path is not kept, so
   * that it is known each time. What is told may be null.
   */
  private static List<UploadOrigin> origins(List<UploadOrigin> known, UploadOrigin told) {
    return told == null || known.contains(told) || told.name() != null && !known.isEmpty()
        ? known
        : Stream.concat(known.stream().limit(MOST_ORIGINS - 1), Stream.of(told)).toList();
  }

  /**
   * Gives the upload an expired member's results, so that it is asked all that that was. Returns
   * whether it is known to have the same logs.
   */
  private static boolean takePlace(
      Transaction tx, RunUpload upload, MemberRow old, String storedHash) {
    boolean isSame =
        old.tars().anyMatch(tar -> tar.equals(storedHash) || tar.equals(upload.receivedHash()));
    boolean hasItsLogs =
        isSame || upload.digest() != null && upload.digest().equals(old.sent().digest());
    if (!hasItsLogs && !wasAskedAll(tx, upload.batch(), old.run())) {
      Rejections.replaced(tx, upload, null);
    } else if (!isSame
        && (!old.warnings().isEmpty()
            || ResultTable.mayHaveFailed(tx, upload.batch(), old.run()))) {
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
    sameRun(tx, batch.id(), upload.call().origin(), upload.digest()).ifPresent(twins::add);
    twins.forEach(
        it -> upload.call().set(tx, it.setAt(), true, "the run " + upload.call().shown(it.run())));
    return twins;
  }

  /**
   * Whether an upload would do more than add a member, or renew its own. That can't be undone, so
   * its run must be validated first.
   */
  public static boolean meetsOthers(Transaction tx, BatchRow batch, RunUpload upload) {
    return MEMBERS
        .get(tx, batch.id(), upload.run())
        .map(MemberRow::expired)
        .orElseGet(() -> !twins(tx, batch, upload).isEmpty());
  }

  /**
   * Refuses an upload for now if it may be a member that is not validated, by another path. Only
   * the digests will tell. The origin may be null.
   */
  public static void requireNoneUnreadFrom(Rows rows, long batchId, UploadOrigin origin) {
    if (sameRun(rows, batchId, origin, MemberRow.Sent.UNREAD).isPresent()) {
      throw Refusal.busy(
          "this may be a run of the batch which is not validated yet; send it again");
    }
  }

  /**
   * Whether a client may be shown it. Not so while its run is {@linkplain RunRow#isPending
   * pending}.
   */
  public static boolean isShown(Rows rows, MemberRow member) {
    return member.expired() || !RunTable.PENDING.has(rows, member.run());
  }

  /** How many of the batch's members are not {@linkplain #isShown shown}. */
  public static int hidden(Rows rows, long batchId) {
    return UnvalidatedMembers.hasAny(rows, batchId)
        ? (int)
            RunTable.PENDING
                .scan(rows)
                .filter(run -> UnvalidatedMembers.has(rows, batchId, run.text(0)))
                .count()
        : 0;
  }

  /** Whether any member has come from that place. The origin may be null. */
  public static boolean hasAnyFrom(Rows rows, long batchId, UploadOrigin origin) {
    return origin != null && BY_PLACE.hasAny(rows, batchId, origin.place());
  }

  /**
   * The member that has come from that place with those logs, by another path. Either may be null.
   */
  public static Optional<MemberRow> sameRun(
      Rows rows, long batchId, UploadOrigin origin, String digest) {
    if (origin == null || digest == null) {
      return Optional.empty();
    }
    Key alike = BY_PLACE.key(batchId, origin.place(), digest);
    Key own = alike.with(origin.path());
    return Stream.concat(
            BY_PLACE.between(rows, alike, own),
            BY_PLACE.between(rows, origin.path().isEmpty() ? own : own.end(), alike.end()))
        .flatMap(entry -> MEMBERS.get(rows, batchId, entry.value()).stream())
        // A leader of 3.0 may have given the name to other logs.
        .filter(member -> digest.equals(member.sent().digest()))
        .findFirst();
  }

  /** Some of the members that have come from that place by another path, whatever their logs. */
  public static Stream<MemberRow> neighbours(Rows rows, long batchId, UploadOrigin origin) {
    return BY_PLACE
        .scan(rows, batchId, origin.place())
        .limit(MOST_FROM_A_PLACE)
        .filter(it -> origin.path().isEmpty() || !origin.path().equals(it.text(3)))
        .flatMap(it -> MEMBERS.get(rows, batchId, it.value()).stream());
  }

  private static Stream<Key> placeKeys(long batchId, MemberRow member) {
    String digest = member.sent().digest();
    return digest == null
        ? Stream.empty()
        : member.sent().origins().stream()
            .map(it -> BY_PLACE.key(batchId, it.place(), digest, it.path(), member.run()));
  }

  public static void put(Transaction tx, String name, MemberRow member) {
    BatchRow batch = BatchTable.require(tx, name);
    MemberRow old = MEMBERS.get(tx, batch.id(), member.run()).orElse(null);
    Optional.ofNullable(old).ifPresent(it -> unindex(tx, batch.id(), it));
    MEMBERS.put(tx, member, batch.id(), member.run());
    placeKeys(batch.id(), member).forEach(key -> tx.write(key, CatalogCodec.write(member.run())));
    TagIndex.update(tx, member.run(), indexed(old), indexed(member));
    BatchTable.put(tx, counting(counting(batch, old, -1), member, 1));
  }

  /** Whether the member has no warning, and was asked every version that its batch was. */
  public static boolean isSettled(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    return KeptRuns.KEPT.has(rows, batch, run)
        || MEMBERS.get(rows, id, run).orElseThrow().warnings().isEmpty()
            && !UnvalidatedMembers.has(rows, id, run)
            && wasAskedAll(rows, batch, run);
  }

  private static boolean wasAskedAll(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    return BatchTable.versions(rows, id)
        .allMatch(version -> ResultTable.RESULTS.has(rows, id, version, run));
  }

  /**
   * Whether the member keeps the batch from passing, and nothing would without it. A twin does not
   * if the run has the same findings under its other name, where it leaves its warnings.
   */
  public static boolean wouldGoUnnoticed(Rows rows, String name, String run) {
    BatchRow batch = BatchTable.require(rows, name);
    return !batch.deleting()
        && MEMBERS.has(rows, batch.id(), run)
        && (ResultTable.needsAttention(rows, name, run) || !isSettled(rows, name, run))
        && doubleOf(rows, batch, run)
            .filter(other -> ResultTable.hasFindingsOf(rows, batch.id(), other.run(), run))
            .isEmpty();
  }

  /** If the member is a twin, the one that is the same run under its other name. */
  private static Optional<MemberRow> doubleOf(Rows rows, BatchRow batch, String run) {
    if (!Rejections.isTwin(rows, batch, run)) {
      return Optional.empty();
    }
    MemberRow.Sent sent = MEMBERS.get(rows, batch.id(), run).orElseThrow().sent();
    return Stream.concat(
            OtherNames.in(rows, MEMBERS, batch, run)
                .flatMap(name -> MEMBERS.get(rows, batch.id(), name).stream()),
            sent.origins().stream()
                .flatMap(it -> sameRun(rows, batch.id(), it, sent.digest()).stream()))
        .filter(other -> !other.run().equals(run))
        .findFirst();
  }

  /** The twin's upload may have told of a doubt that the other's did not. */
  private static void leaveWarnings(Transaction tx, BatchRow batch, MemberRow twin) {
    if (doubleOf(tx, batch, twin.run()).orElse(null) instanceof MemberRow other) {
      List<String> all =
          Stream.of(
                  other.warnings(),
                  twin.warnings(),
                  ResultTable.warnings(tx, batch.id(), twin.run()))
              .flatMap(List::stream)
              .distinct()
              .limit(MOST_WARNINGS)
              .toList();
      MEMBERS.put(tx, other.withWarnings(all), batch.id(), other.run());
    }
  }

  public static void expire(Transaction tx, String batch, String run) {
    if (KeptRuns.remove(tx, batch, run)) {
      return;
    }
    long id = BatchTable.require(tx, batch).id();
    MemberRow member = MEMBERS.get(tx, id, run).orElseThrow();
    UnvalidatedMembers.forget(tx, id, run);
    // If it was never validated, nothing will tell its digest.
    put(tx, batch, member.validated(member.events(), null).afterExpiry());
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
    leaveWarnings(tx, batch, old);
    erase(tx, batch.id(), old);
    BatchTable.put(tx, counting(batch, old, -1));
    Rejections.forgetTwin(tx, batch, run);
  }

  public static void erase(Transaction tx, long batchId, MemberRow member) {
    ResultTable.removeAll(tx, batchId, member.run());
    MEMBERS.delete(tx, batchId, member.run());
    UnvalidatedMembers.forget(tx, batchId, member.run());
    TagIndex.update(tx, member.run(), indexed(member), Tags.NONE);
    unindex(tx, batchId, member);
  }

  private static void unindex(Transaction tx, long batchId, MemberRow member) {
    if (member.expired()) {
      ExpiredMembers.remove(tx, batchId, member.run());
    }
    placeKeys(batchId, member).forEach(key -> tx.write(key, null));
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
