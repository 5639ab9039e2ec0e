package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.node.StartDrain;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.upload.LargerNodes;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import io.cutcheck.trace.Limits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Sound logs are not rejected because of the memory of the node that read them. */
@Isolated
class UnequalPeersTest {
  private static final Machine TINY = new Machine(1, 1000);

  @Test
  void aRunIsNotTooLargeWhileTheNodeThatItFitsIsDownUnlessThatIsDrained() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, TINY, SimulatedNight.PAYMENTS, 1)) {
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

            drainLarge(night);
            assertThat(night.answerOf("n1", "second").kind()).isEqualTo(Kind.REJECTED);
            assertThat(night.answerOf("n0", "third").kind()).isEqualTo(Kind.REJECTED);
          }
        });
  }

  @Test
  void aRunIsWithinTheCountsThatAnyNodeAllowsThoughThatIsDownUnlessItIsDrained() {
    var small = new Machine(1, 1L << 30, new Limits(1000, 9, 9, 1 << 30, 1 << 30));
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, small, SimulatedNight.PAYMENTS, 1)) {
            night.start("large", Machine.USUAL).node().kill();
            cluster.clock().sleep(Duration.ofMinutes(1));
            assertThat(night.answerOf("n0", "first").kind()).isEqualTo(Kind.CREATED);
            drainLarge(night);
            assertThat(night.answerOf("n0", "second").kind()).isEqualTo(Kind.REJECTED);
          }
        });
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

  private static void drainLarge(SimulatedNight night) throws Unavailable {
    List<String> large = List.of("large");
    night
        .rows()
        .catalog()
        .execute(new StartDrain(night.rows().now(), large, large, List.of("n0", "n1", "n2"), 3));
  }
}
