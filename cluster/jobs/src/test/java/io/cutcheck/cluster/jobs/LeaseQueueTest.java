package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.jobs.FairLines.Ticket;
import io.cutcheck.cluster.jobs.LeaseQueue.Call;
import io.cutcheck.cluster.jobs.SimulatedFarm.Done;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue under load and faults, in virtual time. It prints the journal's figures. */
@Isolated
class LeaseQueueTest {
  private static final int WORKERS = 10;
  private static final long LATER = Duration.ofSeconds(5).toNanos();

  /** Log-normal, with this mean. One job in a hundred takes about three times as long. */
  private static DoubleSupplier costs(SimulatedCluster cluster, double seconds) {
    return () -> seconds * Math.exp(cluster.random().nextGaussian() / 2 - 0.125);
  }

  @Test
  void aLostAnswerLeasesNothingAndAnEndedJobIsTakenBack() {
    var queue = new LeaseQueue(0);
    var older = new Ticket(1, 0);
    queue.add(new Ticket(2, 0));
    queue.add(older);
    var idle = new Call("w", List.of(), 1, 1);
    assertThat(queue.exchange(idle, LATER).begin()).containsExactly(older);
    assertThat(queue.exchange(idle, LATER).begin()).containsExactly(older);

    queue.remove(older);

    assertThat(queue.exchange(new Call("w", List.of(older), 1, 0), LATER).ended())
        .containsExactly(older);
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
          assertThat(farm.begun).isSorted().doesNotHaveDuplicates();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "killed", "frozen", "slow", "leader"})
  void aFaultAddsUnderThreeSecondsToAnyJob(String fault) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          farm.offer(0.7 * WORKERS / 0.2, costs(cluster, 0.2), 10);
          farm.send(0, 0.5);
          switch (fault) {
            case "killed" -> cluster.node("w0").kill();
            case "frozen" -> cluster.node("w0").pause();
            case "slow" -> farm.speeds.put("w0", 0.02);
            case "leader" -> farm.replaceLeader();
            default -> farm.speeds.clear();
          }
          farm.offer(0.7 * WORKERS / 0.2, costs(cluster, 0.2), 20);
          farm.finish();

          double worst =
              farm.done.stream()
                  .mapToDouble(it -> it.doneAt() - it.sentAt() - it.seconds())
                  .max()
                  .orElseThrow();
          System.out.printf("%s: the worst job took %.2f s more than its work%n", fault, worst);
          assertThat(worst).isLessThan(3);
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
            farm.speeds.put("w" + i, speed);
            farm.send(0, 1);
          }
          farm.finish();
          farm.begun.clear();
          farm.send(0, 100);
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
            farm.send(i % 3, costs(cluster, 2).getAsDouble());
          }
          for (int i = 0; i < WORKERS; i++) {
            farm.sleep(3);
            cluster.node("w" + i).kill();
            farm.start("next" + i);
          }
          for (int i = 0; i < WORKERS; i++) {
            cluster.node("next" + i).kill();
          }
          farm.sleep(600);
          farm.start("last");
          farm.finish();

          assertThat(farm.done).hasSize(500);
          assertThat(farm.begun.size()).isBetween(501, 500 + 2 * WORKERS);
        });
  }

  @Test
  void aPullRequestGetsHalfOfTheCoresBesideANightOfLargerRuns() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var farm = new SimulatedFarm(cluster, WORKERS);
          for (int i = 0; i < 360 * WORKERS; i++) {
            farm.send(0, costs(cluster, 10).getAsDouble());
          }
          farm.sleep(30);
          for (int i = 0; i < 2000; i++) {
            farm.send(1, 0.5);
          }
          farm.sleep(300);

          List<Done> small = farm.done.stream().filter(it -> it.job().batch() == 1).toList();
          double times = (small.getLast().doneAt() - 30) / (2000 * 0.5 / WORKERS);
          System.out.printf("a pull request takes %.2f times as long as alone%n", times);
          assertThat(small).hasSize(2000);
          assertThat(times).isBetween(1.9, 2.2);
        });
  }
}
