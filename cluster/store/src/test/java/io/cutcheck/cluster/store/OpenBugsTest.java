package io.cutcheck.cluster.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Each shows a bug that is still open, and is expected to fail: it counts as skipped while its
 * promise is broken. The journal has a file for each.
 */
@Isolated
class OpenBugsTest {
  private static final List<String> FIRST = List.of("n0", "n1", "n2");
  private static final List<String> LATER = List.of("n3", "n4", "n5");

  private interface Promise {
    boolean isKept(Histories history) throws Exception;
  }

  /** To the bucket, a copy is a restored catalog, and the owner is that catalog's later state. */
  @Test
  void aDeletionInACopyOfTheCatalogSparesTheOwnersRun() {
    expectedToFail(
        "copied-catalog-empties-bucket",
        Medium.BUCKET,
        history -> {
          RunClient run = history.upload("run");
          long copy = history.backUp();
          run.pin(true);
          long owner = history.backUp();
          history.restore(copy);
          run.delete();
          history.sleep(30);
          history.restore(owner);
          return hasLogs(history, run);
        });
  }

  @Test
  void aCopyOfTheBucketAtAnotherServiceIsRefused() {
    expectedToFail(
        "bucket-copy-passes-for-the-store",
        Medium.BUCKET,
        history -> {
          history.upload("earlier");
          history.stores().start("n3", history.bucket().copy(), true);
          history.sleep(10);
          var run = new RunClient(history.cluster(), history.stores(), "run");
          return !run.tryUploadOn(history.cluster().node("n3")) || hasLogs(history, run);
        });
  }

  @Test
  void aNodeThatHoldsNoRunsAwaitsTheRebuildToo() {
    expectedToFail(
        "absent-nodes-runs-are-not-missed",
        Medium.DISKS,
        history -> {
          history.upload("run");
          history.loseCatalog();
          history.stores().start("n3");
          history.sleep(10);
          return !history.stores().isReady(history.cluster().node("n3"));
        });
  }

  @Test
  void aRebuildNoticesThatNodesAreDown() {
    expectedToFail(
        "absent-nodes-runs-are-not-missed",
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          replaceAllNodes(history);
          history.loseCatalog();
          return rebuildOnLaterNode(history).failures() > 0
              || history.cluster().node("n3").catalog().runs().read(run.name()).exists();
        });
  }

  @Test
  void aDrainDoesNotReleaseNodesThatAreDownWithRunsThatARestoreHasLost() {
    expectedToFail(
        "absent-nodes-runs-are-not-missed",
        Medium.DISKS,
        history -> {
          long before = history.backUp();
          history.upload("run");
          history.restore(before);
          replaceAllNodes(history);
          SimulatedNode node = history.cluster().node("n3");
          node.catalog().draining().update(_ -> Set.copyOf(FIRST));
          return !DrainStatus.read(node.catalog(), node.peers()).mayGo();
        });
  }

  private static void expectedToFail(String bug, Medium medium, Promise promise) {
    expectedToFail(bug, medium, Histories.FORTNIGHT, promise);
  }

  private static void expectedToFail(
      String bug, Medium medium, Duration retention, Promise promise) {
    var kept = new AtomicBoolean();
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, retention)) {
            kept.set(promise.isKept(new Histories(cluster, stores)));
          }
        });
    assumeTrue(kept.get(), "an open bug: journal/bugs/" + bug + ".md");
  }

  private static boolean hasLogs(Histories history, RunClient run) throws IOException {
    return history.bucket().contentsOf(run.name()).contains(run.entry().record().trace().hash());
  }

  /** The first nodes keep their disks, and may come back. */
  private static void replaceAllNodes(Histories history) throws IOException, InterruptedException {
    for (String node : FIRST) {
      history.cluster().node(node).kill();
    }
    for (String node : LATER) {
      history.stores().start(node);
    }
    history.sleep(60);
  }

  private static RebuildReport rebuildOnLaterNode(Histories history)
      throws IOException, InterruptedException {
    return history.stores().rebuild(history.cluster().node("n3"), Optional.empty(), false);
  }
}
