package io.cutcheck.previous.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Checkpoints that an earlier version wrote, and did not list. */
@Isolated
class OldCheckpointsTest {
  @Test
  void theyAreCountedAfterAnUpgradeAndThoseBeyondTheSpaceGo() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SimulatedNight.PAYMENTS, 1)) {
            night.store(2);
            var claim = new JobClaim("n0", JobOrigin.UPLOAD, 0, null);
            List<CheckId> checks =
                List.of(night.assign("stored-0", claim), night.assign("stored-1", claim));
            assertThat(night.endWithin(Duration.ofMinutes(1), checks)).isTrue();
            // Suites have a space here, and ad-hoc queries none.
            saveUnlisted(night, CheckId.checkpoint("stored-0", "of-the-suite"));
            saveUnlisted(night, CheckId.checkpoint("stored-1", "of-a-query"));
            endQuery(night.catalog(), checks.getLast());

            night.restart("n2");
            cluster.clock().sleep(Duration.ofMinutes(1));

            Catalog catalog = night.catalog();
            catalog.catchUp();
            assertThat(catalog.checkpoints().oldestFirst())
                .extracting(entry -> entry.checkpoint().key(), entry -> entry.bytes())
                .containsExactly(tuple("of-the-suite", 100L));
            assertThat(catalog.checks().checkpointsOf("stored-0")).hasSize(1);
            assertThat(catalog.checks().checkpointsOf("stored-1")).isEmpty();
          }
        });
  }

  private static void saveUnlisted(SimulatedNight night, CheckId id)
      throws IOException, InterruptedException {
    SimulatedWorker old = night.worker("n0");
    Catalog catalog = old.node().catalog();
    RunEntry run = catalog.runs().read(id.run());
    var record = CheckRecord.checkpoint(old.store().save(run, new byte[100]));
    assertThat(catalog.change(run).add(id, record).commit()).isTrue();
  }

  private static void endQuery(Catalog catalog, CheckId like) throws IOException {
    CheckRecord ended = catalog.checks().read(like).orElseThrow().record();
    RunEntry run = catalog.runs().read(like.run());
    var id = CheckId.adHoc(like.run(), "query");
    assertThat(catalog.change(run).add(id, ended).commit()).isTrue();
  }
}
