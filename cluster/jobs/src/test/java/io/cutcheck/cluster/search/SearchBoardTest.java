package io.cutcheck.cluster.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SearchBoardTest {
  private static final SearchInvitation INVITATION =
      new SearchInvitation(
          "2.0", "run", Sha256.of(new byte[0]), "possibly true", Map.of(), "inf", 1);

  /**
   * The helpers send back outcomes that have no sound checksum. The owner is a node or a worker.
   */
  @Test
  void aDamagedOutcomeIsNeverBookedAndEveryHelperIsLetGo() {
    SimulatedCluster.playMany(
        500,
        cluster -> {
          SimulatedNode host = cluster.start("host", "");
          var board = new SearchBoard(host.peers(), host.tasks());
          var job = new CheckId(1, "run", "suite@v1");
          var units = new PendingUnits(cluster.clock());
          List<PendingUnits.Entry> entries =
              Stream.generate(() -> units.post(new byte[1])).limit(20).toList();
          SearchHelpers.Source source =
              cluster.random().nextBoolean()
                  ? board
                  : RelayedHelpers.through(() -> board, host.tasks());
          SearchHelpers helpers = source.of("s", job, INVITATION, units);
          cluster.clock().sleep(Duration.ofMillis(10));
          var helping = new TreeSet<Long>();
          var damaged = new AtomicInteger();
          var asking = new AtomicBoolean(true);
          for (long helper = cluster.random().nextInt(6); helper >= 0; helper--) {
            long id = helper;
            helping.add(id);
            host.tasks()
                .once(
                    "helping",
                    () -> {
                      for (long unit = 0;
                          helping.contains(id);
                          cluster.clock().sleep(Duration.ofMillis(100))) {
                        if (!asking.get()) {
                          continue;
                        }
                        try {
                          SearchHost.Reply reply =
                              board.send(
                                  new SearchHost.Message(
                                      SearchHost.Kind.NEXT,
                                      "s",
                                      job,
                                      null,
                                      id,
                                      1,
                                      unit,
                                      new byte[9 + (int) id]));
                          unit = reply.unit();
                          helping.removeIf(it -> it == id && reply.host() == null);
                        } catch (IOException e) {
                          damaged.incrementAndGet();
                        }
                      }
                    });
          }
          cluster.clock().sleep(Duration.ofSeconds(3));

          assertThat(damaged).hasPositiveValue();
          assertThat(helpers.state().helpers()).isEqualTo(helping.size());
          assertThat(
                  board
                      .send(
                          SearchHost.Message.of(
                              SearchHost.Kind.JOIN, "s", new CheckId(2, "other", "suite@v1")))
                      .invitation())
              .isNull();
          asking.set(false);
          cluster.clock().sleep(Duration.ofSeconds(1));
          for (PendingUnits.Entry entry : entries) {
            assertThat(entry.outcome()).isEmpty();
            assertThat(units.poll()).as("it was given back").contains(entry);
          }
          asking.set(true);
          helpers.dismiss();
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(helping).isEmpty();
          assertThat(entries).allMatch(entry -> entry.outcome().isEmpty());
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
