package io.cutcheck.cluster.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Submitting, cancelling and leasing jobs, while nodes, links and ZooKeeper fail. */
@Isolated
class JobHistoriesTest {
  private static final List<String> NODES = List.of("k0", "k1", "k2", "w0", "w1", "w2");
  private static final List<String> RUNS = List.of("r0", "r1", "r2", "r3", "r4");

  @Test
  void everyAcknowledgedJobEndsWithALiveWorkerAndACancelledOneWithNone() {
    var moved = new AtomicInteger();
    SimulatedCluster.playMany(
        2000,
        cluster -> {
          RandomGenerator random = cluster.random();
          var farm = new SimulatedFarm(cluster, 4);
          RUNS.forEach(run -> farm.rows.addRun(run, List.of()));
          cluster.keepers().loseAnswers(0.05);
          // By run: whether its job must be open. A call that failed may have had either effect.
          var open = new TreeMap<String, Boolean>();
          for (int step = 0; step < 12; step++) {
            call(cluster, RUNS.get(random.nextInt(RUNS.size())), random.nextInt(3) > 0, open);
            injectFault(cluster, farm);
            cluster.clock().sleep(Duration.ofMillis(random.nextLong(2000)));
          }
          heal(cluster, farm);
          String lost = NODES.get(random.nextInt(NODES.size()));
          moved.addAndGet(
              farm.workers.containsKey(lost) ? farm.workers.get(lost).held().size() : 0);
          cluster.node(lost).kill();
          cluster.clock().sleep(Duration.ofSeconds(10));

          verify(farm, open);
        });
    assertThat(moved).as("jobs that had to be taken over").hasPositiveValue();
  }

  @Test
  void aFirstCheckLeavesASilentWorkerAndStaysWithABusyOne() {
    SimulatedCluster.playMany(
        100,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 3);
          CheckId id = farm.send("night", 1000);
          farm.sleep(1);
          String owner = farm.holdersOf(id).getFirst();

          for (int pause = 0; pause < 10; pause++) {
            cluster.node(owner).pause();
            cluster.clock().sleep(Duration.ofMillis(1500));
            cluster.node(owner).resume();
            cluster.clock().sleep(Duration.ofMillis(500));
          }
          assertThat(farm.holdersOf(id)).containsExactly(owner);

          cluster.node(owner).pause();
          cluster.clock().sleep(Duration.ofMillis(2500));
          assertThat(farm.holdersOf(id)).hasSize(1).doesNotContain(owner);
        });
  }

  private static void call(
      SimulatedCluster cluster, String run, boolean submit, Map<String, Boolean> open)
      throws InterruptedException {
    SimulatedNode node = cluster.node(NODES.get(cluster.random().nextInt(NODES.size())));
    if (!node.isRunning()) {
      return;
    }
    Catalog catalog = node.catalog();
    open.remove(run);
    try {
      node.call(
          () -> {
            Call call = Call.at(catalog.barrier());
            return submit
                ? catalog.execute(new AskCheck(call, run, "suite"))
                : catalog.execute(new CancelCheck(call, run, "suite"));
          });
      open.put(run, submit);
    } catch (IOException unknown) {
      // The client would repeat it.
    }
  }

  private static void injectFault(SimulatedCluster cluster, SimulatedFarm farm)
      throws InterruptedException {
    RandomGenerator random = cluster.random();
    SimulatedNode node = cluster.node(NODES.get(random.nextInt(NODES.size())));
    cluster.zooKeeper().setDown(random.nextInt(10) == 0);
    switch (random.nextInt(6)) {
      case 0 -> node.kill();
      case 1 -> node.pause();
      case 2 -> cluster.network().cut(node.id(), NODES.get(random.nextInt(NODES.size())));
      case 3 -> cluster.leadership().leader().ifPresent(cluster.leadership()::elect);
      default -> revive(farm, node);
    }
  }

  private static void revive(SimulatedFarm farm, SimulatedNode node) throws InterruptedException {
    if (node.isKilled()) {
      farm.start(node.id());
    } else {
      node.resume();
    }
  }

  private static void heal(SimulatedCluster cluster, SimulatedFarm farm)
      throws InterruptedException {
    cluster.zooKeeper().setDown(false);
    cluster.keepers().loseAnswers(0);
    cluster.network().heal();
    for (SimulatedNode node : cluster.nodes()) {
      revive(farm, node);
    }
    cluster.clock().sleep(Duration.ofSeconds(2));
  }

  private static void verify(SimulatedFarm farm, Map<String, Boolean> open) {
    RowFixtures rows = farm.rows;
    assertThat(rows.catalog().inspect(Recount::problems)).isEmpty();
    for (String run : RUNS) {
      var id = new CheckId(rows.run(run).id(), run, "suite@v1");
      CheckRow check = rows.catalog().inspect(all -> CheckTable.get(all, id)).orElse(null);
      List<String> queues = farm.holdersOf(id);
      boolean hasJob = check != null && check.hasJob();
      assertThat(hasJob).as("%s has a job", run).isEqualTo(open.getOrDefault(run, hasJob));
      if (hasJob) {
        assertThat(queues).hasSize(1);
        assertThat(rows.jobs()).containsOnlyOnce(id);
        assertThat(check.statuses()).isEqualTo("rr");
      } else {
        assertThat(queues).isEmpty();
        assertThat(check == null ? "cc" : check.statuses()).isEqualTo("cc");
      }
    }
  }
}
