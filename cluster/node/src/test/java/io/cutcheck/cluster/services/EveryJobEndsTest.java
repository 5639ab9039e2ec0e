package io.cutcheck.cluster.services;

import static io.cutcheck.cluster.catalog.check.JobOrigin.BACKGROUND;
import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Work that has no checkpoints ends whatever keeps arriving, and loses less than 15 s and one and a
 * half times what it needs, on all nodes together.
 */
@Isolated
class EveryJobEndsTest {
  private static final Times LONG = new Times(Duration.ofMillis(100), Duration.ofSeconds(40));

  /** A job takes 65 s on the slowest core, and may lose 15 s and 1.5 times that. */
  private static final Duration MOST_WORK_A_JOB = Duration.ofSeconds(65 + 15 + 98);

  /** Any check counts for 24 MiB, and any upload for 32. */
  private static final Machine FOR_ONE_CHECK = new Machine(1, 50 << 20);

  private static final Machine FOR_ONE_LONG_CHECK = new Machine(2, 140 << 20);

  private interface Scenario {
    void play(SimulatedCluster cluster, SimulatedNight night) throws Exception;
  }

  @Test
  void aLongCheckEndsThoughEveryUploadWantsItsMemory() {
    play(
        3,
        FOR_ONE_CHECK,
        (cluster, night) -> {
          night.store(1);
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
          List<Future<Void>> uploads = keepUploading(cluster, night);

          assertThat(night.endWithin(MOST_WORK_A_JOB.multipliedBy(2), List.of(job))).isTrue();
          assertThat(workDone(cluster, night)).isLessThan(MOST_WORK_A_JOB);
          assertThat(uploads.subList(0, uploads.size() - 5))
              .as("uploads, which are passed on meanwhile")
              .allMatch(upload -> upload.state() == Future.State.SUCCESS);
        });
  }

  /** It is passed to each peer in turn, and then waits on its own node. */
  @Test
  void anUploadThatFitsNowhereIsRefusedBeforeItsClientGivesUp() {
    play(
        3,
        FOR_ONE_CHECK,
        (cluster, night) -> {
          var history = new ServiceHistory(0);
          history.hasLostAtLeast(Duration.ofHours(1));
          night.worker("n0").jobs().scheduler().request(WorkClass.LONG, history, 40 << 20, 1);
          for (String peer : List.of("n1", "n2")) {
            night.worker(peer).jobs().scheduler().requestToAcknowledge(40 << 20, 1);
          }
          long start = cluster.clock().nanoTime();
          assertThatIOException()
              .isThrownBy(() -> night.answerOf("n0", "run"))
              .withMessageContaining("too busy");
          assertThat(cluster.clock().since(start)).isLessThan(Duration.ofSeconds(90));
        });
  }

  @Test
  void soDoesAProof() {
    play(
        3,
        FOR_ONE_CHECK,
        (cluster, night) -> {
          night.store(1);
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
          assertThat(night.endWithin(MOST_WORK_A_JOB, List.of(job))).isTrue();
          Duration before = workDone(cluster, night);

          keepUploading(cluster, night);
          SimulatedWorker reader = night.worker("n0");
          var proved =
              reader
                  .node()
                  .tasks()
                  .submit(
                      () ->
                          reader
                              .services()
                              .reports()
                              .awaitWithProofs(
                                  reader.services().reports().find(job).orElseThrow(),
                                  Duration.ZERO,
                                  () -> false));
          for (int i = 0; i < 2 * MOST_WORK_A_JOB.toSeconds() && !proved.isDone(); i++) {
            cluster.clock().sleep(Duration.ofSeconds(1));
          }
          assertThat(proved.state()).isEqualTo(Future.State.SUCCESS);
          assertThat(workDone(cluster, night).minus(before))
              .isBetween(Duration.ofSeconds(30), MOST_WORK_A_JOB);
        });
  }

  @Test
  void longJobsAreNotStolenInCircles() {
    play(
        2,
        FOR_ONE_LONG_CHECK,
        (cluster, night) -> {
          night.store(3);
          var jobs = new ArrayList<CheckId>();
          for (int i = 0; i < 3; i++) {
            jobs.add(night.assign("stored-" + i, claim(BACKGROUND, 0, null)));
          }
          assertThat(night.endWithin(MOST_WORK_A_JOB.multipliedBy(2), jobs)).isTrue();
          assertThat(workDone(cluster, night)).isLessThan(MOST_WORK_A_JOB.multipliedBy(2));
        });
  }

  @Test
  void theBoundMovesWithAJobThatIsTakenAwayAgainAndAgain() {
    play(
        3,
        FOR_ONE_CHECK,
        (cluster, night) -> {
          night.store(1);
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
          for (int moves = 0; moves < 2; moves++) {
            String holder = night.awaitHolder(job);
            cluster.clock().sleep(Duration.ofSeconds(12));
            night
                .worker(holder)
                .jobs()
                .dispatcher()
                .end(job, night.rows().check(job).claim().since());
            cluster.clock().sleep(Duration.ofMillis(200));
          }
          cluster.clock().sleep(Duration.ofSeconds(8));

          assertThat(night.rows().check(job).claim().lostSeconds()).isBetween(20L, 32L);
          assertThat(night.worker(night.awaitHolder(job)).jobs().scheduler().protectedMemory())
              .isPositive();
        });
  }

  /** The first question is begun twice, since the second has not been tried yet. */
  @Test
  void aProtectedJobIsNotCutOffByTheTurnsOfItsOwnQuestions() {
    var times = new Times(Duration.ofMillis(100), Duration.ofSeconds(200));
    Duration onTheSlowestCore = Duration.ofSeconds(330);
    SimulatedCluster.playMany(
        2,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, FOR_ONE_CHECK, times, 2)) {
            night.store(1);
            var claim = claim(BACKGROUND, 0, null).havingLost(400);
            CheckId job = night.assign("stored-0", claim);

            assertThat(night.endWithin(onTheSlowestCore.multipliedBy(3), List.of(job))).isTrue();
          }
        });
  }

  @Test
  void twoLongQuestionsTakeLittleMoreThanEachAlone() {
    long alone = secondsOfWorkFor(1);
    long together = secondsOfWorkFor(2);

    assertThat((double) together).as("seconds, against %d alone", alone).isLessThan(2.5 * alone);
  }

  private static long secondsOfWorkFor(int questions) {
    var times = new Times(Duration.ofMillis(100), Duration.ofSeconds(100));
    Map<String, Double> speeds = Map.of("n0", 1.0, "n1", 1.0, "n2", 1.0);
    var seconds = new AtomicLong();
    SimulatedCluster.play(
        1,
        cluster -> {
          try (var night =
              new SimulatedNight(cluster, 3, FOR_ONE_CHECK, times, questions, speeds)) {
            night.store(1);
            CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
            assertThat(night.endWithin(Duration.ofMinutes(15), List.of(job))).isTrue();
            seconds.set(workDone(cluster, night).toSeconds());
          }
        });
    return seconds.get();
  }

  @Test
  void aLongJobEndsThoughNewerOnesKeepComingAndGoing() {
    playNewerOnes(4);
  }

  /** They come faster than they can be done, so the line grows and grows. */
  @Test
  void aLongJobEndsThoughNewerOnesKeepComingAndNoneGoes() {
    playNewerOnes(Integer.MAX_VALUE);
  }

  private static void playNewerOnes(int mostOpen) {
    play(
        2,
        FOR_ONE_LONG_CHECK,
        (cluster, night) -> {
          int arrivals = 120;
          night.store(arrivals);
          CheckId first = night.assign("stored-0", claim(BACKGROUND, 0, null));
          var newer = new ArrayDeque<CheckId>();
          boolean ended = false;
          for (int i = 1; i < arrivals && !ended; i++) {
            ended = night.endWithin(Duration.ofSeconds(7), List.of(first));
            newer.add(night.assign("stored-" + i, claim(BACKGROUND, 0, null)));
            if (newer.size() > mostOpen) {
              night
                  .rows()
                  .catalog()
                  .execute(
                      new CancelCheck(
                          night.rows().now(), newer.remove().run(), SimulatedNight.SUITE));
            }
          }
          assertThat(ended).isTrue();
        });
  }

  /** Every node gets one every few seconds, far more often than a job could end. */
  private static List<Future<Void>> keepUploading(SimulatedCluster cluster, SimulatedNight night) {
    var uploads = new ArrayList<Future<Void>>();
    Duration interval = Duration.ofMillis(cluster.random().nextLong(2000, 5000));
    cluster
        .clients()
        .submit(
            () -> {
              while (true) {
                for (SimulatedNode node : cluster.nodes()) {
                  cluster.clock().sleep(interval);
                  uploads.add(night.storeOn(node.id(), "small-" + uploads.size()));
                }
              }
            });
    return uploads;
  }

  /** The core time of all work but the uploads, on all nodes. */
  private static Duration workDone(SimulatedCluster cluster, SimulatedNight night) {
    Duration sum = Duration.ZERO;
    for (SimulatedNode node : cluster.nodes()) {
      for (WorkClass kind : List.of(WorkClass.RECHECK, WorkClass.READ, WorkClass.LONG)) {
        sum = sum.plus(night.worker(node.id()).jobs().scheduler().timeUsedBy(kind));
      }
    }
    return sum;
  }

  private static void play(int nodes, Machine machine, Scenario scenario) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, nodes, machine, LONG, 1)) {
            scenario.play(cluster, night);
          }
        });
  }
}
