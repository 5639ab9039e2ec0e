package io.cutcheck.cluster.catalog.batch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Each batch's rejections. One goes by its run's name, and an upload of that name from the same
 * origin mends it. Where a member has that name it is {@code RUN+again}. Where the name was at
 * fault it goes by the tar, as {@code logs+HASH}, and that tar mends it under any name.
 */
public final class Rejections {
  /** By the batch's id and the rejection's name. */
  public static final Table<Rejection> REJECTIONS = new Table<>("rejection", Rejection.class);

  private static final int HASH_DIGITS = 16;
  private static final String FOLDER = "folder+";
  private static final String LOST = "lost";
  private static final String TWICE = "+twice";
  private static final String EXPIRED = "+expired";
  private static final String NAMESAKE =
      "; a run of this name from elsewhere mends that only if the batch declares its size";
  private static final int MOST_ORIGINS = 100;

  /** Stands for the origins beyond those. */
  private static final UploadOrigin FURTHER = new UploadOrigin("", "", "", "");

  private Rejections() {}

  /** The name of a rejection that goes by its tar. Nothing mends one whose tar was never read. */
  public static String ofLogs(String receivedHash) {
    return "logs+" + (receivedHash == null ? "unread" : receivedHash.substring(0, HASH_DIGITS));
  }

  /** The name of that for a pattern which matched no run. Any run that it finds mends it. */
  public static String ofPattern(UploadOrigin origin) {
    return FOLDER + origin.pattern();
  }

  /** Those of a run that is called "folder" begin alike. */
  public static boolean isOfPattern(String label) {
    return label.startsWith(FOLDER) && label.substring(FOLDER.length()).matches("[0-9a-f]+");
  }

  /** For a batch that declares its size, and so is short while it lacks those runs. */
  public static void forgetPatterns(Transaction tx, BatchRow batch) {
    REJECTIONS
        .between(tx, REJECTIONS.key(batch.id(), FOLDER), REJECTIONS.key(batch.id(), FOLDER + "g"))
        .map(entry -> entry.value().name())
        .filter(Rejections::isOfPattern)
        .toList()
        .forEach(label -> remove(tx, batch.name(), label));
  }

  public static String again(String run) {
    return run + "+again";
  }

  public static ObjectNode problem(String code, String message) {
    return JsonNodeFactory.instance.objectNode().put("code", code).put("message", message);
  }

  public static void put(Transaction tx, String name, Rejection rejection) {
    BatchRow batch = BatchTable.require(tx, name);
    int added = REJECTIONS.has(tx, batch.id(), rejection.name()) ? 0 : 1;
    REJECTIONS.put(tx, rejection, batch.id(), rejection.name());
    BatchTable.put(tx, batch.plus(0, 0, added, 0));
  }

  public static void remove(Transaction tx, String name, String label) {
    BatchRow batch = BatchTable.require(tx, name);
    REJECTIONS.delete(tx, batch.id(), label);
    BatchTable.put(tx, batch.plus(0, 0, -1, 0));
  }

  /** Removes those that the upload mends. It is late if its own name was rejected after it. */
  public static void mend(Transaction tx, RunUpload upload) {
    requireNoneLater(tx, BatchTable.require(tx, upload.batch()), upload);
    mend(tx, upload.batch(), upload.run(), UploadArrival.of(tx, upload));
  }

  static void requireNoneLater(Transaction tx, BatchRow batch, RunUpload upload) {
    if (batch.counts().rejected() > 0) {
      for (String label : List.of(upload.run(), again(upload.run()))) {
        REJECTIONS
            .get(tx, batch.id(), label)
            .ifPresent(
                old -> upload.call().set(tx, old.setAt(), true, "the rejection of " + label));
      }
    }
  }

  /** It mends none that came after its call. */
  static void mend(Transaction tx, String name, String run, UploadArrival upload) {
    BatchRow batch = BatchTable.require(tx, name);
    if (batch.counts().rejected() == 0) {
      return;
    }
    var own = List.of(run, again(run));
    var labels = new ArrayList<>(own);
    labels.add(ofLogs(upload.receivedHash()));
    if (upload.origin() instanceof UploadOrigin origin) {
      labels.addAll(List.of(ofPattern(origin), FOLDER + origin.folder()));
    }
    Stream.concat(
            OtherNames.in(tx, REJECTIONS, batch, run),
            Optional.ofNullable(upload.origin()).map(UploadOrigin::name).stream())
        .filter(alias -> !MemberTable.MEMBERS.has(tx, batch.id(), alias))
        .forEach(labels::add);
    var unmended = new ArrayList<Rejection>();
    for (String label : labels) {
      if (REJECTIONS.get(tx, batch.id(), label).orElse(null) instanceof Rejection old
          && old.setAt() <= upload.sentAt()) {
        remove(tx, name, label);
        Tombstones.note(tx, REJECTIONS.key(batch.id(), own.contains(label) ? run : label));
        remainder(batch, old, run, upload.origin()).ifPresent(unmended::add);
      }
    }
    unmended.forEach(rest -> merge(tx, name, rest));
  }

  /**
   * For an upload whose member has just gone. It dates from that upload, so any later one mends it.
   */
  static void late(
      Transaction tx, String batch, String run, JsonNode problems, UploadArrival upload) {
    String label =
        REJECTIONS.has(tx, BatchTable.require(tx, batch).id(), again(run)) ? again(run) : run;
    List<UploadOrigin> origins = Stream.ofNullable(upload.origin()).toList();
    merge(
        tx,
        batch,
        new Rejection(label, firstOf(problems), upload.time(), upload.block(), origins, null));
  }

  /** What a batch keeps of the contract's list of problems. */
  public static JsonNode firstOf(JsonNode problems) {
    ObjectNode first = problems.get(0).deepCopy();
    first.remove("cycle");
    for (String key : List.of("message", "file")) {
      if (first.has(key)) {
        first.put(key, "%.300s".formatted(first.get(key).asText()));
      }
    }
    return first;
  }

  /**
   * What the upload leaves of a rejection, since it may be another shard's run of the same name. In
   * a batch that declares its size, the run that is then missing shows anyway.
   */
  private static Optional<Rejection> remainder(
      BatchRow batch, Rejection old, String run, UploadOrigin own) {
    List<UploadOrigin> others =
        old.origins().stream().filter(it -> own == null || !own.repeats(it)).toList();
    if (others.isEmpty() || batch.declared().runs().value() != null) {
      return Optional.empty();
    }
    ObjectNode problem = old.problem().deepCopy();
    problem.put("message", problem.path("message").asText().replace(NAMESAKE, "") + NAMESAKE);
    return Optional.of(new Rejection(again(run), problem, old.time(), old.setAt(), others, null));
  }

  /** It takes the place of one of its name, but keeps that one's origins, and is no older. */
  private static void merge(Transaction tx, String batch, Rejection added) {
    Optional<Rejection> old = REJECTIONS.get(tx, BatchTable.require(tx, batch).id(), added.name());
    var origins = new LinkedHashSet<>(old.map(Rejection::origins).orElse(List.of()));
    for (UploadOrigin origin : added.origins()) {
      origins.add(origins.size() < MOST_ORIGINS || origins.contains(origin) ? origin : FURTHER);
    }
    put(
        tx,
        batch,
        new Rejection(
            added.name(),
            added.problem(),
            added.time(),
            Math.max(added.setAt(), old.map(Rejection::setAt).orElse(0L)),
            List.copyOf(origins),
            null));
  }

  /** No repetition gets past a run's limits, and the batch must not pass without that run. */
  public static void overLimit(Transaction tx, BatchRow batch, RunUpload upload, String why) {
    if (!MemberTable.MEMBERS.has(tx, batch.id(), upload.run())) {
      add(
          tx,
          batch.name(),
          upload.run(),
          problem("too_large", why),
          upload.time(),
          upload.call().origin());
    }
  }

  /**
   * Another tar takes the place of an expired member that needed attention. It may have the same
   * logs, but nothing is left to compare them with.
   *
   * @param outcome that member's. If the new run comes to the same, nothing is hidden. May be null
   */
  static void replaced(Transaction tx, RunUpload upload, String outcome) {
    String label = upload.run() + EXPIRED;
    if (!REJECTIONS.has(tx, BatchTable.require(tx, upload.batch()).id(), label)) {
      String message =
          "another tar has replaced a run that did not pass; unless it gets the same verdicts,"
              + " delete the batch";
      put(
          tx,
          upload.batch(),
          new Rejection(
              label,
              problem("replaced", message),
              upload.time(),
              tx.position(),
              List.of(),
              outcome));
    }
  }

  /** The member's results have changed. */
  public static void reviewReplacement(Transaction tx, String name, String run) {
    BatchRow batch = BatchTable.require(tx, name);
    if (batch.counts().rejected() > 0
        && REJECTIONS.get(tx, batch.id(), run + EXPIRED).map(Rejection::outcome).orElse(null)
            instanceof String outcome
        && outcome.equals(ResultTable.outcome(tx, name, run))) {
      remove(tx, name, run + EXPIRED);
    }
  }

  /**
   * An upload without {@code qualify} gets the name that it asks for, though the batch has the run
   * under its other name. That must not make up for a run that is missing.
   */
  static void countedTwice(Transaction tx, RunUpload upload, String other) {
    String message = "the batch has this run as " + other + " too; delete the run " + upload.run();
    add(tx, upload.batch(), upload.run() + TWICE, problem("twice", message), upload.time(), null);
  }

  static boolean isTwin(Rows rows, BatchRow batch, String run) {
    return batch.counts().rejected() > 0 && REJECTIONS.has(rows, batch.id(), run + TWICE);
  }

  static void forgetTwin(Transaction tx, BatchRow batch, String run) {
    if (isTwin(tx, batch, run)) {
      remove(tx, batch.name(), run + TWICE);
    }
  }

  /** For a member that had not passed, and that was deleted for another batch's sake, perhaps. */
  public static void deleted(Transaction tx, String batch, String run, String time) {
    String message =
        "this shared run was deleted, and had not passed; upload a run of its name, or delete the"
            + " batch";
    add(tx, batch, run, problem("deleted", message), time, null);
  }

  public static void lost(Transaction tx, String batch, RunRow run) {
    String message = "every copy of the logs is lost; upload them again";
    if (!KeptRuns.KEPT.has(tx, batch, run.name())) {
      // An unvalidated run has yet to mend the one of its name, which must outlast this one.
      REJECTIONS
          .get(tx, BatchTable.require(tx, batch).id(), run.name())
          .filter(_ -> !run.isValidated())
          .ifPresent(old -> merge(tx, batch, old.named(again(run.name()))));
      put(tx, batch, new Rejection(run.name(), problem(LOST, message), run.uploaded(), 0));
    }
  }

  public static void forgetLoss(Transaction tx, String batch, String run) {
    long id = BatchTable.require(tx, batch).id();
    if (REJECTIONS.get(tx, id, run).orElse(null) instanceof Rejection old
        && LOST.equals(old.problem().path("code").asText())) {
      remove(tx, batch, run);
    }
  }

  /** The origin may be null. */
  public static void add(
      Transaction tx,
      String batch,
      String label,
      JsonNode problem,
      String time,
      UploadOrigin origin) {
    merge(
        tx,
        batch,
        new Rejection(
            label, problem, time, tx.position(), Stream.ofNullable(origin).toList(), null));
  }
}
