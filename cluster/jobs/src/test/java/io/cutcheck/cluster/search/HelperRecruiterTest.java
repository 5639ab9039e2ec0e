package io.cutcheck.cluster.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class HelperRecruiterTest {
  private static final SearchInvitation INVITATION =
      new SearchInvitation(
          "2.0", "run", Sha256.of(new byte[0]), "possibly true", Map.of(), "inf", 1);

  /**
   * Some peers decline, and the others accept but send back outcomes that have no sound checksum.
   */
  @Test
  void aDamagedOutcomeIsNeverBookedAndEveryHelperIsLetGo() {
    SimulatedCluster.playMany(
        500,
        cluster -> {
          SimulatedNode owner = cluster.start("owner", "");
          var helping = new TreeSet<String>();
          var unitsSent = new AtomicInteger();
          for (int i = 0; i < 6; i++) {
            String id = "n" + i;
            boolean idle = i == 0 || cluster.random().nextBoolean();
            cluster
                .start(id, "")
                .serve(
                    List.of(
                        PeerEndpoint.post(
                            "/peer/searches",
                            _ -> {
                              if (idle) {
                                helping.add(id);
                              }
                              return new SearchInvitation.Answer(idle, idle ? 1 : 0);
                            }),
                        PeerEndpoint.post(
                            "/peer/searches/{key}", _ -> "outcome " + unitsSent.incrementAndGet()),
                        PeerEndpoint.post("/peer/searches/{key}/end", _ -> helping.remove(id))));
          }
          cluster.clock().sleep(Duration.ofSeconds(1));
          var units = new PendingUnits(cluster.clock());
          List<PendingUnits.Entry> entries =
              Stream.generate(() -> units.post(new byte[1])).limit(20).toList();
          var recruiter = new HelperRecruiter(owner.peers(), owner.tasks(), units, INVITATION);
          for (int round = 0; round < 60; round++) {
            recruiter.invite();
            cluster.clock().sleep(Duration.ofMillis(50));
          }
          cluster.clock().sleep(Duration.ofSeconds(1));

          assertThat(unitsSent).hasPositiveValue();
          for (PendingUnits.Entry entry : entries) {
            assertThat(entry.outcome()).isEmpty();
            assertThat(units.poll()).as("it was given back").contains(entry);
          }
          units.close();
          recruiter.dismiss();
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(helping).isEmpty();
          assertThat(recruiter.working()).isZero();
        });
  }

  @Test
  void everyFlippedBitAndEveryTruncationOfAUnitIsNoticed() throws IOException {
    byte[] unit = "some unit".getBytes(UTF_8);
    byte[] sent = Checksummed.wrap(unit);
    assertThat(Checksummed.unwrap(sent)).isEqualTo(unit);
    for (int bit = 0; bit < 8 * sent.length; bit++) {
      byte[] flipped = sent.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      byte[] truncated = Arrays.copyOf(sent, bit / 8);
      assertThatThrownBy(() -> Checksummed.unwrap(flipped)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Checksummed.unwrap(truncated)).isInstanceOf(IOException.class);
    }
  }
}
