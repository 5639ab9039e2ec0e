package io.cutcheck.cluster.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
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
  void aRebuildDoesNotSucceedWithoutARunThatEveryListingLeavesOut() {
    expectedToFail(
        "lasting-wrong-listings-hide-a-run",
        Medium.BUCKET,
        history -> {
          RunClient run = history.upload("run");
          history.loseCatalog();
          history.bucket().mixUpListings(prefix -> prefix.replace("runs/", "nothing/"));
          return history.stores().rebuild().failures() > 0 || run.entry().exists();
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

  private static void stopAll(Histories history) throws InterruptedException {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.leave();
    }
  }
}
