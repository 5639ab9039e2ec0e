package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CrowdedWaitsTest {
  private static final String QUESTION = "[query]\nquery = 'possibly true'\n";
  private static final CheckId ENDLESS = CheckId.adHoc("run", "endless");
  private static final CheckId ENDED = CheckId.adHoc("run", "ended");
  private static final Duration WAIT = Duration.ofMinutes(1);

  @Test
  void thoseWhoWaitKeepNobodyFromACheckThatHasEnded() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          Catalog catalog = node.catalog();
          catalog.open();
          var run =
              new RunRecord(
                  Sha256.of(new byte[1]), List.of("a"), List.of(), 1, 1, 1, true, "", 0, 1);
          var claim = new JobClaim("gone", JobOrigin.AD_HOC, 0, null);
          catalog
              .change(catalog.runs().read("run"))
              .put(run)
              .add(ENDLESS, CheckRecord.pending(QUESTION + "#".repeat(60_000), claim))
              .add(ENDED, new CheckRecord(QUESTION, null, null, "c", false, List.of(), null))
              .commit();
          var publisher = new VerdictPublisher(catalog, null, new SimpleMeterRegistry());
          var suites = new SuiteCache(catalog);
          var reader =
              new ReportReader(
                  catalog, node.peers(), publisher, suites, null, null, cluster.clock());

          // Each takes eight of the 2,048 places.
          for (int i = 0; i < 256; i++) {
            node.tasks().submit(() -> reader.await(ENDLESS, WAIT));
          }
          cluster.clock().sleep(Duration.ofSeconds(1));

          assertThatExceptionOfType(Unavailable.class)
              .isThrownBy(() -> reader.await(ENDLESS, WAIT));
          assertThat(reader.await(ENDED, WAIT)).isPresent();
        });
  }
}
