package io.cutcheck.previous.upload;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.ReceivedUpload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a batch of the uploads that were meant for it and were refused, since it must not pass
 * without them. A rejection counts as mended while the batch has a run of its name. So where that
 * name is taken already, it goes by one that no run can have, and the upload that mends it removes
 * it. The batch also hears of a repeated upload's warnings, which no report has.
 */
record BatchRefusals(Catalog catalog) {
  private static final int HASH_DIGITS = 16;
  private static final int MOST_WARNINGS = 3;
  private static final String UNREAD = "logs+unread";

  void rejected(String run, String batch, UploadReceipt receipt) throws Unavailable {
    // A run of that name which a rebuild gives back to the batch would count as having mended it.
    catalog.missing().requireWholeRun(run);
    ObjectNode first = receipt.problems().get(0).deepCopy();
    first.remove("cycle");
    first.put("message", "%.300s".formatted(first.path("message").asText()));
    add(batch, catalog.batches().has(batch, run) ? sentAgain(run) : run, first);
  }

  void nameTaken(String run, String batch, ReceivedUpload received) throws IOException {
    String message =
        "the name %s has other logs; upload this same tar under another name, or delete the batch";
    ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "name_taken");
    add(batch, otherLogs(received), problem.put("message", message.formatted(run)));
  }

  /**
   * @param received null if the logs could not be had. Then nothing mends it
   */
  void misnamed(String name, String batch, ReceivedUpload received) throws IOException {
    String message =
        "the name \"%.150s\" does not match %s; %sdelete the batch"
            .formatted(
                name.replaceAll("[^ -~]", "?"),
                NameRule.RULE,
                received == null ? "" : "upload this same tar under another name, or ");
    ObjectNode problem = JsonNodeFactory.instance.objectNode().put("code", "malformed");
    add(batch, otherLogs(received), problem.put("message", message));
  }

  /** The refusals that this upload mends if it is stored, each with its version. */
  Map<String, Integer> mendedBy(
      String run, String batch, ReceivedUpload received, CallArrival arrival) throws IOException {
    var mended = new HashMap<String, Integer>();
    if (catalog.batches().hasRejections(batch)) {
      List<String> names = List.of(sentAgain(run), otherLogs(received));
      mended.putAll(catalog.batches().rejectionVersions(batch, names));
      mended.putAll(catalog.batches().versionOfOldWarnings(batch, run));
      for (String alias : otherNames(run, batch)) {
        if (NameRule.isValid(alias) && !catalog.batches().has(batch, alias)) {
          mended.putAll(catalog.batches().rejectionVersions(batch, List.of(alias)));
        }
      }
    }
    return catalog.batches().rejectedBefore(arrival, batch, mended);
  }

  /** As a first upload's do, its warnings stay though the logs come once more without them. */
  void accepted(String run, String batch, UploadReceipt receipt, Map<String, Integer> mended)
      throws Unavailable {
    List<String> warnings =
        receipt.warnings().stream().limit(MOST_WARNINGS).map("%.300s"::formatted).toList();
    // Before any refusal is forgotten, or the batch would pass for a moment.
    if (!warnings.isEmpty()) {
      catalog
          .batches()
          .rejectAndCopy(batch, Rejected.ofWarnings(run, warnings, catalog.clock().now()));
    }
    catalog.batches().forgetRejections(batch, mended);
    catalog.batches().expired().noteUpload(batch, run);
  }

  private void add(String batch, String name, ObjectNode problem) throws Unavailable {
    catalog.batches().rejectAndCopy(batch, new Rejected(name, problem, catalog.clock().now()));
  }

  /** Whether {@code submit} says RUN or RUN@BATCH depends on what other batches have just then. */
  private List<String> otherNames(String run, String batch) throws Unavailable {
    String suffix = "@" + batch;
    if (run.endsWith(suffix)) {
      return List.of(run.substring(0, run.length() - suffix.length()));
    }
    var names = new ArrayList<>(List.of(NameRule.qualified(run, batch)));
    if (run.length() == NameRule.LONGEST) {
      // It may have been shortened, and then does not tell from what.
      names.addAll(catalog.batches().names(batch, it -> NameRule.qualified(it, batch).equals(run)));
    }
    return names;
  }

  private static String sentAgain(String run) {
    return run + "+again";
  }

  static String otherLogs(ReceivedUpload received) throws IOException {
    return received == null
        ? UNREAD
        : "logs+" + received.hashed().blob().hash().substring(0, HASH_DIGITS);
  }
}
