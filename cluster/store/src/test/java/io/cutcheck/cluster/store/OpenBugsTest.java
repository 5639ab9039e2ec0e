package io.cutcheck.cluster.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Shows the store's open bugs. Each test is expected to fail, and then counts as skipped. */
@Isolated
class OpenBugsTest {
  private interface Promise {
    boolean isKept(Histories history) throws Exception;
  }

  @Test
  void aCopyOfTheBucketThatLacksOnlyTheLastRunIsRefused() {
    expectedToFail(
        "count-misses-the-last-moments",
        Medium.BUCKET,
        history -> {
          awaitNextCount(history);
          SimulatedBucket copy = history.bucket().copy();
          history.upload("last");
          stopAll(history);
          history.stores().start("n0", copy, true);
          history.sleep(60);
          return !history.stores().isReady(history.cluster().node("n0"));
        });
  }

  @Test
  void aCatalogThatHasLostOnlyTheLastRunShowsNoBatchWithoutIt() {
    expectedToFail(
        "count-misses-the-last-moments",
        Medium.BUCKET,
        history -> {
          awaitNextCount(history);
          long before = history.backUp();
          history.upload("last");
          stopAll(history);
          history.restore(before);
          history
              .bucket()
              .setGateway((_, key, _) -> history.sleep(key.startsWith("runs/") ? 60 : 0));
          history.stores().start("n0");
          history.stores().awaitReady();
          return history.catalog().missing().awaitsSurvey();
        });
  }

  @Test
  void blankNodesWaitForTheDiskThatRemembers() {
    expectedToFail(
        "blank-nodes-pass-for-a-new-cluster",
        Medium.DISKS,
        history -> {
          history.upload("run");
          stopAll(history);
          history.loseCatalog();
          for (String node : List.of("n0", "n1")) {
            history.stores().wipe(node);
            history.stores().start(node);
          }
          history.sleep(60);
          return !history.stores().isReady(history.cluster().node("n0"));
        });
  }

  private static void expectedToFail(String bug, Medium medium, Promise promise) {
    var kept = new AtomicBoolean();
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, Histories.FORTNIGHT)) {
            kept.set(promise.isKept(new Histories(cluster, stores)));
          }
        });
    assumeTrue(kept.get(), "an open bug: journal/bugs/" + bug + ".md");
  }

  private static void awaitNextCount(Histories history) throws Exception {
    history.sleep(10);
    long done = history.catalog().bucketCount().read().done();
    while (history.catalog().bucketCount().read().done() == done) {
      history.cluster().clock().sleep(Duration.ofMillis(10));
    }
  }

  private static void stopAll(Histories history) throws InterruptedException {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.leave();
    }
  }
}
