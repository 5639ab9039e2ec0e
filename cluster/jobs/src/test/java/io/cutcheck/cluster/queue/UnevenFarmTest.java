package io.cutcheck.cluster.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that hang, crawl, fail or are too small, and still report good health. */
@Isolated
class UnevenFarmTest {
  private static final Capacity NODE = new Capacity(Capacity.Kind.NODE, 1, 5000, false);
  private static final Capacity WORKER = new Capacity(Capacity.Kind.WORKER, 1, 5000, false);

  @ParameterizedTest
  @EnumSource(names = {"STUCK", "RUNNING", "LONG", "ENDING"})
  void aSparedNodeTakesOverFromWorkersThatHang(HeldJob.Phase phase) {
    assertThatTheNodeTakesOver(worker -> worker.hangsIn = phase);
  }

  @Test
  void andFromWorkersThatCrawl() {
    assertThatTheNodeTakesOver(
        worker -> {
          worker.speed = 0.001;
          worker.notices = false;
        });
  }

  private static void assertThatTheNodeTakesOver(Consumer<ModelWorker> fault) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 6);
          farm.workers.values().forEach(fault);
          farm.start("node", NODE);
          farm.sleep(1);
          for (int at = 0; at < 20; at++) {
            farm.send("night", 1);
          }
          farm.sleep(45);
          assertThat(farm.done).hasSize(20);
        });
  }

  @Test
  void aJobThatIsLateOnTwoWorkersTriesNoThird() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 10);
          farm.workers.values().forEach(worker -> worker.hangsIn = HeldJob.Phase.RUNNING);
          farm.start("node", NODE);
          farm.sleep(1);
          CheckId job = farm.send("night", 1);
          farm.finish();
          assertThat(farm.begun).containsExactly(job, job, job);
        });
  }

  @Test
  void whereAllCrawlAJobEndsWithAtMostTwoMachinesAtIt() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 6);
          for (ModelWorker worker : farm.workers.values()) {
            worker.speed = 0.1;
            worker.notices = false;
          }
          CheckId job = farm.send("night", 10);
          while (farm.now() < 102) {
            farm.sleep(1);
            // One that is relieved hears of it a moment after the next has begun.
            int holders = farm.holdersOf(job).size();
            farm.sleep(1);
            assertThat(Math.min(holders, farm.holdersOf(job).size())).isLessThan(3);
          }
          assertThat(farm.done).hasSize(1);
        });
  }

  @Test
  void aLateJobNeedsNoIdleMachine() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 2);
          CheckId first = farm.send("night", 1);
          farm.sleep(0.5);
          farm.workers.get(farm.holdersOf(first).getFirst()).hangsIn = HeldJob.Phase.RUNNING;
          farm.offer(3, () -> 1, 15);
          assertThat(farm.finished).contains(first);
        });
  }

  @Test
  void nodesLeaveEveryJobToSoundWorkersHoweverLongTheBacklog() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 2);
          farm.start("node", NODE);
          farm.sleep(1);
          List<CheckId> jobs = Stream.generate(() -> farm.send("night", 15)).limit(8).toList();
          while (farm.done.size() < jobs.size()) {
            assertThat(farm.workers.get("node").held()).isEmpty();
            farm.sleep(0.2);
          }
          assertThat(farm.begun).doesNotHaveDuplicates();
        });
  }

  @Test
  void aMachineThatIsTooSmallChangesNoBatchsShare() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 1);
          farm.start("small", 1000);
          farm.sleep(2);
          for (int at = 0; at < 30; at++) {
            farm.send("night", 1, 2000);
          }
          farm.sleep(3);
          CheckId change = farm.send("change", 1, 2000);
          farm.sleep(5);
          assertThat(farm.finished).contains(change);
        });
  }

  @Test
  void jobsThatCannotBeGrantedCloseNoOtherLine() throws Exception {
    var rows = new RowFixtures(new MemoryCatalog());
    rows.addSuite("suite", "", 2);
    var queue = new LeaseQueue(0, () -> 1);
    queue.setMostMemoryOfNodes(5000);
    queue.hear(call("small", 1, new Capacity(Capacity.Kind.WORKER, 1, 1000, false), List.of()));
    queue.advance(Duration.ofSeconds(1));
    for (int at = 1; at <= 21_000; at++) {
      queue.add(ticket(1_000_000 + at, 2000));
    }
    queue.assign();
    rows.addRun("plain", List.of());
    CheckId plain = rows.assign("plain", "suite", JobClaim.of(JobOrigin.AWAITED));

    new QueueReader(rows.catalog(), queue, bytes -> bytes, Clock.SYSTEM).readOn();
    queue.assign();

    assertThat(queue.leaseOf(plain)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aLongJobAtWhichTwoWorkersFailComesToANode(int workers) {
    var queue = new LeaseQueue(0, () -> 1);
    queue.hear(call("node", 1, NODE, List.of()));
    for (int at = 0; at < workers; at++) {
      queue.hear(call("w" + at, 1, WORKER, List.of()));
    }
    queue.advance(Duration.ZERO);
    Ticket job = ticket(1, 1);
    queue.add(job);
    for (int failed = 0; failed < 2; failed++) {
      queue.assign();
      Taker holder = queue.leaseOf(job.check()).orElseThrow().taker;
      assertThat(holder.name).startsWith("w");
      var held = List.of(new HeldJob(job.check(), 1, HeldJob.Phase.LONG, null));
      queue.hear(call(holder.name, holder.lastCall + 1, WORKER, held));
      queue.hear(call(holder.name, holder.lastCall + 1, WORKER, List.of()));
      queue.add(job);
      queue.advance(Duration.ofSeconds(10));
    }
    queue.assign();
    assertThat(queue.leaseOf(job.check()).orElseThrow().taker.name).isEqualTo("node");
  }

  @Test
  void aJobThatHasLackedMemoryGoesOnlyWhereItHasAsMuchAsOnAnyNode() {
    var queue = new LeaseQueue(0, () -> 1);
    queue.hear(call("node", 1, NODE, List.of()));
    queue.hear(call("small", 1, new Capacity(Capacity.Kind.WORKER, 8, 1000, false), List.of()));
    queue.advance(Duration.ZERO);
    queue.setMostMemoryOfNodes(5000);
    Ticket fresh = ticket(1, 1);
    JobClaim failed =
        fresh.claim().withAttempts(1, "q: " + new OutOfMemoryError("Java heap space"));
    var again = new Ticket(ticket(2, 1).check(), failed, 1, 1, 1, List.of());
    List.of(fresh, again).forEach(queue::add);
    queue.assign();

    assertThat(
            Stream.of(fresh, again).map(it -> queue.leaseOf(it.check()).orElseThrow().taker.name))
        .containsExactly("small", "node");

    queue.hear(call("alike", 1, WORKER, List.of()));
    queue.hear(call("large", 1, new Capacity(Capacity.Kind.WORKER, 1, 9000, false), List.of()));
    var third = new Ticket(ticket(3, 1).check(), failed, 1, 1, 1, List.of());
    queue.add(third);
    queue.assign();
    assertThat(queue.leaseOf(third.check()).orElseThrow().taker.name).isEqualTo("large");
  }

  @Test
  void aNewLeaderDoubtsOnlyAsManyJobsAsANodeCanHold() {
    var queue = new LeaseQueue(1, () -> 1);
    queue.hear(call("node", 1, NODE, List.of()));
    queue.hear(call("large", 1, new Capacity(Capacity.Kind.WORKER, 50, 5000, false), List.of()));
    queue.advance(Duration.ofSeconds(3));
    List<Ticket> jobs = IntStream.rangeClosed(1, 300).mapToObj(at -> ticket(at, 1)).toList();
    jobs.forEach(queue::add);
    queue.assign();

    assertThat(jobs)
        .filteredOn(it -> queue.leaseOf(it.check()).orElseThrow().inDoubt)
        .isEqualTo(jobs.subList(0, 64));
  }

  private static Ticket ticket(long run, long memoryBytes) {
    var claim = new JobClaim(JobOrigin.UPLOAD, "night", 0, null, 0, 1);
    return new Ticket(new CheckId(run, "r" + run, "suite@v1"), claim, 1, 1, memoryBytes, List.of());
  }

  /** Its machine is not silent for an hour. */
  private static WorkCall call(String name, long number, Capacity capacity, List<HeldJob> held) {
    return new WorkCall(
        name, 1, number, number - 1, capacity, held, SearchNeeds.NONE, 0, 3_600_000);
  }
}
