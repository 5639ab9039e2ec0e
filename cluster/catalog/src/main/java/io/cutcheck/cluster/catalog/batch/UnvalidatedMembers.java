package io.cutcheck.cluster.catalog.batch;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The members whose runs nobody has read yet. Such an upload has only added a member, which has no
 * verdicts and so keeps its batch from passing. Whatever else it does to the batch waits here: a
 * valid one mends rejections, and any other becomes one, as if that had been known at once.
 */
public final class UnvalidatedMembers {
  /** A rejection keeps as many origins, and stands for any further ones. */
  private static final int MOST_ARRIVALS = 101;

  /** The uploads of one member, the latest from each origin. */
  private record Arrivals(List<UploadArrival> all) {}

  /** By the batch's id and the run's name. */
  private static final Table<Arrivals> ARRIVALS = new Table<>("member-unvalidated", Arrivals.class);

  private UnvalidatedMembers() {}

  public static boolean hasAny(Rows rows, long batchId) {
    return ARRIVALS.hasAny(rows, batchId);
  }

  public static boolean has(Rows rows, long batchId, String run) {
    return ARRIVALS.has(rows, batchId, run);
  }

  /** For an upload that has just joined. It is late if it would be so either as valid or as not. */
  public static void add(Transaction tx, RunUpload upload) {
    BatchRow batch = BatchTable.require(tx, upload.batch());
    List<UploadArrival> earlier = of(tx, batch, upload.run());
    if (earlier.isEmpty()) {
      Stream.concat(Stream.of(upload.run()), Stream.ofNullable(upload.call().name()))
          .distinct()
          .map(name -> Tombstones.at(tx, Rejections.REJECTIONS.key(batch.id(), name)))
          .forEach(mended -> upload.call().set(tx, mended, true, "the upload " + upload.run()));
    }
    Rejections.requireNoneLater(tx, batch, upload);
    UploadOrigin origin = upload.call().origin();
    Stream<UploadArrival> others =
        earlier.stream().filter(it -> !Objects.equals(it.origin(), origin)).limit(MOST_ARRIVALS);
    var all = Stream.concat(others, Stream.of(UploadArrival.of(tx, upload))).toList();
    ARRIVALS.put(tx, new Arrivals(all), batch.id(), upload.run());
  }

  /** The digest is null if no batch had wanted it. */
  public static void accept(Transaction tx, String name, RunRow run, String digest) {
    BatchRow batch = BatchTable.require(tx, name);
    int events = run.facts().events();
    List<UploadArrival> arrivals = of(tx, batch, run.name());
    if (arrivals.isEmpty()) {
      KeptRuns.KEPT
          .get(tx, name, run.name())
          .ifPresent(kept -> KeptRuns.put(tx, name, kept.validated(events, digest)));
      return;
    }
    ARRIVALS.delete(tx, batch.id(), run.name());
    MemberRow member = MemberTable.MEMBERS.get(tx, batch.id(), run.name()).orElseThrow();
    MemberTable.put(tx, name, member.validated(events, digest));
    if (!batch.deleting()) {
      arrivals.forEach(arrival -> Rejections.mend(tx, name, run.name(), arrival));
    }
  }

  /** Takes the member out. A batch that is going, or has only kept the run, hears of nothing. */
  public static void reject(Transaction tx, String name, String run, JsonNode problems) {
    BatchRow batch = BatchTable.require(tx, name);
    List<UploadArrival> arrivals = of(tx, batch, run);
    MemberTable.remove(tx, name, run);
    if (!batch.deleting()) {
      arrivals.forEach(arrival -> Rejections.late(tx, name, run, problems, arrival));
    }
  }

  /** The member goes or expires. */
  static void forget(Transaction tx, long batchId, String run) {
    if (has(tx, batchId, run)) {
      ARRIVALS.delete(tx, batchId, run);
    }
  }

  private static List<UploadArrival> of(Rows rows, BatchRow batch, String run) {
    return ARRIVALS.get(rows, batch.id(), run).map(Arrivals::all).orElse(List.of());
  }
}
