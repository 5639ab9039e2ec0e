package io.cutcheck.cluster.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the keepers are asked must not grow with the cluster. */
@Isolated
class QueueTrafficTest {
  private static final int KEEPERS = 5;
  private static final int SECONDS = 30;

  /** The second has a worker's calls come as fast as they can, as if it were always busy. */
  @ParameterizedTest
  @CsvSource({"90, 4, false", "90, 1, true", "400, 1, false"})
  void aKeeperGetsAtMostAHundredRequestsASecond(int nodes, int workersANode, boolean restless) {
    SimulatedCluster.play(
        0,
        cluster -> {
          var requests = new AtomicIntegerArray(KEEPERS);
          var loops = new ArrayList<LeaseLoop>();
          var relays = new ArrayList<QueueRelay>();
          for (int at = 0; at < KEEPERS + nodes; at++) {
            SimulatedNode node = cluster.start("n" + at, "");
            var relay =
                new QueueRelay(
                    node.catalog(), node.peers(), new FixedRoute(at), bytes -> bytes, node.tasks());
            relays.add(relay);
            if (at < KEEPERS) {
              node.serve(counting(relay.endpoints(), requests, at));
            }
            relay.start();
            for (int worker = 0; at >= KEEPERS && worker < workersANode; worker++) {
              var model = new ModelWorker(null, node.tasks());
              loops.add(
                  new LeaseLoop(at + "-" + worker, relay, model, model, () -> false, node.tasks()));
              loops
                  .getLast()
                  .start(() -> Optional.of(new Capacity(Capacity.Kind.WORKER, 1, 1, false)));
            }
          }
          cluster.clock().sleep(Duration.ofSeconds(15));
          IntStream.range(0, KEEPERS).forEach(keeper -> requests.set(keeper, 0));

          for (int step = 0; step < 10 * SECONDS; step++) {
            loops.stream().filter(_ -> restless).forEach(LeaseLoop::callSoon);
            cluster.clock().sleep(Duration.ofMillis(100));
            assertThat(step % 10 > 0 || relays.getFirst().workers() == loops.size())
                .as("all are heard")
                .isTrue();
          }

          System.out.printf(
              "%d nodes, %d workers: %s requests in %d s%n",
              nodes, loops.size(), requests, SECONDS);
          assertThat(IntStream.range(0, KEEPERS).map(requests::get).max().orElseThrow())
              .isBetween(1, 100 * SECONDS);
        });
  }

  private static List<PeerEndpoint> counting(
      List<PeerEndpoint> endpoints, AtomicIntegerArray requests, int keeper) {
    return endpoints.stream()
        .map(
            it ->
                PeerEndpoint.post(
                    it.pattern(),
                    call -> {
                      requests.incrementAndGet(keeper);
                      return it.handler().handle(call);
                    }))
        .toList();
  }

  /** The first node leads. */
  private record FixedRoute(int node) implements LeaderRoute {
    @Override
    public Optional<Object> term() {
      return Optional.<Object>of(this).filter(_ -> node == 0);
    }

    @Override
    public Optional<String> next() {
      return Optional.of("n" + (isKeeper() ? 0 : node % KEEPERS)).filter(_ -> node > 0);
    }

    @Override
    public boolean isKeeper() {
      return node < KEEPERS;
    }
  }
}
