package io.cutcheck.previous;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogRoom;
import io.cutcheck.previous.catalog.Fullness;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.coordination.CatalogGauge;
import io.cutcheck.previous.jobs.JobSubmitter;
import io.cutcheck.previous.jobs.OwnerSelector;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the quotas admit to a real ZooKeeper server, against the room that a heap of 64 MiB gives
 * it.
 */
class SmallCatalogTest {
  private static final long MIB = 1 << 20;
  private static final long ROOM = new HeapShares(64 * MIB, 48 * MIB).roomForCatalog();
  private static final long DEFAULT_QUERY_SPACE = 256 * MIB;
  private static final int CALLERS = 32;

  private LoneStore node;
  private Catalog catalog;
  private CatalogGauge gauge;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
    gauge = new CatalogGauge(node.coordination(), _ -> new CatalogRoom(ROOM));
    gauge.start();
    Eventually.holds("the server to tell its room", () -> catalog.room().bytes() == ROOM);
  }

  @AfterEach
  void stop() {
    gauge.close();
    node.close();
  }

  @Test
  void adHocQueriesAreRefusedBeforeTheyCrowdTheCatalog() throws Exception {
    var peers = LoneStore.peers(node.coordination());
    var owners = new OwnerSelector(peers, node.store()::nodesFor, new Random(1));
    var submitter = new JobSubmitter(catalog, owners, DEFAULT_QUERY_SPACE, Clock.SYSTEM);
    for (int i = 0; i < 300; i++) {
      String run = "run-" + i / 50;
      if (i % 50 == 0) {
        node.record(catalog.runs().read(run), node.keep(run, "logs"));
      }
      try {
        submitter.ask(run, i + "x".repeat(30_000));
      } catch (Unavailable refused) {
        assertThat(refused).hasMessageContaining("heaps");
        assertThat(i).isPositive();
        return;
      }
      assertThat(Fullness.of(node.coordination().catalogBytes(), ROOM)).isEqualTo(Fullness.ROOMY);
    }
  }

  @Test
  void aLargerNodeStoresNoMoreSuitesThanTheServerHasRoomFor() throws IOException {
    node.store().bind();
    var larger = new HeapShares(2457 * MIB, 1842 * MIB);
    var suites = new SuiteVersionTable(catalog, larger.roomForSuites());
    String text = "[q]\nquery = 'possibly true'\n#" + "x".repeat(250_000);
    for (int stored = 1; stored <= 10; stored++) {
      try {
        suites.put("s" + stored, text);
        suites.delete("s" + stored);
      } catch (Unavailable refused) {
        assertThat(refused).hasMessageContaining("the suites' texts");
        assertThat(stored).isGreaterThan(1);
        return;
      }
      // The gauge counts the shared records five times.
      long needed = node.coordination().catalogBytes() + 4L * stored * text.length();
      assertThat(Fullness.of(needed, ROOM)).isLessThan(Fullness.FULL);
    }
  }

  @Test
  void suitesThatComeTogetherKeepToTheQuota() throws Exception {
    String text = "#" + "x".repeat(250_000);
    long fit = catalog.room().forSuites() / (text.length() + 1024);
    assertThat(storeTogether(text)).isEqualTo(fit).isPositive();
    assertThat((long) catalog.suites().count()).isEqualTo(fit);
  }

  @Test
  void suitesThatComeTogetherAndFitAreAllStored() throws Exception {
    assertThat(storeTogether("#")).isEqualTo(CALLERS);
  }

  /** How many are stored, of callers that each have a table of their own, as nodes do. */
  private long storeTogether(String text) throws Exception {
    node.store().bind();
    var together = new CyclicBarrier(CALLERS);
    var calls = new ArrayList<Future<Boolean>>();
    try (var callers = Executors.newFixedThreadPool(CALLERS)) {
      for (int i = 0; i < CALLERS; i++) {
        String name = "s" + i;
        calls.add(
            callers.submit(
                () -> {
                  together.await();
                  try {
                    return new SuiteVersionTable(catalog, DEFAULT_QUERY_SPACE)
                        .put(name, text)
                        .isPresent();
                  } catch (Unavailable refused) {
                    assertThat(refused).hasMessageContaining("the suites' texts");
                    return false;
                  }
                }));
      }
    }
    long stored = 0;
    for (Future<Boolean> call : calls) {
      stored += call.get() ? 1 : 0;
    }
    return stored;
  }
}
