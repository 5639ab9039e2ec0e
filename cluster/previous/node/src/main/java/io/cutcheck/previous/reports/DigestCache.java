package io.cutcheck.previous.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.view.digest.BatchDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Caches batch digests, so that everybody who watches a batch shares one. Each is reused for twice
 * as long as it took to make, up to a few seconds. So a small batch is always current, and a large
 * one costs the catalog the same whether one person watches it or two hundred.
 */
public final class DigestCache {
  private static final int MOST_KEPT = 16;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
  private static final Duration LONGEST_REUSE = Duration.ofSeconds(5);

  /** All that a digest depends on, besides the catalog. */
  public record Key(String batch, String suite, int limit, Optional<String> since) {}

  /** Makes a fresh digest. */
  public interface Source {
    BatchDigest make() throws IOException, InterruptedException;
  }

  private record Made(BatchDigest digest, Duration took) {
    Duration reusedFor() {
      return Collections.min(List.of(took.multipliedBy(2), LONGEST_REUSE));
    }
  }

  private final Clock clock;
  private final Lock making = new ReentrantLock(true);
  private final Cache<Key, Made> recent;

  public DigestCache(Clock clock) {
    this.clock = clock;
    recent =
        Caffeine.newBuilder()
            .maximumSize(MOST_KEPT)
            .softValues()
            .ticker(clock::nanoTime)
            .expireAfter(Expiry.<Key, Made>writing((_, made) -> made.reusedFor()))
            .build();
  }

  /** The digest that the source makes, or one that it made a few seconds ago. */
  public BatchDigest of(Key key, Source source) throws IOException, InterruptedException {

    if (recent.getIfPresent(key) instanceof Made made) {
      return made.digest();
    }
    if (!clock.await(LONGEST_WAIT, making::tryLock)) {
      throw new Unavailable("this node is making too many digests");
    }
    try {
      if (recent.getIfPresent(key) instanceof Made meanwhile) {
        return meanwhile.digest();
      }
      long start = clock.nanoTime();
      BatchDigest digest = source.make();
      recent.put(key, new Made(digest, clock.since(start)));
      return digest;
    } finally {
      making.unlock();
    }
  }
}
