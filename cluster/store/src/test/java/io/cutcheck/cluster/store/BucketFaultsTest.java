package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.CoordinatorWatch;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object store that loses, denies or delays objects. */
@Isolated
class BucketFaultsTest {
  @Test
  void aDeleteThatLandsLateHitsNoLaterUploadOfTheSameBytes() {
    play(
        (cluster, stores) -> {
          var held = new ArrayList<Runnable>();
          stores.routeBucketThrough(
              (verb, _, effect) -> {
                if ("DELETE".equals(verb)) {
                  held.add(effect);
                  throw new Unavailable("timed out");
                }
              });
          RunClient run = stores.upload("run");
          run.delete();
          stores.sleep(20);
          run.upload();
          assertThat(held).isNotEmpty();
          held.forEach(Runnable::run);
          run.assertReadable();
          assertThat(stores.of(cluster.node("n0")).status().unreachable()).isFalse();
        });
  }

  @Test
  void everyNodeShowsThatTheBucketRefusesIt() {
    play(
        (cluster, stores) -> {
          stores.start("z");
          stores.awaitReady();
          stores.routeBucketThrough(
              (_, _, _) -> {
                throw new Unavailable("403");
              });
          stores.sleep(10);
          assertThat(cluster.nodes()).allMatch(node -> stores.of(node).status().unreachable());

          stores.routeBucketThrough((_, _, _) -> {});
          stores.sleep(10);
          assertThat(cluster.nodes()).noneMatch(node -> stores.of(node).status().unreachable());
        });
  }

  @Test
  void aNodeIsAtFaultOnlyWhileOthersCanWrite() {
    play(
        (cluster, stores) -> {
          RunStore store = stores.of(cluster.node("n0"));
          stores.routeBucketThrough(
              (_, _, _) -> {
                throw new Unavailable("403");
              });
          stores.sleep(16);
          assertThat(store.ownFault()).as("while only its probes have failed").isEmpty();

          assertThatThrownBy(
                  () -> cluster.node("n0").call(() -> store.save("run", null, new byte[1])))
              .isInstanceOf(Unavailable.class);
          assertThat(store.ownFault()).as("while the catalog gets its ticks").isPresent();

          stores.isTicking = false;
          stores.sleep(40);
          assertThat(store.ownFault()).as("while the leader can't write either").isEmpty();

          stores.isTicking = true;
          stores.sleep(11);
          assertThat(store.ownFault()).isPresent();

          stores.routeBucketThrough((_, _, _) -> {});
          stores.sleep(6);
          assertThat(store.ownFault()).isEmpty();
        });
  }

  @Test
  void membersThatNeverBecomeReadyDoNotHoldUpCleanUp() {
    play(
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          var flags = new StoreSettings(3, SimulatedStores.FORTNIGHT, Duration.ZERO, 0);
          stores.open("a", "", "a", flags);
          stores.open("b", "", "b", flags);
          for (SimulatedNode node : cluster.nodes()) {
            var watch =
                new CoordinatorWatch(node.peers(), node.tasks(), () -> stores.isReady(node));
            node.serve(List.of(watch.endpoint()));
            watch.start();
          }

          run.delete();
          stores.sleep(60);

          assertThat(stores.objects()).isEmpty();
          assertThat(cluster.nodes())
              .filteredOn(node -> stores.isReady(node) && node.peers().isCoordinator())
              .extracting(SimulatedNode::id)
              .containsExactly("n0", "n1");
        });
  }

  @Test
  void aLostReportIsComputedAgainAtOnce() {
    play(
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          String check = run.publish();
          FileSlice report = run.check(check).report();
          stores.bucket().objects().put(report.file(), new byte[1]);
          SimulatedNode node = cluster.node("n1");
          assertThatThrownBy(() -> node.call(() -> stores.of(node).bytes(report)))
              .isInstanceOf(Unavailable.class);
          assertThat(run.check(check).report()).isNull();
          assertThat(run.check(check).hasJob()).isTrue();
        });
  }

  @Test
  void missingLogsAreReportedAndOutlastAnOutageAndAreLostOnlyAfterAnHour() {
    play(
        (cluster, stores) -> {
          RunClient back = stores.upload("back");
          RunClient repeated = stores.upload("repeated");
          RunClient lost = stores.upload("lost");
          byte[] saved = stores.bucket().objects().get(back.logsFile().name());
          stores.objects().forEach(stores.bucket().objects()::remove);
          assertThatThrownBy(back::assertReadable).isInstanceOf(Unavailable.class);
          cluster.clock().sleep(Duration.ofMinutes(45));
          assertThat(stores.lacking()).containsExactly("back", "lost", "repeated");

          stores.bucket().objects().put(back.logsFile().name(), saved);
          repeated.upload();
          cluster.clock().sleep(Duration.ofMinutes(45));
          back.assertReadable();
          repeated.assertReadable();
          assertThat(lost.row().orElseThrow().isLost()).isTrue();
          assertThat(stores.lacking()).isEmpty();
        });
  }

  @Test
  void anotherTarOfTheSameLogsDoesNotHastenTheirLoss() {
    play(
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          FileSlice logs = run.row().orElseThrow().logs();
          SimulatedNode node = cluster.node("n1");
          RunStore store = stores.of(node);
          stores.sleep(10);
          byte[] sound = stores.bucket().objects().put(logs.file(), new byte[RunClient.BYTES]);
          try (HashedFile other = store.scratch().write(out -> out.write(1))) {
            assertThatThrownBy(
                    () ->
                        node.call(
                            () -> {
                              node.catalog().barrier();
                              store.confirmTrace(logs, other);
                              return null;
                            }))
                .isInstanceOf(Unavailable.class);
          }
          stores.bucket().objects().put(logs.file(), sound);

          run.assertReadable();
        });
  }

  @Test
  void anOutageShowsWithoutAnyUpload() {
    play(
        (cluster, stores) -> {
          stores.routeBucketThrough(
              (_, _, _) -> {
                throw new Unavailable("down");
              });
          stores.sleep(10);
          assertThat(stores.of(cluster.node("n0")).status().unreachable()).isTrue();
          stores.routeBucketThrough((_, _, _) -> {});
          stores.sleep(10);
          assertThat(stores.of(cluster.node("n0")).status().unreachable()).isFalse();
        });
  }

  /** By the sweep's listing, every named object is missing, and there are many strays. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptyOrDisorderedListingChangesNothing(boolean empty) {
    SimulatedStores.play(
        1,
        Medium.BUCKET,
        3,
        Duration.ofHours(4),
        (cluster, stores) -> {
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 600; i++) {
            runs.add(stores.upload("run" + i));
          }
          stores.misleadListings(listing -> empty ? List.of() : listing.reversed());
          cluster.clock().sleep(Duration.ofMinutes(90));
          assertThat(stores.lacking()).isEmpty();
          assertThat(stores.of(cluster.node("n0")).status().setAside()).isZero();
          assertThat(stores.objects()).hasSameSizeAs(runs);
          runs.getFirst().assertReadable();
        });
  }

  private static void play(SimulatedStores.Scenario scenario) {
    SimulatedStores.play(2, Medium.BUCKET, 3, FORTNIGHT, scenario);
  }
}
