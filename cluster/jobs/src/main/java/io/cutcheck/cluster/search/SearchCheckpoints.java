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
  private long savedSteps;

  SearchCheckpoints(CheckpointShelf checkpoints, QuestionContext context, String key) {
    this.checkpoints = checkpoints;
    this.context = context;
    this.key = key;
  }

  synchronized Optional<byte[]> load(long budget) {
    Optional<Checkpoint> found = read();
    if (found.isPresent() && found.get().steps() > budget) {
      key += "-" + budget;
      found = read();
    }
    found.ifPresent(
        checkpoint -> {
          savedSteps = checkpoint.steps();
          LOG.info("{} resumes a search at {} steps", context.job(), savedSteps);
        });
    return found.map(Checkpoint::state);
  }

  /** What was loaded is of no use, so the next checkpoint replaces it, however early that is. */
  synchronized void refuse() {
    LOG.warn("{} searches afresh: its checkpoint can't be read", context.job());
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
      checkpoints.save(context.job(), key, bytes.array());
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
