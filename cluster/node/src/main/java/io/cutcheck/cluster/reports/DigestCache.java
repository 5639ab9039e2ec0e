package io.cutcheck.cluster.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.view.digest.BatchDigest;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Caches batch digests, so that everybody who watches a batch shares one. Each is reused for twice
 * as long as it took to make. So a small batch is always current, and a large one costs the catalog
 * the same whether one person watches it or two hundred.
 */
public final class DigestCache {
  private static final int MOST_KEPT = 16;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
  private static final Duration GROUPING = Duration.ofSeconds(1);

  private record Key(String batch, String suite, int limit) {}

  private record Made(BatchDigest digest, Duration took) {}

  private final DigestBuilder digests;
  private final Clock clock;
  private final Lock making = new ReentrantLock(true);
  private final Cache<Key, Made> recent =
      Caffeine.newBuilder()
          .maximumSize(MOST_KEPT)
          .softValues()
          .expireAfter(Expiry.<Key, Made>writing((_, made) -> made.took().multipliedBy(2)))
          .build();

  public DigestCache(DigestBuilder digests, Clock clock) {
    this.clock = clock;
    this.digests = digests;
  }

  /** As {@link DigestBuilder#of}, but perhaps a few seconds old. */
  public BatchDigest of(String batch, NamedSuite suite, int limit)
      throws Unavailable, InterruptedException {
    Key key = new Key(batch, suite.displayName(), limit);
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
      BatchDigest digest = digests.of(batch, suite, limit, GROUPING);
      recent.put(key, new Made(digest, clock.since(start)));
      return digest;
    } finally {
      making.unlock();
    }
  }
}
