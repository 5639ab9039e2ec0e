package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.query.Question;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Reads that have to compute, on a simulated node. */
@Isolated
class OnDemandWorkTest {
  @Test
  void aFullLineOfReadsKeepsNoUploadOut() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var slow = new Times(Duration.ofMillis(100), Duration.ofSeconds(40));
          try (var night = new SimulatedNight(cluster, 2, slow, 1)) {
            night.store(1);
            RunRow run = night.rows().run("stored-0");
            Question question = Question.adHoc("possibly sum(p.x for p in procs) > 1");
            for (String id : new String[] {"n0", "n1"}) {
              SimulatedWorker worker = night.worker(id);
              for (int i = 0; i < 300; i++) {
                worker
                    .node()
                    .tasks()
                    .submit(() -> worker.services().views().plan(run, question, () -> false));
              }
            }
            cluster.clock().sleep(Duration.ofMillis(500));
            assertThat(night.worker("n0").jobs().scheduler().load().waiting()).isEqualTo(256);

            Future<Void> upload = night.storeOn("n0", "small");
            cluster.clock().sleep(Duration.ofSeconds(5));
            assertThat(upload.state()).isEqualTo(Future.State.SUCCESS);
          }
        });
  }
}
