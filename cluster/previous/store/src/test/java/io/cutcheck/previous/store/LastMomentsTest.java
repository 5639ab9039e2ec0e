package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy of the bucket or of the catalog is known for one, however little it lacks. */
@Isolated
class LastMomentsTest {
  enum Call {
    UPLOAD,
    DELETION,
    QUERY,
    SUITE;

    void make(Histories history, RunClient earlier) throws Exception {
      switch (this) {
        case UPLOAD -> history.upload("last");
        case DELETION -> earlier.delete();
        case QUERY -> earlier.ask();
        case SUITE -> history.catalog().suites().put("other", "text");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCopyOfTheBucketThatLacksOnlyTheLastCallIsRefused(Call last) {
    play(
        history -> {
          RunClient earlier = history.upload("earlier");
          awaitNextCount(history);
          SimulatedBucket copy = history.bucket().copy();
          last.make(history, earlier);
          stopAll(history);
          history.stores().start("n0", copy, true);
          history.sleep(60);
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aCatalogThatHasLostOnlyTheLastCallKnowsThatBeforeItServes(Call last) {
    play(
        history -> {
          RunClient earlier = history.upload("earlier");
          awaitNextCount(history);
          long before = history.backUp();
          last.make(history, earlier);
          stopAll(history);
          history.restore(before);
          slowDownRuns(history);
          history.stores().start("n0");
          history.stores().awaitReady();
          assertThat(history.catalog().missing().awaitsSurvey()).isTrue();
        });
  }

  @Test
  void aCopyThatLacksWhatARestoredCatalogHasAcknowledgedIsRefusedToo() {
    play(
        history -> {
          fallBehind(history);
          SimulatedBucket copy = history.bucket().copy();
          history.upload("last");
          stopAll(history);
          history.stores().start("n0", copy, true);
          history.sleep(60);
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isFalse();
        });
  }

  @Test
  void aRestoredCatalogThatGoesBackOnceMoreKnowsThatToo() {
    play(
        history -> {
          fallBehind(history);
          long before = history.backUp();
          history.upload("last");
          stopAll(history);
          history.restore(before);
          slowDownRuns(history);
          history.stores().start("n0");
          history.stores().awaitReady();
          assertThat(history.catalog().missing().awaitsSurvey()).isTrue();
        });
  }

  @Test
  void aWriterThatOutlivesARestoreDoesNotMakeUpForTheLostNumber() {
    play(
        history -> {
          history.upload("earlier");
          awaitNextCount(history);
          long before = history.backUp();
          history.upload("last");
          history.cluster().zooKeeper().restore(before);
          for (int i = 0; i < 20; i++) {
            new RunClient(history.cluster(), history.stores(), "eager" + i).tryUpload();
            history.cluster().clock().sleep(Duration.ofMillis(50));
          }
          history.sleep(10);
          long done = history.catalog().bucketCount().read().done();
          history.sleep(10);
          assertThat(history.catalog().bucketCount().read().done()).isEqualTo(done);
        });
  }

  @Test
  void anUploadWhoseRecordIsLostWhileItsManifestIsOnItsWayIsNotAcknowledged() {
    play(
        history -> {
          history.upload("earlier");
          awaitNextCount(history);
          long before = history.backUp();
          var held = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("PUT")
                        && key.startsWith("runs/last/manifest")
                        && !held.getAndSet(true)) {
                      history.restore(before);
                      history.sleep(10);
                    }
                  });
          assertThat(new RunClient(history.cluster(), history.stores(), "last").tryUpload())
              .isFalse();
          assertThat(held).isTrue();
        });
  }

  @Test
  void manyWritersShareTheirNumbersAndNoneIsRefused() {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.BUCKET, 9, Histories.FORTNIGHT)) {
            var history = new Histories(cluster, stores);
            for (SimulatedNode node : cluster.nodes()) {
              new RunClient(cluster, stores, node.id()).tryUploadOn(node); // Makes its queue.
            }
            history.sleep(30);
            long begun = history.catalog().bucketCount().read().begun();
            long start = cluster.clock().nanoTime();
            var clients = new ArrayList<Future<Integer>>();
            for (int i = 0; i < 60; i++) {
              String name = "client" + i + "-";
              clients.add(cluster.clients().submit(() -> refusalsOfTen(history, name)));
            }
            for (Future<Integer> refusals : clients) {
              assertThat(refusals.get()).isZero();
            }
            double seconds = cluster.clock().since(start).toMillis() / 1000.0;
            long raised = history.catalog().bucketCount().read().begun() - begun;
            assertThat(raised / seconds).isLessThan(22);
            history.sleep(3);
            assertThat(history.bucket().seenBy(cluster.node("n0")).list("counts/"))
                .hasSizeLessThan(55);
          }
        });
  }

  /** A catalog that passed for behind would begin the second count, and refuse deletions. */
  @Test
  void noCrashElectionOrFailingBucketMakesASoundCatalogLookBehind() {
    play(
        history -> {
          var over = new AtomicBoolean();
          var clients = new ArrayList<Future<?>>();
          for (int i = 0; i < 6; i++) {
            String name = "client" + i + "-";
            clients.add(history.cluster().clients().submit(() -> uploadUntil(over, history, name)));
          }
          for (int turn = 0; turn < 20; turn++) {
            strike(history);
          }
          history.bucket().setFaulty(false);
          history.bucket().setMisleading(false);
          history.cluster().zooKeeper().loseReplies(0);
          over.set(true);
          for (Future<?> client : clients) {
            client.get();
          }
          history.sleep(60);
          history.stores().awaitReady();
          assertThat(history.catalog().interimCount().read().begun()).isZero();
          assertThat(history.catalog().missing().awaitsSurvey()).isFalse();
          for (SimulatedNode node : history.cluster().nodes()) {
            history.stores().of(node).requireLastingDeletions();
          }
          assertThat(history.bucket().seenBy(history.cluster().node("n0")).list("counts/"))
              .hasSizeLessThan(55);
        });
  }

  private static Void uploadUntil(AtomicBoolean over, Histories history, String name)
      throws InterruptedException {
    for (int i = 0; !over.get(); i++) {
      new RunClient(history.cluster(), history.stores(), name + i).tryUpload();
      history.cluster().clock().sleep(Duration.ofMillis(history.cluster().random().nextInt(2000)));
    }
    return null;
  }

  private static void strike(Histories history) throws Exception {
    SimulatedCluster cluster = history.cluster();
    SimulatedNode node = history.stores().anyNode();
    Duration time = Duration.ofMillis(cluster.random().nextInt(8000));
    switch (cluster.random().nextInt(6)) {
      case 0 -> {
        node.kill();
        history.stores().start(node.id());
      }
      case 1 -> {
        node.pause();
        cluster.clock().sleep(time.multipliedBy(2));
        node.resume();
      }
      case 2 -> cluster.zooKeeper().elect(node.id(), time);
      case 3 -> cluster.zooKeeper().loseReplies(cluster.random().nextBoolean() ? 0.1 : 0);
      case 4 -> history.bucket().setFaulty(cluster.random().nextBoolean());
      default -> history.bucket().setMisleading(cluster.random().nextBoolean());
    }
    cluster.clock().sleep(time);
  }

  private static int refusalsOfTen(Histories history, String name) throws InterruptedException {
    int refusals = 0;
    for (int i = 0; i < 10; i++) {
      refusals += new RunClient(history.cluster(), history.stores(), name + i).tryUpload() ? 0 : 1;
    }
    return refusals;
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(Medium.BUCKET, Histories.FORTNIGHT, scenario);
  }

  private static void fallBehind(Histories history) throws Exception {
    history.upload("earlier");
    long before = history.backUp();
    history.sleep(10);
    history.restore(before);
    history.sleep(60);
    assertThat(history.catalog().missing().awaitsSurvey()).isFalse();
  }

  /** So that neither a survey nor a sweep ends. */
  private static void slowDownRuns(Histories history) {
    history.bucket().setGateway((_, key, _) -> history.sleep(key.startsWith("runs/") ? 60 : 0));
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
