package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DigestCacheTest {
  private final DigestCache cache = new DigestCache(new SetClock());
  private long nanos;
  private int made;

  @Test
  void aDigestThatWasSlowIsReusedOnlyForAFewSeconds() throws Exception {
    ask();
    nanos += Duration.ofSeconds(4).toNanos();
    ask();
    assertThat(made).isOne();

    nanos += Duration.ofSeconds(2).toNanos();
    ask();
    assertThat(made).isEqualTo(2);
  }

  private void ask() throws Exception {
    cache.of(
        new DigestCache.Key("night", "s", 1, Optional.empty()),
        () -> {
          made++;
          nanos += Duration.ofSeconds(25).toNanos();
          return null;
        });
  }

  private final class SetClock implements Clock {
    @Override
    public long nanoTime() {
      return nanos;
    }

    @Override
    public Instant now() {
      return Instant.EPOCH.plusNanos(nanos);
    }

    @Override
    public void sleep(Duration time) {
      nanos += time.toNanos();
    }

    @Override
    public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
      return wait.upTo(0, TimeUnit.SECONDS);
    }
  }
}
