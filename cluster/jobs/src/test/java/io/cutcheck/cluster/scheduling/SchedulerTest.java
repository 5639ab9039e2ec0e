package io.cutcheck.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rules of admission and of sharing cores, in virtual time. A full-size run takes 30 of 100.
 */
@Isolated
class SchedulerTest {
  private static final long MEMORY = 100;
  private static final long FULL_SIZE = 30;
  private static final Duration AN_UPLOAD = Duration.ofSeconds(2);

  /** One node, and the work that it was given. */
  private record TestNode(SimulatedCluster cluster, Scheduler scheduler, List<SimulatedWork> all) {
    TestNode(SimulatedCluster cluster, int cores) {
      this(
          cluster,
          new Scheduler(cores, MEMORY, Processor.SYSTEM, cluster.clock()),
          new ArrayList<>());
    }

    SimulatedWork start(WorkClass workClass, long memory, Duration needed) {
      all.add(new SimulatedWork(cluster, scheduler, workClass, memory, needed, true));
      return all.getLast();
    }

    /** Uploads that need this part of one core. Returns the longest wait. */
    Duration uploadFor(Duration time, double load) throws InterruptedException {
      var uploads = new ArrayList<SimulatedWork>();
      for (long start = cluster.clock().nanoTime(); !cluster.clock().hasElapsed(time, start); ) {
        uploads.add(start(WorkClass.UPLOAD, FULL_SIZE, AN_UPLOAD));
        cluster.clock().sleep(Duration.ofMillis((long) (AN_UPLOAD.toMillis() / load)));
      }
      return Collections.max(uploads.stream().map(SimulatedWork::await).toList());
    }

    void sleep(long millis) throws InterruptedException {
      cluster.clock().sleep(Duration.ofMillis(millis));
    }
  }

  @Test
  void anyMixOfWorkStaysWithinTheNodeAndEndsAndCancelledWorkEndsAtOnce() {
    SimulatedCluster.playMany(
        2000,
        cluster -> {
          RandomGenerator random = cluster.random();
          int cores = 1 + random.nextInt(3);
          var node = new TestNode(cluster, cores);
          for (int i = 0; i < 10; i++) {
            WorkClass workClass = WorkClass.values()[random.nextInt(WorkClass.values().length)];
            long memory =
                random.nextInt(8) == 0
                    ? Permit.ALL_MEMORY
                    : random.nextLong(1, 1 + (random.nextBoolean() ? 20 : 120));
            node.start(
                workClass,
                memory,
                Duration.ofMillis(random.nextLong(random.nextInt(8) == 0 ? 6000 : 600)));
            node.sleep(random.nextLong(400));
            assertThat(node.all().stream().mapToLong(SimulatedWork::memoryHeld).sum())
                .isLessThanOrEqualTo(MEMORY);
            if (random.nextInt(5) == 0) {
              SimulatedWork victim = node.all().get(random.nextInt(node.all().size()));
              long before = cluster.clock().nanoTime();
              victim.cancel();
              victim.await();
              assertThat(cluster.clock().since(before)).isLessThan(Duration.ofMillis(50));
            }
          }
          node.all().forEach(SimulatedWork::await);
          assertThat(node.scheduler().load()).isEqualTo(new Scheduler.Load(0, 0, cores, MEMORY));
        });
  }

  @Test
  void noFloodTakesTheUploadsShareAndALaterSearchStillEnds() {
    SimulatedCluster.playMany(
        24,
        cluster -> {
          var node = new TestNode(cluster, 1);
          WorkClass flood =
              List.of(WorkClass.AD_HOC, WorkClass.RECHECK, WorkClass.READ)
                  .get(cluster.random().nextInt(3));
          long memory = cluster.random().nextBoolean() ? FULL_SIZE : 1;
          for (int i = 0; i < 12; i++) {
            node.start(flood, memory, SimulatedWork.ENDLESS);
            node.sleep(10);
          }
          Duration longest =
              node.uploadFor(Duration.ofSeconds(1 + cluster.random().nextInt(30)), 0.7);
          SimulatedWork search = node.start(WorkClass.UPLOAD, 1, Duration.ofSeconds(17));
          node.uploadFor(Duration.ofMinutes(3), 0.7);

          assertThat(longest).isLessThan(AN_UPLOAD.multipliedBy(3));
          assertThat(search.done()).hasSeconds(17);
          assertThat(node.uploadFor(Duration.ofMinutes(1), 0.7))
              .isLessThan(AN_UPLOAD.multipliedBy(2));
        });
  }

  @Test
  void everyClassGetsItsShareOfAnOverloadedNode() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          var node = new TestNode(cluster, 1);
          for (int i = 0; i < 30; i++) {
            node.start(WorkClass.RECHECK, 1, AN_UPLOAD);
          }
          SimulatedWork search = node.start(WorkClass.LONG, 1, SimulatedWork.ENDLESS);
          node.sleep(1); // Until the others have asked for the core, it is rightly spare.
          SimulatedWork spare = node.start(WorkClass.SPARE, 0, SimulatedWork.ENDLESS);
          node.uploadFor(Duration.ofMinutes(4), 1);

          double uploads = node.scheduler().timeUsedBy(WorkClass.UPLOAD).toMillis();
          assertThat(search.done().toMillis() / uploads).isBetween(0.12, 0.16);
          assertThat(node.scheduler().timeUsedBy(WorkClass.RECHECK).toMillis() / uploads)
              .isBetween(0.04, 0.055);
          assertThat(spare.done()).isZero();
        });
  }

  @Test
  void anAcknowledgementWaitsForNoCheckAndOtherClassesKeepTheirShare() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          var node = new TestNode(cluster, 1 + cluster.random().nextInt(2));
          for (int i = 0; i < 20; i++) {
            node.start(WorkClass.UPLOAD, FULL_SIZE, Duration.ofSeconds(10));
          }
          SimulatedWork search = node.start(WorkClass.LONG, 1, SimulatedWork.ENDLESS);
          node.sleep(11_000 + cluster.random().nextInt(10_000));

          long start = cluster.clock().nanoTime();
          Duration searched = search.done();
          try (Permit validation = node.scheduler().requestToAcknowledge(FULL_SIZE, 1)) {
            for (int step = 0; step < 100; step++) {
              validation.reach();
              node.sleep(AN_UPLOAD.toMillis() / 100);
            }
          }
          assertThat(cluster.clock().since(start)).isLessThan(AN_UPLOAD.plusMillis(600));
          assertThat(search.done()).isGreaterThan(searched);
        });
  }

  @Test
  void anAcknowledgementTakesTheMemoryOfChecksWhichEndAllTheSame() {
    SimulatedCluster.playMany(
        50,
        cluster -> {
          RandomGenerator random = cluster.random();
          var node = new TestNode(cluster, 1 + random.nextInt(3));
          var classes =
              List.of(WorkClass.UPLOAD, WorkClass.UPLOAD, WorkClass.RECHECK, WorkClass.AD_HOC);
          for (int i = 0; i < 6; i++) {
            node.start(
                classes.get(random.nextInt(classes.size())),
                random.nextInt(30, 100),
                Duration.ofSeconds(10));
          }
          for (int i = 0; i < 5; i++) {
            node.sleep(random.nextInt(3000));
            try (Permit validation =
                node.scheduler().requestToAcknowledge(random.nextInt(1, 101), 1)) {
              assertThat(validation.awaitAdmission(Duration.ofMillis(400))).isTrue();
            }
          }
          node.all().forEach(SimulatedWork::await);
        });
  }

  @Test
  void oneValidationMayOverdrawTheMemoryALittleAndALargeOneMayNot() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 2);
          node.start(WorkClass.UPLOAD, 45, AN_UPLOAD);
          node.start(WorkClass.UPLOAD, 40, AN_UPLOAD);
          try (Permit large = node.scheduler().requestToAcknowledge(34, 1)) {
            assertThat(large.awaitAdmission(Duration.ZERO)).isFalse();
          }
          try (Permit first = node.scheduler().requestToAcknowledge(FULL_SIZE, 1);
              Permit second = node.scheduler().requestToAcknowledge(FULL_SIZE, 1)) {
            assertThat(first.awaitAdmission(Duration.ZERO)).isTrue();
            assertThat(second.awaitAdmission(Duration.ZERO)).isFalse();
          }
        });
  }

  @Test
  void aNodeCountsAsBusyThroughTheGapsOfANightAndNotAfterIt() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          node.start(WorkClass.AD_HOC, 1, Duration.ofSeconds(1)).await();
          assertThat(node.scheduler().isBusy()).isFalse();
          node.uploadFor(Duration.ofMinutes(1), 0.7);
          node.sleep(10_000);
          assertThat(node.scheduler().isBusy()).isTrue();
          node.sleep(20_000);
          assertThat(node.scheduler().isBusy()).isFalse();
        });
  }

  @Test
  void smallRunsPassLargeOnesWhichKeepHalfOfTheTime() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          for (int i = 0; i < 2; i++) {
            Permit validation = node.scheduler().requestToAcknowledge(FULL_SIZE, 200);
            Permit check = node.scheduler().request(WorkClass.UPLOAD, FULL_SIZE, 200);
            cluster.clients().once("a validation", () -> visit(node, validation));
            cluster.clients().once("a check", () -> visit(node, check));
          }
          node.sleep(100);
          assertThat(node.start(WorkClass.UPLOAD, 1, Duration.ofMillis(200)).await())
              .isLessThan(Duration.ofMillis(600));

          for (int i = 0; i < 100; i++) {
            node.start(WorkClass.UPLOAD, 1, Duration.ofMillis(200));
          }
          node.sleep(8000);
          assertThat(node.all().stream().mapToLong(work -> work.done().toMillis()).sum())
              .isBetween(3000L, 5500L);
        });
  }

  @Test
  void aPackOfSmallRunsIsAdmittedBesideALargeValidation() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Scheduler scheduler = new TestNode(cluster, 1).scheduler();
          scheduler.requestToAcknowledge(FULL_SIZE, 200);
          assertThat(scheduler.requestToAcknowledge(1, 128).awaitAdmission(Duration.ZERO))
              .isFalse();
          assertThat(scheduler.requestToAcknowledge(1, 1).awaitAdmission(Duration.ZERO)).isTrue();
        });
  }

  @Test
  void aPersonsQueryIsAnsweredAtOnceOnAnOverloadedNode() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          for (int i = 0; i < 50; i++) {
            node.start(WorkClass.UPLOAD, FULL_SIZE, AN_UPLOAD);
          }
          for (int i = 0; i < 5; i++) {
            node.sleep(3000);
            assertThat(node.start(WorkClass.AD_HOC, FULL_SIZE, Duration.ofSeconds(1)).await())
                .isLessThan(Duration.ofSeconds(2));
          }
        });
  }

  @Test
  void longWorkThatFitsOnlyAloneTakesTurnsAndEndsEvenWithoutCheckpoints() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          var forgetful =
              new SimulatedWork(
                  cluster, node.scheduler(), WorkClass.AD_HOC, 60, Duration.ofSeconds(100), false);
          node.sleep(10);
          SimulatedWork endless = node.start(WorkClass.AD_HOC, 60, SimulatedWork.ENDLESS);

          assertThat(forgetful.await()).isLessThan(Duration.ofMinutes(10));
          assertThat(endless.done()).isGreaterThan(Duration.ofSeconds(30));
        });
  }

  @Test
  void workWithoutCheckpointsEndsAndLosesLittleWhateverKeepsArriving() {
    SimulatedCluster.playMany(150, SchedulerTest::workAmongArrivals);
    // One core that is offered nearly four times what it can do.
    SimulatedCluster.play(1429, SchedulerTest::workAmongArrivals);
  }

  /** Work that is being confirmed has no checkpoints. It comes three times as fast as it ends. */
  @Test
  void longWorkThatPilesUpLosesOnlyItsShortPhase() {
    SimulatedCluster.playMany(
        6,
        cluster -> {
          var node = new TestNode(cluster, 1);
          var all = new ArrayList<SimulatedWork>();
          for (int i = 0; i < 16; i++) {
            Duration needed = Duration.ofSeconds(cluster.random().nextInt(20, 70));
            long memory = cluster.random().nextInt(1, 16);
            all.add(
                new SimulatedWork(
                    cluster, node.scheduler(), WorkClass.RECHECK, memory, needed, false));
            node.sleep(15_000);
          }
          all.forEach(SimulatedWork::await);
          assertThat(all).extracting(work -> work.lost().toSeconds()).allMatch(lost -> lost <= 3);
        });
  }

  @Test
  void aSearchLetsANewerQuestionInAtItsNextCheckpoint() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          try (Permit search = node.scheduler().request(WorkClass.LONG, FULL_SIZE, 1)) {
            search.reach();
            search.progressSaved();
            node.sleep(3000);
            try (Permit _ = node.scheduler().request(WorkClass.LONG, FULL_SIZE, 1)) {
              search.reach();
              search.progressSaved();
              node.sleep(100);
              assertThatThrownBy(search::reach).hasMessage("preempted");
            }
          }
        });
  }

  @Test
  void aFirstCheckEndsThoughValidationAloneFillsTheCore() {
    SimulatedCluster.play(1647, SchedulerTest::workAmongArrivals);
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          uploadWithoutEnd(cluster, node, 2000, 1);
          node.sleep(10_000);

          assertThat(node.start(WorkClass.UPLOAD, FULL_SIZE, AN_UPLOAD).await())
              .isLessThan(Duration.ofMinutes(3));
        });
  }

  private static void uploadWithoutEnd(
      SimulatedCluster cluster, TestNode node, long gapMillis, long memory) {
    cluster
        .clients()
        .submit(
            () -> {
              while (true) {
                node.sleep(gapMillis);
                Permit permit = node.scheduler().requestToAcknowledge(memory, 1);
                cluster.clients().once("an upload", () -> visit(node, permit));
              }
            });
  }

  private static void workAmongArrivals(SimulatedCluster cluster) {
    RandomGenerator random = cluster.random();
    var node = new TestNode(cluster, 1 + random.nextInt(3));
    var kinds = List.of(WorkClass.UPLOAD, WorkClass.AD_HOC, WorkClass.READ, WorkClass.RECHECK);
    Duration needed = Duration.ofSeconds(random.nextInt(5, 50));
    var forgetful =
        new SimulatedWork(
            cluster,
            node.scheduler(),
            kinds.get(random.nextInt(kinds.size())),
            random.nextInt(20, 101),
            needed,
            false);
    long gapMillis = random.nextLong(500, 8000);
    long largest = random.nextLong(20, 101);
    var arrivals =
        cluster
            .clients()
            .submit(
                () -> {
                  while (true) {
                    node.sleep(gapMillis);
                    int kind = random.nextInt(kinds.size() + 1);
                    long memory = random.nextLong(1, largest);
                    Permit permit =
                        kind == kinds.size()
                            ? node.scheduler().requestToAcknowledge(memory, 1)
                            : node.scheduler().request(kinds.get(kind), memory, 1);
                    cluster.clients().once("a visitor", () -> visit(node, permit));
                  }
                });

    forgetful.await();
    arrivals.cancel(true);
    assertThat(forgetful.lost()).isLessThan(needed.multipliedBy(3).dividedBy(2).plusSeconds(15));
  }

  /** Work of 3 s that is long after one, and whose client does not come back. */
  private static void visit(TestNode node, Permit permit) throws InterruptedException {
    try (permit) {
      if (permit.awaitAdmission(Duration.ofSeconds(20))) {
        if (!permit.acknowledges) {
          permit.beginQuestion(permit.workClass(), TimeLimits.forQuestion(WorkClass.AD_HOC, 0, 0));
        }
        for (int step = 0; step < 60; step++) {
          permit.reach();
          node.sleep(50);
        }
      }
    } catch (CancellationException e) {
      assertThat(permit.isPreempted() || Thread.currentThread().isInterrupted()).isTrue();
    }
  }

  /** It has run all day, so the first upload of the night makes it lose a great deal. */
  @Test
  void aReadersEndlessQueryHoldsUpOtherWorkOnlyForMinutes() {
    for (WorkClass heldUp : List.of(WorkClass.UPLOAD, WorkClass.AD_HOC, WorkClass.RECHECK)) {
      SimulatedCluster.play(
          0,
          cluster -> {
            var node = new TestNode(cluster, 1);
            new SimulatedWork(
                cluster, node.scheduler(), WorkClass.AD_HOC, 90, SimulatedWork.ENDLESS, false);
            node.sleep(Duration.ofMinutes(5).toMillis());

            long start = cluster.clock().nanoTime();
            Duration waited = Duration.ZERO;
            while (!cluster.clock().hasElapsed(Duration.ofMinutes(25), start)) {
              long askedAt = cluster.clock().nanoTime();
              try (Permit permit =
                  heldUp == WorkClass.UPLOAD
                      ? node.scheduler().requestToAcknowledge(50, 1)
                      : node.scheduler().request(heldUp, 50, 1)) {
                assertThat(permit.awaitAdmission(Duration.ofMinutes(4))).as("%s", heldUp).isTrue();
              }
              waited = waited.plus(cluster.clock().since(askedAt));
              node.sleep(30_000);
            }
            if (heldUp != WorkClass.RECHECK) {
              assertThat(waited).isLessThan(Duration.ofMinutes(7));
            }
          });
    }
  }

  @Test
  void aReadersQueryOfMinutesEndsBesideUploadsThoughAnEndlessOneHasUsedUpTheAllowance() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          var endless =
              new SimulatedWork(
                  cluster, node.scheduler(), WorkClass.AD_HOC, 90, SimulatedWork.ENDLESS, false);
          cluster
              .clients()
              .submit(
                  () -> {
                    while (true) {
                      node.sleep(20_000);
                      visit(node, node.scheduler().requestToAcknowledge(50, 1));
                    }
                  });
          node.sleep(Duration.ofMinutes(10).toMillis());
          endless.cancel();
          new SimulatedWork(
                  cluster, node.scheduler(), WorkClass.AD_HOC, 90, Duration.ofMinutes(2), false)
              .await();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadersQueryOfAnyLengthEndsBesideUploadsWhichKeepMostOfTheTime(boolean besideEndless) {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          if (besideEndless) {
            askUntilDone(cluster, node, SimulatedWork.ENDLESS);
          }
          uploadWithoutEnd(cluster, node, 20_000, 50);
          Duration needed = Duration.ofMinutes(7);
          long start = cluster.clock().nanoTime();

          Future<Void> query = askUntilDone(cluster, node, needed);
          while (!query.isDone()) {
            assertThat(cluster.clock().since(start)).isLessThan(needed.multipliedBy(50));
            node.sleep(10_000);
          }

          query.get();
          long uploads = cluster.clock().since(start).dividedBy(Duration.ofSeconds(20));
          assertThat(node.scheduler().timeUsedBy(WorkClass.UPLOAD).toSeconds() / 3)
              .as("uploads that were served")
              .isGreaterThan(uploads * 7 / 10);
        });
  }

  /** A query without checkpoints that takes nearly all memory, however often it has to begin. */
  private static Future<Void> askUntilDone(
      SimulatedCluster cluster, TestNode node, Duration needed) {
    var history = new ServiceHistory(cluster.clock().nanoTime());
    return cluster
        .clients()
        .submit(
            () -> {
              for (WorkClass kind = WorkClass.AD_HOC; ; kind = WorkClass.LONG) {
                try (Permit permit = node.scheduler().request(kind, history, 90, 1)) {
                  permit.awaitAdmission(SimulatedWork.ENDLESS);
                  permit.beginQuestion(kind, TimeLimits.forQuestion(WorkClass.AD_HOC, 0, 0));
                  while (permit.questionTime().compareTo(needed) < 0) {
                    permit.reach();
                    node.sleep(250);
                  }
                  return null;
                } catch (CancellationException e) {
                  node.sleep(1);
                }
              }
            });
  }

  @Test
  void aLineThatWaitsForProtectedWorkStopsNoSearchThatFitsBesideIt() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 2);
          var history = new ServiceHistory(0);
          history.hasLostAtLeast(Duration.ofHours(1));
          try (Permit _ = node.scheduler().request(WorkClass.LONG, history, FULL_SIZE, 1);
              Permit _ = node.scheduler().request(WorkClass.LONG, FULL_SIZE, 1)) {
            for (int i = 0; i < 12; i++) {
              assertThat(node.start(WorkClass.AD_HOC, FULL_SIZE, Duration.ofSeconds(10)).await())
                  .isLessThan(Duration.ofSeconds(11));
            }
          }
        });
  }

  @Test
  void workWithCheckpointsHoldsUpAnAcknowledgementOnlyBriefly() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          var history = new ServiceHistory(0);
          history.hasLostAtLeast(Duration.ofHours(1));
          try (Permit search = node.scheduler().request(WorkClass.LONG, history, 90, 1);
              Permit _ = node.scheduler().requestToAcknowledge(90, 1)) {
            search.reach();
            node.sleep(5000);
            search.reach();
            search.progressSaved();
            node.sleep(4000);
            search.reach();
            node.sleep(1500);
            assertThatThrownBy(search::reach).hasMessage("preempted");
          }
          assertThat(history.lost()).hasHours(1);
        });
  }

  @Test
  void aLargeUploadIsNotOvertakenBySmallOnesAndPreemptsLongWorkForItsMemory() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 4);
          node.start(WorkClass.LONG, FULL_SIZE, SimulatedWork.ENDLESS);
          node.start(WorkClass.UPLOAD, 50, AN_UPLOAD);
          node.sleep(100);
          SimulatedWork large = node.start(WorkClass.UPLOAD, 500, AN_UPLOAD);
          node.sleep(100);
          SimulatedWork small = node.start(WorkClass.UPLOAD, 1, AN_UPLOAD);

          assertThat(large.await()).isLessThan(Duration.ofSeconds(5));
          assertThat(small.done()).isZero();
        });
  }

  @Test
  void workThatHasItsMemoryIsNeverBlockedByWorkThatWantsIt() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var node = new TestNode(cluster, 1);
          SimulatedWork query;
          try (Permit validated = node.scheduler().request(WorkClass.UPLOAD, 80, 1)) {
            validated.reach();
            validated.releaseCore();
            query = node.start(WorkClass.AD_HOC, 80, AN_UPLOAD);
            node.sleep(1000);
            validated.reach();
            assertThat(query.isComputing()).isFalse();
          }
          query.await();
        });
  }
}
