package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class JobTakeoverTest {
  /** Behind a firewall that rejects, every port seems closed, and no long job would ever end. */
  @Test
  void aNodeThatAllRefuseDoesNotPassAJobRoundForEver() {
    SimulatedCluster.play(
        0,
        cluster -> {
          cluster.start("a", "");
          cluster.start("b", "");
          SimulatedNode cutOff = cluster.start("c", "");
          cluster.keepers().recordMembersOf(cluster.zooKeeper());
          cluster.clock().sleep(Duration.ofSeconds(1));
          var rows = new RowFixtures(cluster.keepers().catalog());
          rows.addRun("run", List.of("a", "b"));
          rows.addSuite("suite", "", 1);
          CheckId id = rows.assign("run", "suite", JobClaim.of("a", JobOrigin.UPLOAD));
          var takeover =
              new JobTakeover(
                  cutOff.catalog(),
                  cutOff.peers(),
                  new OwnerSelector(cutOff.peers(), FileRow::replicas, cluster.random()),
                  new SimpleMeterRegistry());

          var owners = new StringBuilder();
          for (int second : List.of(0, 1, 8, 9, 16, 24, 60, 61)) {
            String owner = rows.check(id).claim().owner();
            owners.append(owner);
            takeover.refused(owner, TimeUnit.SECONDS.toNanos(second));
            takeover.moveFromUnreachable();
          }

          assertThat(owners).as("it rests while the refusals go on").hasToString("ababaaab");
        });
  }
}
