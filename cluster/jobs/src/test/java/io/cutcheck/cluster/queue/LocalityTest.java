package io.cutcheck.cluster.queue;

import static io.cutcheck.cluster.queue.FixedRoute.KEEPERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.queue.SimulatedFarm.Done;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes without workers should check the runs that they hold, and not idle for the sake of it. */
@Isolated
class LocalityTest {
  private static final int NODES = 30;
  private static final int SECONDS = 60;
  private static final int BACKLOG = 3000;

  private QueueRelay leader;

  /** The clients keep so many runs for each node stored and undecided. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void busyNodesCheckWhatTheyHold(int openANode) {
    SimulatedCluster.play(
        0,
        cluster -> {
          var farm = new SimulatedFarm(cluster);
          Map<String, ModelWorker> models = start(cluster, farm);
          var names = new ArrayList<>(models.keySet());
          var replicas = new HashMap<CheckId, List<String>>();
          var isLocal = new HashMap<CheckId, Boolean>();
          farm.sleep(10);
          double from = farm.now() + 20;
          for (; farm.now() < from + SECONDS; farm.sleep(0.1)) {
            while (replicas.size() - farm.done.size() < openANode * NODES) {
              Collections.shuffle(names, cluster.random());
              List<String> three = List.copyOf(names.subList(0, 3));
              replicas.put(farm.send("night", cluster.random().nextDouble(3, 5), 0, three), three);
            }
            for (String name : farm.now() < from ? List.<String>of() : names) {
              for (HeldJob job : models.get(name).held()) {
                isLocal.put(job.check(), replicas.get(job.check()).contains(name));
              }
            }
          }
          List<Done> done = farm.done.stream().filter(it -> it.doneAt() > from).toList();

          assertThat(done.stream().mapToDouble(Done::seconds).sum())
              .isGreaterThan(0.97 * SECONDS * NODES);
          assertThat(Collections.frequency(isLocal.values(), true))
              .isGreaterThan(isLocal.size() * 9 / 10);
          assertThat(done).allMatch(it -> it.doneAt() - it.sentAt() < 8 * openANode);
          assertThat(farm.begun).doesNotHaveDuplicates();
        });
  }

  @Test
  void aRunWhoseReplicasAreFullGoesToAnIdleNode() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var farm = new SimulatedFarm(cluster);
          List<String> one = List.of(start(cluster, farm).firstEntry().getKey());
          farm.sleep(10);
          for (int job = 0; job < 2 * NODES; job++) {
            farm.send("night", 10, 0, one);
          }
          farm.sleep(23);

          assertThat(farm.done).hasSize(2 * NODES);
        });
  }

  /** Nodes then have room that nothing fills, which is no reason to read further. */
  @Test
  void aRunThatWaitsForItsReplicaHasNoBacklogReadIntoMemory() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var farm = new SimulatedFarm(cluster);
          var names = List.copyOf(start(cluster, farm).keySet());
          farm.sleep(10);
          for (int job = 0; job < BACKLOG; job++) {
            farm.send("night", 4, 0, List.of(names.get(job % NODES)));
          }
          farm.sleep(5);
          for (int job = 0; job < 8; job++) {
            farm.send("review", 4, 0, names.subList(0, 1));
          }
          farm.sleep(20);

          assertThat(farm.done).filteredOn(it -> it.batch().equals("review")).hasSize(8);
          assertThat(
                  FieldSupport.EXTRACTION.fieldValue("desk.queue", LeaseQueue.class, leader).size())
              .isLessThan(BACKLOG / 2);
        });
  }

  private SequencedMap<String, ModelWorker> start(SimulatedCluster cluster, SimulatedFarm farm)
      throws InterruptedException {
    var models = new LinkedHashMap<String, ModelWorker>();
    for (int at = 0; at < KEEPERS + NODES; at++) {
      SimulatedNode node = cluster.start("n" + at, "");
      var relay =
          new QueueRelay(
              node.catalog(), node.peers(), new FixedRoute(at), bytes -> bytes, node.tasks());
      relay.start();
      leader = at == 0 ? relay : leader;
      if (at < KEEPERS) {
        node.serve(relay.endpoints());
      } else {
        var model = new ModelWorker(farm, node.tasks());
        models.put(node.id(), model);
        new LeaseLoop(node.id(), relay, model, model, () -> false, node.tasks())
            .start(() -> Optional.of(new Capacity(Capacity.Kind.NODE, 1, 1000, false)));
      }
    }
    return models;
  }
}
