package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.cluster.NodeLimits;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.upload.LargerNodes;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import io.cutcheck.trace.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sound logs are not rejected because of the memory of the node that read them. */
@Isolated
class UnequalPeersTest {
  private static final Machine TINY = new Machine(1, 1000);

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
            cluster.start("large", "").serve(List.of(PeerEndpoint.post("/peer/uploads", failing)));
            cluster.clock().sleep(Duration.ofSeconds(1));

            assertThatExceptionOfType(Unavailable.class)
                .isThrownBy(() -> night.answerOf("n0", "run"));
          }
        });
  }

  @ParameterizedTest
  @MethodSource("smallMachines")
  void aRunIsNotTooLargeWhileTheNodeThatItFitsIsDownUnlessThatIsDrained(Machine small) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, small, SimulatedNight.PAYMENTS, 1)) {
            night.start("large", Machine.USUAL);
            cluster.clock().sleep(Duration.ofSeconds(1));
            assertThat(night.answerOf("n0", "first").kind()).isEqualTo(Kind.CREATED);
            night.worker("large").node().kill();
            cluster.clock().sleep(Duration.ofMinutes(15));
            // This process has never seen the large node.
            night.restart("n0");

            assertThatExceptionOfType(Unavailable.class)
                .isThrownBy(() -> night.answerOf("n0", "second"))
                .withMessageContaining("drain --server URL large");

            night.worker("n1").node().peers().setDraining(Set.of("large"));
            assertThat(night.answerOf("n1", "second").kind()).isEqualTo(Kind.REJECTED);
            night
                .rows()
                .catalog()
                .commit(
                    tx -> {
                      NodeLimits.TABLE.delete(tx, "large");
                      return null;
                    });
            assertThat(night.answerOf("n0", "second").kind()).isEqualTo(Kind.REJECTED);
          }
        });
  }

  static Stream<Machine> smallMachines() {
    return Stream.of(TINY, new Machine(1, 1L << 30, new Limits(1000, 9, 9, 1 << 30, 1 << 30)));
  }

  @Test
  void aRunIsTooLargeAtOnceIfTheNodeThatIsDownHasNoMoreOrCameBackWithLess() {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, TINY, SimulatedNight.PAYMENTS, 1)) {
            night.start("shrunk", Machine.USUAL).stop();
            night.start("shrunk", TINY).stop();
            cluster.clock().sleep(Duration.ofSeconds(1));

            assertThat(night.answerOf("n0", "run").kind()).isEqualTo(Kind.REJECTED);
          }
        });
  }

  @Test
  void aTarThatIsTooLongForThisNodeIsNotRejectedIfAnotherTakesIt() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var small = new Machine(1, 1L << 30, new Limits(1000, 9, 9, 1000, 1 << 30));
          try (var night = new SimulatedNight(cluster, 1, small, SimulatedNight.PAYMENTS, 1)) {
            LargerNodes larger = night.worker("n0").services().uploads().larger();
            larger.requireNoneTakes(1001);
            night.start("large", Machine.USUAL);

            assertThatExceptionOfType(Unavailable.class)
                .isThrownBy(() -> larger.requireNoneTakes(1001));
            larger.requireNoneTakes(Limits.DEFAULT.logBytes() + 1);
          }
        });
  }
}
