package io.cutcheck.cluster.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.queue.SimulatedFarm.Done;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue under load and faults, in virtual time. It prints the journal's figures. */
@Isolated
class LeaseQueueTest {
  private static final int WORKERS = 10;
  private static final Capacity NODE = new Capacity(Capacity.Kind.NODE, 2, 1, false);

  /** Log-normal, with this mean. One job in a hundred takes about three times as long. */
  private static DoubleSupplier costs(SimulatedCluster cluster, double seconds) {
    return () -> seconds * Math.exp(cluster.random().nextGaussian() / 2 - 0.125);
  }

  @Test
  void aLostAnswerLeasesNothingAndAnEndedJobIsTakenBack() {
    var queue = new LeaseQueue(0, () -> 1);
    var claim = new JobClaim(JobOrigin.UPLOAD, "", 0, null, 0, 1);
    var job = new Ticket(new CheckId(1, "run", "suite@v1"), claim, 1, 1, 1, List.of());
    var capacity = new Capacity(Capacity.Kind.WORKER, 1, 1, false);
    queue.add(job);
    queue.hear(new WorkCall("w", 1, 1, 0, capacity, List.of(), SearchNeeds.NONE, 0, 0));
    queue.assign();
    Lease lease = queue.leaseOf(job.check()).orElseThrow();
    lease.sentFor = 1;

    queue.hear(new WorkCall("w", 1, 2, 0, capacity, List.of(), SearchNeeds.NONE, 0, 0));
    assertThat(queue.leaseOf(job.check())).as("while the answer may be on its way").contains(lease);
    queue.hear(new WorkCall("w", 1, 3, 2, capacity, List.of(), SearchNeeds.NONE, 0, 0));
    assertThat(queue.unsure()).containsExactly(job.check());

    queue.remove(job.check());
    var held = new HeldJob(job.check(), 1, HeldJob.Phase.RUNNING, null);
    queue.hear(new WorkCall("w", 1, 4, 3, capacity, List.of(held), SearchNeeds.NONE, 0, 0));
    assertThat(queue.takeNews().getFirst().ended).containsExactly(held);
  }

  @Test
  void aSlowMachinesJobIsRepeatedOnlyUntilItsSearchAsksForHelpers() {
    var queue = new LeaseQueue(0, () -> 1);
    var id = new CheckId(1, "run", "suite@v1");
    queue.add(
        new Ticket(id, new JobClaim(JobOrigin.UPLOAD, "", 0, null, 0, 1), 1, 1, 1, List.of()));
    var slow = new Capacity(Capacity.Kind.WORKER, 1, 1, true);
    var quick = new Capacity(Capacity.Kind.WORKER, 1, 1, false);
    var held = List.of(new HeldJob(id, 1, HeldJob.Phase.RUNNING, null));
    queue.hear(new WorkCall("slow", 1, 1, 0, slow, held, SearchNeeds.NONE, 0, 0));
    queue.hear(new WorkCall("quick", 1, 1, 0, quick, List.of(), SearchNeeds.NONE, 0, 0));
    queue.assign();
    Taker second = queue.takers().named("quick").orElseThrow();
    assertThat(second.leases).containsOnlyKeys(id);

    var wanted = List.of(new SearchNeeds.Wanted("search", id, "host", 4));
    queue.hear(
        new WorkCall("slow", 1, 2, 1, slow, held, new SearchNeeds(wanted, null, List.of()), 0, 0));
    queue.assign();

    assertThat(second.leases).isEmpty();
    assertThat(second.ended).extracting(HeldJob::check).containsExactly(id);
  }

  @Test
  void aSlowMachineKeepsItsSearchUntilTheNextHasWorkedMoreOnIt() {
    var queue = new LeaseQueue(0, () -> 1);
    var id = new CheckId(1, "run", "suite@v1");
    queue.add(
        new Ticket(id, new JobClaim(JobOrigin.UPLOAD, "", 0, null, 0, 1), 1, 1, 1, List.of()));
    var slow = new Capacity(Capacity.Kind.WORKER, 1, 1, true);
    var quick = new Capacity(Capacity.Kind.WORKER, 1, 1, false);
    LongFunction<List<HeldJob>> worked =
        millis ->
            List.of(
                new HeldJob(id, 1, HeldJob.Phase.LONG, null, new HeldJob.Effort(millis, false)));
    queue.hear(new WorkCall("slow", 1, 1, 0, slow, worked.apply(1), SearchNeeds.NONE, 0, 0));
    queue.hear(new WorkCall("slow", 1, 2, 1, slow, worked.apply(9_000), SearchNeeds.NONE, 0, 0));
    queue.hear(new WorkCall("quick", 1, 1, 0, quick, List.of(), SearchNeeds.NONE, 0, 0));
    queue.assign();
    Taker first = queue.takers().named("slow").orElseThrow();
    var sharing =
        new SearchNeeds(List.of(new SearchNeeds.Wanted("search", id, "host", 4)), null, List.of());

    queue.hear(new WorkCall("quick", 1, 2, 1, quick, worked.apply(500), sharing, 0, 0));
    assertThat(first.leases).containsOnlyKeys(id);

    queue.hear(new WorkCall("quick", 1, 3, 2, quick, worked.apply(9_500), sharing, 0, 0));
    assertThat(first.leases).isEmpty();
  }

  @Test
  void theJobsOfABatchAreGrantedOldestFirst() {
    var queue = new LeaseQueue(0, () -> 1);
    var byAge = new ArrayList<Ticket>();
    for (int block = 1; block <= 200; block++) {
      var claim = new JobClaim(JobOrigin.UPLOAD, "night", 0, null, 0, block);
      var id = new CheckId(1000 - block, "r" + block, "suite@v1");
      byAge.add(new Ticket(id, claim, block % 3 == 0 ? Ticket.A_CORE : 1, 1, 1, List.of()));
    }
    byAge.reversed().forEach(queue::add);
    var capacity = new Capacity(Capacity.Kind.WORKER, 1, 1, false);
    for (int worker = 0; worker < byAge.size(); worker++) {
      queue.hear(new WorkCall("w" + worker, 1, 1, 0, capacity, List.of(), SearchNeeds.NONE, 0, 0));
      queue.assign();
    }
    assertThat(byAge.stream().map(job -> queue.leaseOf(job.check()).orElseThrow().number).toList())
        .isSorted();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "3, true", "4, false", "9, false"})
  void nodesLeaveAllJobsToWorkersOfTwiceTheirCores(int workers, boolean nodesTakeJobs) {
    LeaseQueue queue = queueOfTwoNodeCoresAnd(workers);

    assertThat(queue.takers().named("node").orElseThrow().leases.isEmpty())
        .isNotEqualTo(nodesTakeJobs);
    assertThat(queue.takers().all())
        .filteredOn(taker -> !taker.capacity.isNode())
        .hasSize(workers)
        .allMatch(worker -> !worker.hasRoomFor(JobOrigin.UPLOAD));
  }

  @Test
  void andTakeThemAgainOnceTheWorkersAreSilent() {
    LeaseQueue queue = queueOfTwoNodeCoresAnd(8);
    for (int call = 2; call < 10; call++) {
      queue.hear(new WorkCall("node", 1, call, 0, NODE, List.of(), SearchNeeds.NONE, 0, 0));
      queue.advance(Duration.ofMillis(500));
    }
    queue.assign();

    assertThat(queue.takers().all()).singleElement().matches(node -> !node.leases.isEmpty());
  }

  /** It has more jobs than all of them have room for, and has given out what it could. */
  private static LeaseQueue queueOfTwoNodeCoresAnd(int workers) {
    var queue = new LeaseQueue(0, () -> 1);
    queue.hear(new WorkCall("node", 1, 1, 0, NODE, List.of(), SearchNeeds.NONE, 0, 0));
    var capacity = new Capacity(Capacity.Kind.WORKER, 1, 1, false);
    for (int worker = 0; worker < workers; worker++) {
      queue.hear(new WorkCall("w" + worker, 1, 1, 0, capacity, List.of(), SearchNeeds.NONE, 0, 0));
    }
    queue.advance(Duration.ZERO);
    for (int block = 1; block <= 100; block++) {
      var claim = new JobClaim(JobOrigin.UPLOAD, "night", 0, null, 0, block);
      var id = new CheckId(block, "r" + block, "suite@v1");
      queue.add(new Ticket(id, claim, Ticket.A_CORE, 1, 1, List.of("node")));
    }
    queue.assign();
    return queue;
  }

  @Test
  void aJobWaitsForTheOnlyMachineThatItFitsAndHoldsUpNoOther() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 0);
          farm.start("small", 1000);
          farm.rows
              .catalog()
              .execute(new NodeLimits.Announce("large", new NodeLimits(9, 9, 9, 9, 5000)));
          farm.sleep(2);
          List<CheckId> large =
              Stream.generate(() -> farm.send("night", 0.1, 2000)).limit(600).toList();
          CheckId beyondAll = farm.send("night", 0.1, 9000);
          CheckId small = farm.send("night", 0.1);
          farm.sleep(10);
          assertThat(farm.finished).containsExactly(beyondAll, small);

          farm.start("large", 5000);
          farm.sleep(5);
          assertThat(large).allMatch(job -> !farm.holdersOf(job).contains("small"));
          farm.finish();
        });
  }

  @Test
  void aJobWhoseRowsCannotBeReadHoldsUpNoOtherAndIsTriedAgain() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var farm = new SimulatedFarm(cluster, 1);
          Key row = RunTable.RUNS.key(farm.send("night", 0.1).run());
          byte[] sound = farm.rows.catalog().inspect(rows -> rows.get(row));
          overwrite(farm, row, new byte[] {'{'});
          CheckId other = farm.send("night", 0.1);
          farm.sleep(2);
          assertThat(farm.finished).containsExactly(other);
          assertThat(farm.rows.catalog().inspect(FailedRows::alarms)).hasSize(1);

          overwrite(farm, row, sound);
          farm.sleep(60);
          assertThat(farm.done).hasSize(2);
        });
  }

  private static void overwrite(SimulatedFarm farm, Key row, byte[] value) {
    farm.rows
        .catalog()
        .commit(
            tx -> {
              tx.write(row, value);
              return null;
            });
  }

  @ParameterizedTest
  @CsvSource({"2, 0.2", "5, 0.2", "2, 10", "5, 10"})
  void overloadCostsNoVerdicts(int times, double seconds) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          farm.offer(times * WORKERS / seconds, costs(cluster, seconds), 100 * seconds);

          double used = farm.done.stream().mapToDouble(Done::seconds).sum() / farm.now() / WORKERS;
          System.out.printf(
              "%d times capacity, jobs of %s s: %.3f is used%n", times, seconds, used);
          assertThat(used).isGreaterThan(0.95);
          assertThat(farm.begun).doesNotHaveDuplicates();
          assertThat(farm.granted.values()).containsAll(farm.begun);
          assertThat(farm.granted.values().stream().map(CheckId::runId).toList()).isSorted();
          // A machine fetches only a few ahead.
          List<Long> order = farm.begun.stream().map(CheckId::runId).toList();
          List<Long> byAge = order.stream().sorted().toList();
          assertThat(IntStream.range(0, order.size()))
              .allMatch(at -> Math.abs(byAge.indexOf(order.get(at)) - at) < 6 * WORKERS);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"none", "killed", "frozen", "slow", "leader", "leader killed", "relay frozen"})
  void aFaultAddsUnderThreeSecondsToAnyJob(String fault) {
    assertThatNoJobWaits(3, fault);
  }

  /** Where the keepers can't tell that it is dead. The session takes 2 s of that time. */
  @Test
  void aLeaderWhoseSessionMustRunOutAddsLittleMore() {
    assertThatNoJobWaits(3.7, "leader's session");
  }

  private static void assertThatNoJobWaits(double seconds, String fault) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          farm.offer(0.7 * WORKERS / 0.2, costs(cluster, 0.2), 10);
          farm.send("night", 0.5);
          switch (fault) {
            case "killed" -> cluster.node("w0").kill();
            case "frozen" -> cluster.node("w0").pause();
            case "slow" -> farm.workers.get("w0").speed = 0.02;
            case "leader" -> farm.replaceLeader();
            case "leader killed" -> farm.killLeader();
            case "leader's session" -> cluster.node("k0").kill();
            case "relay frozen" -> cluster.node("k2").pause();
            default -> assertThat(fault).isEqualTo("none");
          }
          farm.offer(0.7 * WORKERS / 0.2, costs(cluster, 0.2), 20);
          farm.finish();

          double worst =
              farm.done.stream()
                  .mapToDouble(it -> it.doneAt() - it.sentAt() - it.seconds())
                  .max()
                  .orElseThrow();
          System.out.printf("%s: the worst job took %.2f s more than its work%n", fault, worst);
          assertThat(worst).isLessThan(seconds);
        });
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.1})
  void noJobRunsTwiceForBeingLongOrBecauseAllAreSlowOrTheLeaderIsNew(double speed) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          for (int i = 0; i < WORKERS; i++) {
            farm.workers.get("w" + i).speed = speed;
            farm.send("night", 1);
          }
          farm.finish();
          farm.begun.clear();
          farm.send("night", 100);
          farm.offer(speed * WORKERS / 2, costs(cluster, 1), 30);
          farm.replaceLeader();
          farm.finish();

          assertThat(farm.begun).isNotEmpty().doesNotHaveDuplicates();
        });
  }

  @Test
  void workersThatComeAndGoOrAllVanishLoseNothing() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          for (int i = 0; i < 500; i++) {
            farm.send("b" + i % 3, costs(cluster, 2).getAsDouble());
          }
          int cutShort = 0;
          for (int i = 0; i < WORKERS; i++) {
            farm.sleep(3);
            cutShort += farm.workers.get("w" + i).begun();
            cluster.node("w" + i).kill();
            farm.start("next" + i);
          }
          for (int i = 0; i < WORKERS; i++) {
            cutShort += farm.workers.get("next" + i).begun();
            cluster.node("next" + i).kill();
          }
          farm.sleep(600);
          farm.start("last");
          farm.finish();

          assertThat(farm.done).hasSize(500);
          assertThat(farm.finished.size()).isEqualTo(500);
          assertThat(cutShort).isPositive();
          assertThat(farm.begun).hasSize(500 + cutShort);
        });
  }

  @Test
  void aPullRequestGetsHalfOfTheCoresBesideANightOfLargerRuns() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          for (int i = 0; i < 360 * WORKERS; i++) {
            farm.send("night", costs(cluster, 10).getAsDouble());
          }
          farm.sleep(30);
          for (int i = 0; i < 2000; i++) {
            farm.send("change", 0.5);
          }
          farm.sleep(300);

          List<Done> small = farm.done.stream().filter(it -> "change".equals(it.batch())).toList();
          double times = (small.getLast().doneAt() - 30) / (2000 * 0.5 / WORKERS);
          System.out.printf("a pull request takes %.2f times as long as alone%n", times);
          assertThat(small).hasSize(2000);
          assertThat(times).isBetween(1.9, 2.2);
        });
  }
}
