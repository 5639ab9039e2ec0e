package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Generation;
import java.io.IOException;
import java.util.Optional;

/**
 * An object with a random key, which one node puts for others to look for. Whoever finds it gets
 * that node's writes.
 *
 * <p>It is a block far beyond any history, at which no reader of the archive looks.
 */
public final class BucketChallenge implements AutoCloseable {
  /** It has more digits than the key of a real block. */
  private static final long BEYOND_HISTORY = 1_000_000_000_000_000_000L;

  private final BucketLog log;
  private final LogBlock question;
  private final String key;

  BucketChallenge(BucketLog log, LogBlock real) throws IOException {
    this.log = log;
    Generation current = BucketWriter.generationOf(real);
    long random = log.tasks().random().nextLong(BEYOND_HISTORY, 9 * BEYOND_HISTORY);
    var home = new Generation(current.number(), current.name(), random);
    question =
        LogBlock.first(real.id().jumpTo(random), Optional.empty(), home, real.level(), new byte[0]);
    key = BucketKeys.block(home.number(), question.position());
    log.bucket().put(key, question.encoded());
  }

  public LogBlock question() {
    return question;
  }

  /** Removes the object in the background. */
  @Override
  public void close() {
    log.tasks().once("removing a challenge", () -> log.bucket().delete(key));
  }
}
