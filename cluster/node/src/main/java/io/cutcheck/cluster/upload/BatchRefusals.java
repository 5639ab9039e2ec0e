package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lifecycle.Reject;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import java.io.IOException;
import java.time.temporal.ChronoUnit;

/**
 * Tells a batch of the uploads that were meant for it and were refused, since it must not pass
 * without them.
 */
public record BatchRefusals(Catalog catalog, Clock clock) {
  /** For logs that are at fault themselves. An upload under the same name mends that. */
  public void rejected(Call call, String batch, String run, UploadReceipt receipt)
      throws Unavailable {
    JsonNode first = Rejections.firstOf(receipt.problems());
    catalog.execute(new Reject(call, batch, run, null, first, timeOfDay(clock)));
  }

  /**
   * For logs that came under a name that is illegal, or else not their token's to give.
   *
   * @param received null if the logs could not be had. Then nothing mends it
   */
  public void misnamed(Call call, String batch, String name, ReceivedUpload received)
      throws IOException {
    String message =
        "the name \"%.150s\" does not match %s; %sdelete the batch"
            .formatted(
                name.replaceAll("[^ -~]", "?"),
                NameRule.isValid(name) ? "its token's prefixes" : NameRule.RULE,
                received == null ? "" : "upload this same tar under another name, or ");
    byLogs(call, batch, received, Rejections.problem("malformed", message));
  }

  /** For a pattern that has matched no run in the folder of that origin. */
  public void unmatched(Call call, String batch, UploadOrigin folder) throws Unavailable {
    String message =
        "a pattern matched no run; send runs by that pattern, declare the batch's size, or delete"
            + " the batch";
    catalog.execute(
        new Reject(
            call,
            batch,
            Rejections.ofPattern(folder),
            null,
            Rejections.problem("malformed", message),
            timeOfDay(clock)));
  }

  /** For a tar of many runs whose names could not be read. Nothing mends that. */
  public void unreadable(Call call, String batch, String why) throws IOException {
    String message = "a tar of runs was refused: %.200s; delete the batch".formatted(why);
    byLogs(call, batch, null, Rejections.problem("malformed", message));
  }

  void nameTaken(Call call, String batch, String run, ReceivedUpload received) throws IOException {
    String message =
        "the name %s has other logs; upload this same tar under another name, or delete the batch";
    byLogs(call, batch, received, Rejections.problem("name_taken", message.formatted(run)));
  }

  private void byLogs(Call call, String batch, ReceivedUpload received, JsonNode problem)
      throws IOException {
    String hash = received == null ? null : received.blob().hash();
    catalog.execute(new Reject(call, batch, null, hash, problem, timeOfDay(clock)));
  }

  static String timeOfDay(Clock clock) {
    return clock.now().truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
