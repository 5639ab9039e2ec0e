package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class UploadBacklogTest {
  private static final long BYTES = 24_000_000;

  @Test
  void theWaitFollowsThePaceAtWhichUploadsWereStored() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          var backlog = new UploadBacklog(cluster.clock());
          for (int upload = 0; upload < 30; upload++) {
            try (var place = backlog.enter(BYTES)) {
              cluster.clock().sleep(Duration.ofMinutes(1)); // Its client is slow.
              place.received();
              cluster.clock().sleep(Duration.ofSeconds(4));
            }
          }
          assertThat(backlog.expectedWait()).isZero();
          backlog.enter(BYTES);
          backlog.enter(BYTES);
          assertThat(backlog.expectedWait().toMillis()).isBetween(7900L, 8100L);
        });
  }

  @Test
  void aNodeThatStoresNothingIsBehindWhateverItsPaceWas() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          var backlog = new UploadBacklog(cluster.clock());
          try (var place = backlog.enter(100)) {
            place.received();
            cluster.clock().sleep(Duration.ofSeconds(5));
            assertThat(backlog.expectedWait().toSeconds()).isEqualTo(5);
          }
          assertThat(backlog.expectedWait()).isZero();
        });
  }
}
