package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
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
          recordRuns(cluster);
          cluster.zooKeeper().loseReplies(0.05);
          // By run: whether its job must be open. A call that failed may have had either effect.
          var open = new TreeMap<String, Boolean>();
          for (int step = 0; step < 12; step++) {
            call(cluster, RUNS.get(random.nextInt(RUNS.size())), random.nextInt(3) > 0, open);
            injectFault(cluster);
            cluster.clock().sleep(Duration.ofMillis(random.nextLong(2000)));
          }
          heal(cluster);
          String lost = NODES.get(random.nextInt(NODES.size()));
          moved.addAndGet(cluster.node(lost).catalog().queues().length(lost));
          cluster.node(lost).kill();
          cluster.clock().sleep(Duration.ofSeconds(10));

          verify(
              cluster.nodes().stream()
                  .filter(SimulatedNode::isRunning)
                  .findFirst()
                  .orElseThrow()
                  .catalog(),
              lost,
              open);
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
          recordRuns(cluster);
          SimulatedNode reader = cluster.node("a");
          Catalog catalog = reader.catalog();
          RunEntry run = catalog.runs().read("r0");
          String owner = run.record().replicas().getLast();
          var id = new CheckId("r0", "suite");
          catalog
              .change(run)
              .add(id, CheckRecord.pending(null, new JobClaim(owner, JobOrigin.UPLOAD, 1, null)))
              .commit();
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
          assertThat(catalog.checks().read(id).orElseThrow().record().claim().owner())
              .isEqualTo(owner);

          cluster.node(owner).pause();
          cluster.clock().sleep(Duration.ofSeconds(4));
          assertThat(reader.peers().find(owner)).as("it is still a member").isPresent();
          assertThat(catalog.checks().read(id).orElseThrow().record().claim().owner())
              .isNotEqualTo(owner);
        });
  }

  private static void start(SimulatedCluster cluster, String id) throws InterruptedException {
    SimulatedNode node = cluster.start(id, "");
    new JobTakeover(node.catalog(), node.peers(), owners(node), new SimpleMeterRegistry())
        .start(node.tasks());
  }

  private static OwnerSelector owners(SimulatedNode node) {
    return new OwnerSelector(node.peers(), run -> run.record().replicas(), node.tasks().random());
  }

  private static void recordRuns(SimulatedCluster cluster) throws IOException {
    Catalog catalog = cluster.node("a").catalog();
    catalog.open();
    catalog.suites().put("suite", SUITE);
    for (String run : RUNS) {
      var replicas = new ArrayList<>(NODES);
      replicas.remove(cluster.random().nextInt(replicas.size()));
      var record =
          new RunRecord(Sha256.of(new byte[0]), replicas, List.of(), 1, 1, 1, true, "", 0, 0);
      assertThat(catalog.change(catalog.runs().read(run)).put(record).commit()).isTrue();
    }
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
            catalog.catchUp();
            return submit
                ? new JobSubmitter(catalog, owners(node), 0, cluster.clock())
                    .check(List.of(run), "suite")
                : new JobCanceller(catalog, node.peers(), new SuiteCache(catalog))
                    .cancel(List.of(new CheckId(run, "suite")));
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
    cluster.zooKeeper().loseReplies(0);
    cluster.network().heal();
    for (SimulatedNode node : cluster.nodes()) {
      revive(cluster, node);
    }
    cluster.clock().sleep(Duration.ofSeconds(2));
  }

  private static void verify(Catalog catalog, String lost, Map<String, Boolean> open)
      throws IOException {
    catalog.catchUp();
    var queued = new TreeMap<String, List<String>>();
    for (String owner : catalog.queues().owners()) {
      catalog
          .queues()
          .of(owner)
          .forEach(
              job -> queued.computeIfAbsent(job.id().run(), _ -> new ArrayList<>()).add(owner));
    }
    for (String run : RUNS) {
      CheckRecord check =
          catalog.checks().read(new CheckId(run, "suite")).map(CheckEntry::record).orElse(null);
      boolean hasJob = check != null && !check.finished();
      assertThat(hasJob).as("%s has a job", run).isEqualTo(open.getOrDefault(run, hasJob));
      if (hasJob) {
        assertThat(queued.get(run)).containsExactly(check.claim().owner());
        assertThat(check.claim().owner())
            .isNotEqualTo(lost)
            .isIn(catalog.runs().read(run).record().replicas());
        assertThat(check.hasCancelledVerdicts()).isFalse();
      } else {
        assertThat(queued).doesNotContainKey(run);
        assertThat(check == null ? "cc" : check.statuses()).isEqualTo("cc");
      }
    }
  }
}
