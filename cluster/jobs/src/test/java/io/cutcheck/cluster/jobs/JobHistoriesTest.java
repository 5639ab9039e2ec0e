package io.cutcheck.cluster.jobs;

import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.AskCheck;
import io.cutcheck.cluster.catalog.check.CancelCheck;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Submitting, cancelling and taking over jobs, while nodes, links and ZooKeeper fail. */
@Isolated
class JobHistoriesTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d");
  private static final List<String> RUNS = List.of("r0", "r1", "r2", "r3", "r4");
  private static final String SUITE = "[p]\nquery = 'possibly true'\n[q]\nquery = 'possibly false'";

  @Test
  void everyAcknowledgedJobEndsInOneQueueOfALiveReplicaAndACancelledOneInNone() {
    var moved = new AtomicInteger();
    SimulatedCluster.playMany(
        2000,
        cluster -> {
          RandomGenerator random = cluster.random();
          for (String id : NODES) {
            start(cluster, id);
          }
          RowFixtures rows = recordRuns(cluster);
          cluster.keepers().loseAnswers(0.05);
          // By run: whether its job must be open. A call that failed may have had either effect.
          var open = new TreeMap<String, Boolean>();
          for (int step = 0; step < 12; step++) {
            call(cluster, RUNS.get(random.nextInt(RUNS.size())), random.nextInt(3) > 0, open);
            injectFault(cluster);
            cluster.clock().sleep(Duration.ofMillis(random.nextLong(2000)));
          }
          heal(cluster);
          String lost = NODES.get(random.nextInt(NODES.size()));
          moved.addAndGet(rows.jobsOf(lost).size());
          cluster.node(lost).kill();
          cluster.clock().sleep(Duration.ofSeconds(10));

          verify(rows, lost, open);
        });
    assertThat(moved).as("jobs that had to be taken over").hasPositiveValue();
  }

  @Test
  void aFirstCheckLeavesASilentOwnerBeforeItsSessionEndsAndStaysWithABusyOne() {
    SimulatedCluster.playMany(
        100,
        cluster -> {
          for (String id : NODES) {
            start(cluster, id);
          }
          RowFixtures rows = recordRuns(cluster);
          SimulatedNode reader = cluster.node("a");
          String owner = rows.replicasOf("r0").getLast();
          CheckId id = rows.assign("r0", "suite", claim(owner, JobOrigin.UPLOAD, 1, null));
          reader
              .tasks()
              .repeat(
                  "a client waits",
                  Duration.ofMillis(100),
                  () -> reader.peers().find(owner).ifPresent(reader.peers()::knock));

          for (int pause = 0; pause < 10; pause++) {
            cluster.node(owner).pause();
            cluster.clock().sleep(Duration.ofMillis(1500));
            cluster.node(owner).resume();
            cluster.clock().sleep(Duration.ofMillis(500));
          }
          assertThat(rows.check(id).claim().owner()).isEqualTo(owner);

          cluster.node(owner).pause();
          cluster.clock().sleep(Duration.ofSeconds(4));
          assertThat(reader.peers().find(owner)).as("it is still a member").isPresent();
          assertThat(rows.check(id).claim().owner()).isNotEqualTo(owner);
        });
  }

  private static void start(SimulatedCluster cluster, String id) throws InterruptedException {
    SimulatedNode node = cluster.start(id, "");
    new JobTakeover(node.catalog(), node.peers(), owners(node), new SimpleMeterRegistry())
        .start(node.tasks());
  }

  private static OwnerSelector owners(SimulatedNode node) {
    return new OwnerSelector(node.peers(), FileRow::replicas, node.tasks().random());
  }

  private static RowFixtures recordRuns(SimulatedCluster cluster) throws IOException {
    cluster.keepers().recordMembersOf(cluster.zooKeeper());
    var rows = new RowFixtures(cluster.keepers().catalog());
    rows.addSuite("suite", SUITE, 2);
    for (String run : RUNS) {
      var replicas = new ArrayList<>(NODES);
      replicas.remove(cluster.random().nextInt(replicas.size()));
      rows.addRun(run, replicas);
    }
    return rows;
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

  private static void injectFault(SimulatedCluster cluster) throws InterruptedException {
    RandomGenerator random = cluster.random();
    SimulatedNode node = cluster.node(NODES.get(random.nextInt(NODES.size())));
    cluster.zooKeeper().setDown(random.nextInt(10) == 0);
    switch (random.nextInt(6)) {
      case 0 -> node.kill();
      case 1 -> node.pause();
      case 2 -> cluster.network().cut(node.id(), NODES.get(random.nextInt(NODES.size())));
      case 3 ->
          cluster.nodes().stream()
              .filter(SimulatedNode::isRunning)
              .forEach(other -> other.peers().all().forEach(other.peers()::knock));
      default -> revive(cluster, node);
    }
  }

  private static void revive(SimulatedCluster cluster, SimulatedNode node)
      throws InterruptedException {
    if (node.isKilled()) {
      start(cluster, node.id());
    } else {
      node.resume();
    }
  }

  private static void heal(SimulatedCluster cluster) throws InterruptedException {
    cluster.zooKeeper().setDown(false);
    cluster.keepers().loseAnswers(0);
    cluster.network().heal();
    for (SimulatedNode node : cluster.nodes()) {
      revive(cluster, node);
    }
    cluster.clock().sleep(Duration.ofSeconds(2));
  }

  private static void verify(RowFixtures rows, String lost, Map<String, Boolean> open) {
    assertThat(rows.catalog().inspect(Recount::problems)).isEmpty();
    for (String run : RUNS) {
      var id = new CheckId(rows.run(run).id(), run, "suite@v1");
      CheckRow check = rows.catalog().inspect(all -> CheckTable.get(all, id)).orElse(null);
      List<String> queues = NODES.stream().filter(node -> rows.jobsOf(node).contains(id)).toList();
      boolean hasJob = check != null && check.hasJob();
      assertThat(hasJob).as("%s has a job", run).isEqualTo(open.getOrDefault(run, hasJob));
      if (hasJob) {
        assertThat(queues).containsExactly(check.claim().owner());
        assertThat(check.claim().owner()).isNotEqualTo(lost).isIn(rows.replicasOf(run));
        assertThat(check.statuses()).isEqualTo("rr");
      } else {
        assertThat(queues).isEmpty();
        assertThat(check == null ? "cc" : check.statuses()).isEqualTo("cc");
      }
    }
  }
}
