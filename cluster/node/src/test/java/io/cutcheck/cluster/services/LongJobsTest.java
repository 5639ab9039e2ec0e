package io.cutcheck.cluster.services;

import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults have left many long jobs on one node, and the others have nothing to do. */
@Isolated
class LongJobsTest {
  private static final int NODES = 5;
  private static final int JOBS = 9;
  private static final Times A_LONG_QUESTION =
      new Times(Duration.ofMillis(100), Duration.ofSeconds(25));

  /**
   * Three jobs in a row, on the slowest core. If their node must do all those that it has begun, or
   * that were begun elsewhere, it takes from four to nine.
   */
  private static final Duration LONGEST = Duration.ofSeconds(3 * 35);

  /** The parameter is how many crashes each job has met. From three on, it is run alone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void idleNodesTakeThoseThatHaveNoCore(int crashes) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, NODES, A_LONG_QUESTION, 1)) {
            night.store(JOBS);
            cluster.nodes().stream().skip(1).forEach(SimulatedNode::pause);
            List<CheckId> jobs = giveJobsToFirstNode(night, crashes);
            cluster.clock().sleep(Duration.ofSeconds(5));
            cluster.nodes().forEach(SimulatedNode::resume);

            cluster.clock().sleep(LONGEST);
            assertThat(jobs)
                .extracting(job -> night.rows().check(job).claim())
                .as("the claims of unfinished jobs")
                .containsOnlyNulls();
          }
        });
  }

  private static List<CheckId> giveJobsToFirstNode(SimulatedNight night, int crashes) {
    return IntStream.range(0, JOBS)
        .mapToObj(i -> night.assign("stored-" + i, claim(JobOrigin.BACKGROUND, crashes, null)))
        .toList();
  }
}
