package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.BatchDeletionTable;
import io.cutcheck.cluster.catalog.CallArrival;
import io.cutcheck.cluster.catalog.MarkTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finishes the deletions of batches whose nodes have died, or stand still. */
public final class AbandonedDeletions {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedDeletions.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(3);

  private final PinAndDeleteService deleter;
  private Map<String, CallArrival> lastSeen = Map.of();

  public AbandonedDeletions(PinAndDeleteService deleter) {
    this.deleter = deleter;
  }

  public void start(BackgroundTasks tasks, BooleanSupplier isResponsible) {
    tasks.repeat(
        "abandoned deletions",
        LOOK_EVERY,
        () -> {
          if (isResponsible.getAsBoolean()) {
            look();
          }
        });
  }

  /** Takes up those that the last look saw too. If their node is only slow, that does no harm. */
  void look() throws IOException {
    BatchDeletionTable deletions = deleter.catalog().batchDeletions();
    var seen = new HashMap<String, CallArrival>();
    for (String batch : deletions.batches()) {
      deletions.read(batch).ifPresent(call -> seen.put(batch, call));
    }
    Map<String, CallArrival> before = lastSeen;
    lastSeen = seen;
    for (var deletion : seen.entrySet()) {
      if (deletion.getValue().equals(before.get(deletion.getKey()))) {
        finish(deletion.getKey(), deletion.getValue());
      }
    }
  }

  private void finish(String batch, CallArrival call) {
    try {
      deleter.finishDeletion(batch, call);
      LOG.info("the deletion of batch {} is finished", batch);
    } catch (IOException e) {
      String state = MarkTable.isTooLate(e) ? "has left some of it" : "is not finished yet";
      LOG.warn("the deletion of batch {} {}: {}", batch, state, e.getMessage());
    }
  }
}
