package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.query.Suite;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Counts that a node has kept, while the batch changes and keeps its number of runs. */
@Isolated
class BatchHistoryTest {
  private static final CheckId CHECK = new CheckId("r", "s");

  /** All work seems slow by it, and so worth keeping. */
  private static final class SlowClock implements Clock {
    private long nanos;

    @Override
    public synchronized long nanoTime() {
      nanos += 1_000_000_000;
      return nanos;
    }

    @Override
    public Instant now() {
      return Instant.EPOCH;
    }

    @Override
    public void sleep(Duration time) {}

    @Override
    public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
      return Clock.SYSTEM.await(limit, wait);
    }
  }

  private interface Step {
    void on(Catalog catalog) throws Unavailable;
  }

  @Test
  void aRunThatIsCheckedLaterIsCounted() {
    assertCountedAnew(_ -> {}, catalog -> add(catalog, "h"));
  }

  @Test
  void soIsACheckThatIsResumed() {
    assertCountedAnew(catalog -> add(catalog, "c"), BatchHistoryTest::fail);
  }

  @Test
  void soIsAQuestionThatIsTriedAgain() {
    assertCountedAnew(catalog -> add(catalog, "f"), BatchHistoryTest::fail);
  }

  @Test
  void soAreOtherLogsUnderADeletedName() {
    assertCountedAnew(
        catalog -> add(catalog, "n"),
        catalog -> {
          catalog.deleteRun("r");
          upload(catalog, 2);
          add(catalog, "h");
        });
  }

  private static void assertCountedAnew(Step before, Step makeItFail) {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var clock = new SlowClock();
          var history = new BatchHistory(catalog, new DigestBuilder(catalog, null, clock), clock);
          var suite = new NamedSuite("s", "s", Suite.parse("[q]\nquery = 'possibly true'"));
          upload(catalog, 1);
          before.on(catalog);
          var batch = catalog.batches().read("night").orElseThrow();
          var first = history.results(batch, suite);
          assertThat(first.failed()).isZero();
          assertThat(history.results(batch, suite)).isSameAs(first);

          makeItFail.on(catalog);

          assertThat(history.results(batch, suite).failed()).isOne();
        });
  }

  private static void upload(Catalog catalog, long nonce) throws Unavailable {
    var record =
        new RunRecord(
            Sha256.of(new byte[1]), List.of("a"), List.of("night"), 1, 1, 1, true, "", 0, nonce);
    assertThat(catalog.change(catalog.runs().read("r")).put(record).commit()).isTrue();
  }

  private static void add(Catalog catalog, String status) throws Unavailable {
    catalog.change(catalog.runs().read("r")).add(CHECK, report(status)).commit();
  }

  private static void fail(Catalog catalog) throws Unavailable {
    catalog
        .change(catalog.runs().read("r"))
        .update(catalog.checks().read(CHECK).orElseThrow(), report("h"))
        .commit();
  }

  private static CheckRecord report(String status) {
    return new CheckRecord(null, null, Sha256.of(new byte[2]), status, false);
  }
}
