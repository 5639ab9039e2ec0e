package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NamedToken;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.security.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * This node's copy of the named tokens. It is believed only for a lease, and whoever changes a
 * token waits that long before answering. So a revoked token opens no later call on any node, and
 * yet neither a night of uploads nor a stranger's guesses cost the catalog more than a read a
 * second.
 */
final class NamedTokens {
  private static final Duration LEASE = Duration.ofSeconds(1);

  /** For clocks that run at different speeds. */
  private static final Duration SLACK = Duration.ofMillis(200);

  private static final int PATIENCE_SECONDS = 5;

  private record Copy(Map<String, Caller> byHash, long askedAtNanos) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Lock reading = new ReentrantLock();
  private volatile Copy copy;

  NamedTokens(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  Optional<Caller> find(String token) throws Unavailable, InterruptedException {
    if (!token.startsWith(NamedToken.PREFIX)) {
      return Optional.empty();
    }
    long now = clock.nanoTime();
    if (!isGoodAt(now)) {
      renew(now);
    }
    return Optional.ofNullable(copy.byHash.get(NamedToken.sha256(token)));
  }

  /** Returns once no node believes a copy from before this call. */
  void outlastCopies() throws InterruptedException {
    clock.sleep(LEASE.plus(SLACK));
  }

  private boolean isGoodAt(long nanos) {
    return copy != null && nanos - copy.askedAtNanos < LEASE.toNanos();
  }

  private void renew(long neededAtNanos) throws Unavailable, InterruptedException {
    if (!reading.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
      throw new Unavailable("this node can't look the token up just now");
    }
    try {
      if (!isGoodAt(neededAtNanos)) {
        long askedAt = clock.nanoTime();
        var byHash = new HashMap<String, Caller>();
        for (TokenRow row : catalog.read(new TokenRow.All())) {
          Role role = Role.valueOf(row.role().toUpperCase(Locale.ROOT));
          byHash.put(row.sha256(), new Caller(row.name(), role, row.prefixes()));
        }
        copy = new Copy(byHash, askedAt);
      }
    } catch (Unavailable e) {
      throw new Unavailable(
          e.getMessage()
              + ". Named tokens are in the catalog, so until it serves use admin.token or"
              + " read.token",
          e);
    } finally {
      reading.unlock();
    }
  }
}
