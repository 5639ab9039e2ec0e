package io.cutcheck.cluster.jobs;

import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.ChangeClaims;
import io.cutcheck.cluster.catalog.check.ChangeClaims.Change;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Publish;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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
          RowFixtures rows = found(cluster, "first");
          var jobs = new ArrayList<CheckId>();
          for (int i = 0; i < JOBS; i++) {
            rows.addRun("r" + i, List.of());
            jobs.add(rows.assign("r" + i, "s", JobClaim.of("first", JobOrigin.BACKGROUND)));
          }
          cluster.keepers().loseAnswers(0.02);
          for (int i = 0; i < 9; i++) {
            cluster.start("n" + i, "");
          }
          cluster.nodes().forEach(JobStealerTest::work);
          cluster.clock().sleep(JOB_TIME.multipliedBy(JOBS).dividedBy(5));

          assertThat(jobs).allMatch(id -> rows.check(id).isFinal());
        });
  }

  @Test
  void anIdleNodeTakesOneWaitingFirstCheckWhoseRunItHasAndLeavesTheRunningOne() {
    SimulatedCluster.playMany(
        50,
        cluster -> {
          RowFixtures rows = found(cluster, "busy");
          var started = claim("dead", JobOrigin.UPLOAD, 1, null);
          var running = claim("busy", JobOrigin.UPLOAD, 1, null);
          var waiting = claim("busy", JobOrigin.UPLOAD, 0, null);
          addJob(rows, "running", running, "idle");
          addJob(rows, "failing", running.withAttempts(3, "a bug").movedTo("busy"), "idle");
          addJob(rows, "taken-over", started.movedTo("busy"), "idle");
          addJob(rows, "far-1", waiting, "other");
          addJob(rows, "far-2", waiting, "other");

          SimulatedNode idle = cluster.start("idle", "");
          cluster.clock().sleep(Duration.ofSeconds(1));
          var wanted = new AtomicInteger(1);
          steal(idle, () -> wanted.getAndDecrement() > 0);
          cluster.clock().sleep(Duration.ofSeconds(5));
          assertThat(rows.jobsOf("idle")).extracting(CheckId::run).containsExactly("taken-over");

          wanted.set(20);
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(rows.jobsOf("busy"))
              .extracting(CheckId::run)
              .containsExactlyInAnyOrder("failing", "running");
        });
  }

  @Test
  void aFirstCheckThatIsNextInLineIsLeftToItsOwnerForAFewSeconds() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          RowFixtures rows = found(cluster, "busy");
          addJob(rows, "running", claim("busy", JobOrigin.UPLOAD, 1, null), "idle");
          addJob(rows, "next", claim("busy", JobOrigin.UPLOAD, 0, null), "idle");
          SimulatedNode idle = cluster.start("idle", "");
          steal(idle, () -> true);

          cluster.clock().sleep(Duration.ofSeconds(3));
          assertThat(rows.jobsOf("idle")).isEmpty();
          cluster.clock().sleep(Duration.ofSeconds(2));
          assertThat(rows.jobsOf("idle")).extracting(CheckId::run).containsExactly("next");
        });
  }

  @Test
  void butNotByAThiefThatComesOutOfABurst() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          RowFixtures rows = found(cluster, "busy");
          addJob(rows, "running", claim("busy", JobOrigin.UPLOAD, 1, null), "idle");
          addJob(rows, "next", claim("busy", JobOrigin.UPLOAD, 0, null), "idle");
          SimulatedNode idle = cluster.start("idle", "");
          long start = cluster.clock().nanoTime();
          steal(idle, () -> cluster.clock().hasElapsed(Duration.ofSeconds(100), start));

          cluster.clock().sleep(Duration.ofSeconds(102));
          assertThat(rows.jobsOf("idle")).hasSize(1);
        });
  }

  /** Starts a node, and returns the rows of a catalog that has the suite "s". */
  private static RowFixtures found(SimulatedCluster cluster, String first) throws Exception {
    cluster.keepers().recordMembersOf(cluster.zooKeeper());
    cluster.start(first, "");
    var rows = new RowFixtures(cluster.keepers().catalog());
    rows.addSuite("s", "", 1);
    return rows;
  }

  private static void addJob(RowFixtures rows, String name, JobClaim claim, String replica) {
    rows.addRun(name, List.of("busy", replica));
    rows.assign(name, "s", claim);
  }

  private static void steal(SimulatedNode node, BooleanSupplier idle) {
    new JobStealer(node.catalog(), node.peers(), node.tasks(), (_, _) -> true, FileRow::replicas, 1)
        .start(idle);
  }

  /** Does the jobs in the node's queue one at a time, with the writes that a real node makes. */
  private static void work(SimulatedNode node) {
    var jobs = new AtomicInteger();
    steal(node, () -> jobs.get() == 0);
    var list = new QueueQueries.Arrivals(node.id(), List.of(JobOrigin.values()), Map.of());
    node.tasks()
        .repeat(
            "work",
            Duration.ofMillis(50),
            () -> {
              List<Job> queue = node.catalog().readRecent(list);
              jobs.set(queue.size());
              if (!queue.isEmpty() && begin(node, queue.getFirst())) {
                node.tasks().clock().sleep(JOB_TIME);
                finish(node, queue.getFirst().check());
              }
            });
  }

  private static boolean begin(SimulatedNode node, Job job) throws Unavailable {
    var start = new Change(job.check(), job.claim(), job.claim().withAttempts(1, null));
    return !node.catalog().execute(new ChangeClaims(List.of(start))).isEmpty();
  }

  private static void finish(SimulatedNode node, CheckId id) throws Unavailable {
    var file = new StoredFile("report of " + id, Sha256.of(new byte[0]), List.of(node.id()), 0);
    Findings found = Findings.none(1).with(Results.running(1).withStatuses("n"));
    node.catalog()
        .execute(
            new Publish(file, List.of(new Publish.Item(id, null, file.whole(), found, List.of()))));
  }
}
