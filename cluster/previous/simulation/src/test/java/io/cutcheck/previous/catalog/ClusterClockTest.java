package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deletions of batches move the clock. They must neither stop it nor make it fast. */
class ClusterClockTest {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Passes only while somebody sleeps. */
  private static final class SleptTime implements Clock {
    private long nanos;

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
      return wait.upTo(limit.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,true", "0,false", "50,true", "50,false", "500,true", "500,false"})
  void itKeepsTimeHoweverOftenABatchIsDeleted(int pauseMillis, boolean isMixed) throws IOException {
    var time = new SleptTime();
    var catalog = new Catalog(new LaggingSession(new VersionedTree(), () -> {}), time);
    catalog.open();
    for (int deletion = 0; deletion < 100; deletion++) {
      long now = catalog.clock().now();
      var run =
          new RunRecord(
              Sha256.of(new byte[1]), List.of(), List.of("night"), 1, 1, 1, true, "", now, 1);
      assertThat(catalog.change(catalog.runs().read("run")).put(run).commit()).isTrue();
      catalog.batchDeletions().decide("night", catalog.marks().arrival(deletion), isMixed);
      assertThat(catalog.clock().now()).isGreaterThan(now);
      time.sleep(Duration.ofMillis(pauseMillis));
      catalog.clock().advance(TICK);
    }

    long passed = time.since(0).toMillis();
    assertThat(catalog.clock().now()).isBetween(passed * 6 / 10, passed);
  }
}
