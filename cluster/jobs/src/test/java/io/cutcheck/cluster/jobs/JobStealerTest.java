package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.QueueTable;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class JobStealerTest {
  private static final int JOBS = 120;
  private static final Duration JOB_TIME = Duration.ofSeconds(2);

  /** Alone, the first node would need four minutes. */
  @Test
  void nodesThatJoinShareTheWaitingJobsAndNoneIsLost() {
    SimulatedCluster.playMany(
        100,
        cluster -> {
          SimulatedNode first = cluster.start("first", "");
          Catalog catalog = first.catalog();
          catalog.open();
          for (int i = 0; i < JOBS; i++) {
            var run =
                new RunRecord(
                    Sha256.of(new byte[i]), List.of(), List.of(), 1, 1, 1, true, "", 0, i);
            var job =
                CheckRecord.pending(null, new JobClaim("first", JobOrigin.BACKGROUND, 0, null));
            catalog
                .change(catalog.runs().read("r" + i))
                .put(run)
                .add(new CheckId("r" + i, "s"), job)
                .commit();
          }
          cluster.zooKeeper().loseReplies(0.02);
          for (int i = 0; i < 9; i++) {
            cluster.start("n" + i, "");
          }
          cluster.nodes().forEach(JobStealerTest::work);
          cluster.clock().sleep(JOB_TIME.multipliedBy(JOBS).dividedBy(5));

          cluster.zooKeeper().loseReplies(0);
          catalog.catchUp();
          for (int i = 0; i < JOBS; i++) {
            assertThat(
                    catalog
                        .checks()
                        .read(new CheckId("r" + i, "s"))
                        .orElseThrow()
                        .record()
                        .finished())
                .as("r%d", i)
                .isTrue();
          }
        });
  }

  @Test
  void anIdleNodeTakesOneWaitingFirstCheckWhoseRunItHasAndLeavesTheRunningOne() {
    SimulatedCluster.playMany(
        50,
        cluster -> {
          Catalog catalog = cluster.start("busy", "").catalog();
          catalog.open();
          var started = new JobClaim("dead", JobOrigin.UPLOAD, 1, null);
          var running = new JobClaim("busy", JobOrigin.UPLOAD, 1, null);
          var waiting = new JobClaim("busy", JobOrigin.UPLOAD, 0, null);
          addJob(catalog, "running", running, "idle");
          addJob(catalog, "failing", running.withAttempts(3, "a bug").movedTo("busy"), "idle");
          addJob(catalog, "taken-over", started.movedTo("busy"), "idle");
          addJob(catalog, "far-1", waiting, "other");
          addJob(catalog, "far-2", waiting, "other");

          SimulatedNode idle = cluster.start("idle", "");
          cluster.clock().sleep(Duration.ofSeconds(1));
          var wanted = new AtomicInteger(1);
          new JobStealer(
                  idle.catalog(),
                  idle.peers(),
                  idle.tasks(),
                  () -> wanted.getAndDecrement() > 0,
                  (_, _) -> true,
                  run -> run.record().replicas(),
                  1)
              .start();
          cluster.clock().sleep(Duration.ofSeconds(5));
          catalog.catchUp();
          assertThat(catalog.queues().of("idle"))
              .extracting(job -> job.id().run())
              .containsExactly("taken-over");

          wanted.set(20);
          cluster.clock().sleep(Duration.ofSeconds(20));
          catalog.catchUp();
          assertThat(catalog.queues().of("busy"))
              .extracting(job -> job.id().run())
              .containsExactly("failing", "running");
        });
  }

  @Test
  void aFirstCheckThatIsNextInLineIsLeftToItsOwnerForAFewSeconds() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          Catalog catalog = cluster.start("busy", "").catalog();
          catalog.open();
          addJob(catalog, "running", new JobClaim("busy", JobOrigin.UPLOAD, 1, null), "idle");
          addJob(catalog, "next", new JobClaim("busy", JobOrigin.UPLOAD, 0, null), "idle");
          SimulatedNode idle = cluster.start("idle", "");
          new JobStealer(
                  idle.catalog(),
                  idle.peers(),
                  idle.tasks(),
                  () -> true,
                  (_, _) -> true,
                  run -> run.record().replicas(),
                  1)
              .start();

          cluster.clock().sleep(Duration.ofSeconds(3));
          catalog.catchUp();
          assertThat(catalog.queues().of("idle")).isEmpty();
          cluster.clock().sleep(Duration.ofSeconds(2));
          catalog.catchUp();
          assertThat(catalog.queues().of("idle"))
              .extracting(job -> job.id().run())
              .containsExactly("next");
        });
  }

  @Test
  void butNotByAThiefThatComesOutOfABurst() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          Catalog catalog = cluster.start("busy", "").catalog();
          catalog.open();
          addJob(catalog, "running", new JobClaim("busy", JobOrigin.UPLOAD, 1, null), "idle");
          addJob(catalog, "next", new JobClaim("busy", JobOrigin.UPLOAD, 0, null), "idle");
          SimulatedNode idle = cluster.start("idle", "");
          long start = cluster.clock().nanoTime();
          new JobStealer(
                  idle.catalog(),
                  idle.peers(),
                  idle.tasks(),
                  () -> cluster.clock().hasElapsed(Duration.ofSeconds(100), start),
                  (_, _) -> true,
                  run -> run.record().replicas(),
                  1)
              .start();

          cluster.clock().sleep(Duration.ofSeconds(102));
          catalog.catchUp();
          assertThat(catalog.queues().of("idle")).hasSize(1);
        });
  }

  /** It does not say what its jobs are doing, and never starts one whose suite it can't read. */
  @Test
  void theLastJobThatANodeOfTheFirstVersionHasNotStartedIsTakenToo() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          Catalog catalog = cluster.start("old", "").catalog();
          catalog.open();
          cluster.start("busy", "");
          addJob(catalog, "running", new JobClaim("busy", JobOrigin.UPLOAD, 1, null), "idle");
          for (String run : List.of("a", "b", "c")) {
            addJob(catalog, run, new JobClaim("old", JobOrigin.BACKGROUND, 0, null), "idle");
          }
          SimulatedNode idle = cluster.start("idle", "");
          new JobStealer(
                  idle.catalog(),
                  idle.peers(),
                  idle.tasks(),
                  () -> true,
                  (_, _) -> true,
                  run -> run.record().replicas(),
                  1)
              .start();

          cluster.clock().sleep(Duration.ofMinutes(2));
          catalog.catchUp();
          assertThat(catalog.queues().of("idle"))
              .extracting(job -> job.id().run())
              .containsExactly("a", "b", "c");
        });
  }

  private static void addJob(Catalog catalog, String name, JobClaim claim, String replica)
      throws Unavailable {
    var run =
        new RunRecord(
            Sha256.of(new byte[0]), List.of("busy", replica), List.of(), 1, 1, 1, true, "", 0, 0);
    catalog
        .change(catalog.runs().read(name))
        .put(run)
        .add(new CheckId(name, "s"), CheckRecord.pending(null, claim))
        .commit();
  }

  /** Does the jobs in the node's queue one at a time, with the writes that a real node makes. */
  private static void work(SimulatedNode node) {
    Catalog catalog = node.catalog();
    var jobs = new AtomicInteger();
    new JobStealer(
            catalog,
            node.peers(),
            node.tasks(),
            () -> jobs.get() == 0,
            (_, _) -> true,
            run -> run.record().replicas(),
            1)
        .start();
    node.tasks()
        .repeat(
            "work",
            Duration.ofMillis(50),
            () -> {
              List<QueueTable.Queued> queue = catalog.queues().of(node.id());
              jobs.set(queue.size());
              if (!queue.isEmpty()
                  && update(
                      node,
                      queue.getFirst().id(),
                      job -> job.with(job.claim().withAttempts(1, null)))) {
                node.tasks().clock().sleep(JOB_TIME);
                update(node, queue.getFirst().id(), job -> job.with(null));
              }
            });
  }

  private static boolean update(SimulatedNode node, CheckId id, UnaryOperator<CheckRecord> change)
      throws Unavailable {
    RunEntry run = node.catalog().runs().read(id.run());
    CheckEntry job = node.catalog().checks().read(id).orElseThrow();
    return !job.record().finished()
        && job.record().claim().owner().equals(node.id())
        && node.catalog().change(run).update(job, change.apply(job.record())).commit();
  }
}
