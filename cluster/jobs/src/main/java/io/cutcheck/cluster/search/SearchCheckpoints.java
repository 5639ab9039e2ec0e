package io.cutcheck.cluster.search;

import io.cutcheck.cluster.jobs.CheckpointShelf;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored checkpoints of one search. All budgets share one, so a larger budget goes on where a
 * smaller stopped. A search that finds it beyond its budget leaves it alone, and keeps one of its
 * own. They can be made again, so the search carries on when the store fails.
 */
final class SearchCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(SearchCheckpoints.class);

  private final CheckpointShelf checkpoints;
  private final QuestionContext context;
  private String key;
  private long budget = Long.MAX_VALUE;
  private long savedSteps;
  private long unreadableSteps;

  SearchCheckpoints(CheckpointShelf checkpoints, QuestionContext context, String key) {
    this.checkpoints = checkpoints;
    this.context = context;
    this.key = key;
  }

  synchronized Optional<byte[]> load(long budget) {
    this.budget = budget;
    Optional<Checkpoint> found = furthestWithinBudget();
    found.ifPresent(_ -> LOG.info("{} resumes a search at {} steps", context.job(), savedSteps));
    return found.map(Checkpoint::state);
  }

  private Optional<Checkpoint> furthestWithinBudget() {
    Optional<Checkpoint> found = read();
    if (found.isPresent() && found.get().steps() > budget) {
      key += "-" + budget;
      found = read();
    }
    found.ifPresent(checkpoint -> savedSteps = checkpoint.steps());
    return found;
  }

  /** What was loaded is of no use, so the next checkpoint replaces it, however early that is. */
  synchronized void refuse() {
    LOG.warn("{} searches afresh: its checkpoint can't be read", context.job());
    unreadableSteps = savedSteps;
    savedSteps = 0;
  }

  /** Whether the search is now stored at a later point than before. */
  synchronized boolean save(Checkpoint checkpoint) throws InterruptedException {
    if (checkpoint.steps() <= savedSteps) {
      return false;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + checkpoint.state().length);
    bytes.putLong(checkpoint.steps()).put(checkpoint.state());
    try {
      if (!checkpoints.save(
          context.job(), key, checkpoint.steps(), unreadableSteps, bytes.array())) {
        // Another holder has come further, and may have a larger budget.
        String shared = key;
        furthestWithinBudget();
        return !key.equals(shared) && save(checkpoint);
      }
      unreadableSteps = 0;
      savedSteps = checkpoint.steps();
      LOG.info("{} has saved a search at {} steps", context.job(), savedSteps);
      return true;
    } catch (IOException e) {
      LOG.warn("{} can't save its search: {}", context.job(), e.getMessage());
      return false;
    }
  }

  private Optional<Checkpoint> read() {
    try {
      return checkpoints
          .load(context.job(), key)
          .filter(bytes -> bytes.length >= Long.BYTES)
          .map(
              bytes ->
                  new Checkpoint(
                      ByteBuffer.wrap(bytes).getLong(),
                      Arrays.copyOfRange(bytes, Long.BYTES, bytes.length)));
    } catch (IOException e) {
      LOG.warn("{} searches afresh: {}", context.job(), e.getMessage());
      return Optional.empty();
    }
  }
}
