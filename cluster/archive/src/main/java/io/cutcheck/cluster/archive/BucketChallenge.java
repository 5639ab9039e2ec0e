package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.BlockHome.Generation;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An object with a random key, which one node puts for others to look for. Whoever finds it gets
 * that node's writes.
 *
 * <p>It is a block far beyond any history, and the question is to confirm its successor. That takes
 * the predecessor, so nodes of 3.0 answer too. The successor and the pointer that they put have
 * random keys as well, and no reader of the archive looks at any of the three.
 */
public final class BucketChallenge implements AutoCloseable {
  /** It has more digits than the key of a real block. */
  private static final long BEYOND_HISTORY = 1_000_000_000_000_000_000L;

  private final BucketLog log;
  private final LogBlock question;
  private final List<String> keys;

  BucketChallenge(BucketLog log, LogBlock real) throws IOException {
    this.log = log;
    Generation current = BucketWriter.generationOf(real);
    long random = log.tasks().random().nextLong(BEYOND_HISTORY, 9 * BEYOND_HISTORY);
    var home = new Generation(current.number(), current.name(), random);
    LogBlock sought =
        LogBlock.first(real.id().jumpTo(random), Optional.empty(), home, real.level(), new byte[0]);
    question = sought.next(Optional.empty(), home, real.level(), new byte[0]);
    keys =
        List.of(
            BucketKeys.block(home.number(), sought.position()),
            BucketKeys.block(home.number(), question.position()),
            BucketKeys.pointer(home.number(), random));
    log.bucket().put(keys.getFirst(), sought.encoded());
  }

  public static boolean isQuestion(LogBlock block) {
    return block.position() > BEYOND_HISTORY;
  }

  public LogBlock question() {
    return question;
  }

  /** Removes the objects in the background. */
  @Override
  public void close() {
    keys.forEach(key -> log.tasks().once("removing a challenge", () -> log.bucket().delete(key)));
  }
}
