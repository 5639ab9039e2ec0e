package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class QueueFollowerTest {
  private static final int JOBS = 2 * QueueQueries.PAGE + 500;

  private final List<CheckId> heard = new ArrayList<>();
  private final AtomicInteger held = new AtomicInteger(JOBS);

  @Test
  void eachArrivalIsHeardOfOnceAlsoAfterAnOutage() {
    SimulatedCluster.play(
        0,
        cluster -> {
          RowFixtures rows = follow(cluster);
          cluster.zooKeeper().setDown(true);
          List<CheckId> jobs =
              IntStream.range(0, JOBS)
                  .mapToObj(i -> add(rows, "r" + i, JobOrigin.values()[i % 3]))
                  .toList();
          cluster.clock().sleep(Duration.ofSeconds(20));
          cluster.zooKeeper().setDown(false);
          cluster.clock().sleep(Duration.ofSeconds(8));
          rows.update(jobs.getFirst(), check -> check.with(check.claim().withAttempts(1, null)));
          cluster.clock().sleep(Duration.ofMinutes(1));

          assertThat(heard).hasSize(JOBS);
          assertThat(Set.copyOf(heard)).isEqualTo(Set.copyOf(jobs));
        });
  }

  @Test
  void aFullNodeHearsOnlyOfUrgentJobsUntilItHasRoom() {
    SimulatedCluster.play(
        0,
        cluster -> {
          held.set(Integer.MAX_VALUE);
          RowFixtures rows = follow(cluster);
          CheckId later = add(rows, "later", JobOrigin.BACKGROUND);
          CheckId urgent = add(rows, "urgent", JobOrigin.UPLOAD);
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(heard).containsExactly(urgent);

          held.set(2);
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(heard).containsExactly(urgent, later);
        });
  }

  @Test
  void aJobThatTheNodeDoesNotHoldIsHeardOfAgain() {
    SimulatedCluster.play(
        0,
        cluster -> {
          CheckId job = add(follow(cluster), "run", JobOrigin.BACKGROUND);
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(heard).containsExactly(job);

          held.set(0);
          cluster.clock().sleep(Duration.ofSeconds(21));
          assertThat(heard).startsWith(job, job);
        });
  }

  private RowFixtures follow(SimulatedCluster cluster) throws Exception {
    cluster.keepers().recordMembersOf(cluster.zooKeeper());
    SimulatedNode node = cluster.start("a", "");
    new QueueFollower(
            node.catalog(), node.peers(), node.tasks(), job -> heard.add(job.check()), held::get)
        .start(_ -> {});
    var rows = new RowFixtures(cluster.keepers().catalog());
    rows.addSuite("s", "", 1);
    return rows;
  }

  private static CheckId add(RowFixtures rows, String run, JobOrigin origin) {
    rows.addRun(run, List.of("a"));
    return rows.assign(run, "s", JobClaim.of("a", origin));
  }
}
