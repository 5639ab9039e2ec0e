package io.cutcheck.cluster.queue;

import static org.assertj.core.api.Assertions.assertThat;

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
  private static final int KEEPERS = FixedRoute.KEEPERS;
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

  /** Jobs of 5 s are full-size runs, and those of 0.2 s small ones on a cold node. */
  @ParameterizedTest
  @CsvSource({"200, 5, 60", "200, 0.2, 8"})
  void hundredsOfNodesWithoutWorkersAreKeptBusy(int nodes, double jobSeconds, int seconds) {
    SimulatedCluster.play(
        0,
        cluster -> {
          var farm = new SimulatedFarm(cluster);
          var requests = new AtomicIntegerArray(KEEPERS);
          for (int at = 0; at < KEEPERS + nodes; at++) {
            SimulatedNode node = cluster.start("n" + at, "");
            var relay =
                new QueueRelay(
                    node.catalog(), node.peers(), new FixedRoute(at), bytes -> bytes, node.tasks());
            relay.start();
            if (at < KEEPERS) {
              node.serve(counting(relay.endpoints(), requests, at));
            } else {
              var model = new ModelWorker(farm, node.tasks());
              new LeaseLoop(node.id(), relay, model, model, () -> false, node.tasks())
                  .start(() -> Optional.of(new Capacity(Capacity.Kind.NODE, 1, 1000, false)));
            }
          }
          farm.sleep(30);
          for (int job = 0; job < nodes * (2 * seconds / jobSeconds + 2); job++) {
            farm.send("night", jobSeconds * cluster.random().nextDouble(0.5, 1.5));
          }
          farm.sleep(seconds / 2.0);
          IntStream.range(0, KEEPERS).forEach(keeper -> requests.set(keeper, 0));
          farm.done.clear();
          farm.sleep(seconds);

          double used = farm.done.stream().mapToDouble(it -> it.seconds()).sum() / seconds / nodes;
          System.out.printf(
              "%d nodes, jobs of %s s: %.2f is used, with %s requests in %d s%n",
              nodes, jobSeconds, used, requests, seconds);
          assertThat(used).isGreaterThan(0.9);
          assertThat(farm.begun).doesNotHaveDuplicates();
          assertThat(IntStream.range(0, KEEPERS).map(requests::get).max().orElseThrow())
              .isBetween(1, 100 * seconds);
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
}
