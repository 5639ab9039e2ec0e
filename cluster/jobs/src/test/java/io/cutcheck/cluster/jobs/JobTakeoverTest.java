package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.Neighbour;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunRecord;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobTakeoverTest {
  /** Behind a firewall that rejects, every port seems closed, and no long job would ever end. */
  @Test
  void aNodeThatAllRefuseDoesNotPassAJobRoundForEver(@TempDir Path folder) throws Exception {
    try (var founder = LoneStore.start(folder);
        var _ = new Neighbour(founder, folder, "a", 0);
        var _ = new Neighbour(founder, folder, "b", 0);
        var cutOff = new Neighbour(founder, folder, "c", 0)) {
      Catalog catalog = founder.catalog();
      var id = new CheckId("run", "suite");
      var run =
          new RunRecord(
              founder.keep("run", "logs"), List.of("a", "b"), List.of(), 1, 1, 1, true, "", 0, 0);
      var job = CheckRecord.pending(null, new JobClaim("a", JobOrigin.UPLOAD, 0, null));
      assertThat(catalog.change(catalog.runs().read("run")).put(run).add(id, job).commit())
          .isTrue();

      var takeover =
          new JobTakeover(
              catalog,
              cutOff.peers(),
              new OwnerSelector(cutOff.peers(), cutOff.store()::nodesFor, new Random()),
              new SimpleMeterRegistry());
      var owners = new StringBuilder();
      for (int second : List.of(0, 1, 8, 9, 16, 24, 60, 61)) {
        String owner = catalog.checks().read(id).orElseThrow().record().claim().owner();
        owners.append(owner);
        takeover.refused(owner, TimeUnit.SECONDS.toNanos(second));
        takeover.moveFromUnreachable();
      }
      assertThat(owners).as("it rests while the refusals go on").hasToString("ababaaab");
    }
  }
}
