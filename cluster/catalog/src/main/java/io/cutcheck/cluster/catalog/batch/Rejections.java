package io.cutcheck.cluster.catalog.batch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import java.util.ArrayList;
import java.util.List;

/**
 * Each batch's rejections. One goes by its run's name, and an upload of that name mends it. Where a
 * member has that name it is {@code RUN+again}. Where the name was at fault it goes by the tar, as
 * {@code logs+HASH}, and that tar mends it under any name.
 */
public final class Rejections {
  /** By the batch's id and the rejection's name. */
  public static final Table<Rejection> REJECTIONS = new Table<>("rejection", Rejection.class);

  private static final int HASH_DIGITS = 16;
  private static final String LOST = "lost";
  private static final String TWICE = "+twice";

  private Rejections() {}

  /** The name of a rejection that goes by its tar. Nothing mends one whose tar was never read. */
  public static String ofLogs(String receivedHash) {
    return "logs+" + (receivedHash == null ? "unread" : receivedHash.substring(0, HASH_DIGITS));
  }

  static String again(String run) {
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
    BatchRow batch = BatchTable.require(tx, upload.batch());
    if (batch.counts().rejected() == 0) {
      return;
    }
    var own = List.of(upload.run(), again(upload.run()));
    var labels = new ArrayList<>(own);
    labels.add(ofLogs(upload.receivedHash()));
    OtherNames.in(tx, REJECTIONS, batch, upload.run())
        .filter(alias -> !MemberTable.MEMBERS.has(tx, batch.id(), alias))
        .forEach(labels::add);
    for (String label : labels) {
      if (REJECTIONS.get(tx, batch.id(), label).orElse(null) instanceof Rejection old
          && (own.contains(label) || !upload.call().isSurelyBefore(old.setAt()))) {
        upload.call().set(tx, old.setAt(), true, "the rejection of " + label);
        remove(tx, batch.name(), label);
        Absences.note(tx, REJECTIONS.key(batch.id(), own.contains(label) ? upload.run() : label));
      }
    }
  }

  /** No repetition gets past a run's limits, and the batch must not pass without that run. */
  public static void overLimit(Transaction tx, RunUpload upload, String why) {
    if (upload.batch() == null) {
      return;
    }
    BatchRow batch = BatchTable.open(tx, upload.call(), upload.batch(), upload.time());
    if (!MemberTable.MEMBERS.has(tx, batch.id(), upload.run())) {
      add(tx, batch.name(), upload.run(), problem("too_large", why), upload.time());
    }
  }

  /** Other logs take the place of an expired member that needed attention. Nothing mends that. */
  static void replaced(Transaction tx, RunUpload upload) {
    String message = "other logs have replaced a run that did not pass; delete the batch";
    add(tx, upload.batch(), upload.run() + "+expired", problem("replaced", message), upload.time());
  }

  /**
   * An upload without {@code qualify} gets the name that it asks for, though the batch has the run
   * under its other name. That must not make up for a run that is missing.
   */
  static void countedTwice(Transaction tx, RunUpload upload, String other) {
    String message = "the batch has this run as " + other + " too; delete the run " + upload.run();
    add(tx, upload.batch(), upload.run() + TWICE, problem("twice", message), upload.time());
  }

  static void forgetTwin(Transaction tx, BatchRow batch, String run) {
    if (batch.counts().rejected() > 0 && REJECTIONS.has(tx, batch.id(), run + TWICE)) {
      remove(tx, batch.name(), run + TWICE);
    }
  }

  public static void lost(Transaction tx, String batch, RunRow run) {
    String message = "every copy of the logs is lost; upload them again";
    if (!KeptRuns.KEPT.has(tx, batch, run.name())) {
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

  static void add(Transaction tx, String batch, String label, JsonNode problem, String time) {
    put(tx, batch, new Rejection(label, problem, time, tx.position()));
  }
}
