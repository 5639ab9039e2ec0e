package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.upload.UploadForwarder;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sound logs are not rejected because of the version or the memory of the node that read them. */
@Isolated
class UnequalPeersTest {
  private static final Machine TINY = new Machine(1, 1000);

  private final AtomicInteger offers = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAnOldPeerCannotReadIsReadByThisVersion(boolean draining) {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SimulatedNight.PAYMENTS, 1)) {
            String problems = "[{\"code\":\"malformed\",\"message\":\"a map is no value\"}]";
            startOld(cluster, Kind.REJECTED, problems);
            // A node passes uploads on until it has warmed up, which this one never begins.
            night.startUnready("cold");
            night.worker("cold").node().peers().setDraining(draining ? Set.of("cold") : Set.of());

            assertThat(night.answerOf("cold", "run").kind()).isEqualTo(Kind.CREATED);
            assertThat(offers).hasValue(1);
          }
        });
  }

  @Test
  void anOldPeerIsTriedThoughItDoesNotSayHowMuchMemoryItHas() {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 1, TINY, SimulatedNight.PAYMENTS, 1)) {
            assertThat(night.answerOf("n0", "run").kind()).isEqualTo(Kind.REJECTED);

            startOld(cluster, Kind.CREATED, "null");

            assertThat(night.answerOf("n0", "run").kind()).isEqualTo(Kind.CREATED);
          }
        });
  }

  @Test
  void aRunIsNotTooLargeWhileAPeerFailsToSayHowMuchMemoryItHas() {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 1, TINY, SimulatedNight.PAYMENTS, 1)) {
            PeerEndpoint.Handler failing =
                _ -> {
                  throw new Unavailable("not now");
                };
            cluster
                .start("large", "")
                .serve(List.of(PeerEndpoint.get(UploadForwarder.MEMORY_PATH, failing)));
            cluster.clock().sleep(Duration.ofSeconds(1));

            assertThatExceptionOfType(Unavailable.class)
                .isThrownBy(() -> night.answerOf("n0", "run"));
          }
        });
  }

  /** A peer that is the idlest of all, and gives this answer to every upload. */
  private void startOld(SimulatedCluster cluster, Kind kind, String problems)
      throws IOException, InterruptedException {
    var receipt = new UploadReceipt(kind, HttpJson.MAPPER.readTree(problems), null);
    SimulatedNode old = cluster.start("old", "");
    old.serve(
        List.of(
            PeerEndpoint.get("/peer/backlog", _ -> -1L),
            PeerEndpoint.post(
                "/peer/uploads",
                _ -> {
                  offers.incrementAndGet();
                  return receipt;
                })));
    cluster.clock().sleep(Duration.ofSeconds(1));
  }
}
