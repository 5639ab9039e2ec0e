package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Uploads under a name that has a run already. */
@Isolated
class TakenNameTest {
  /** Too small for a validation to overdraw. */
  private static final Machine SMALL = new Machine(1, 50 << 20);

  @Test
  void theyAreAnsweredWhenProtectedWorkHasAllTheMemory() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SMALL, SimulatedNight.PAYMENTS, 1)) {
            SimulatedWorker node = night.worker("n0");
            byte[] tar = tarOf(1);
            assertThat(answer(node, tar)).isEqualTo(Kind.CREATED);
            Scheduler scheduler = node.jobs().scheduler();
            var history = new ServiceHistory(0);
            history.hasLostAtLeast(Duration.ofHours(1));

            try (Permit _ = scheduler.request(WorkClass.LONG, history, SMALL.memoryBytes(), 1)) {
              assertThat(answer(node, tar)).isEqualTo(Kind.SAME);
              assertThat(answer(node, Arrays.copyOf(tar, tar.length + 1024))).isEqualTo(Kind.SAME);
              assertThat(answer(node, tarOf(2))).isEqualTo(Kind.CONFLICT);
            }
          }
        });
  }

  private static Kind answer(SimulatedWorker node, byte[] tar)
      throws IOException, InterruptedException {
    return node.node().call(() -> node.answer("run", null, tar, Duration.ZERO, () -> false)).kind();
  }

  private static byte[] tarOf(int value) throws IOException, RejectedRun {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(
        RunSource.ofLogs("run", Map.of("p.jsonl", "{\"set\":{\"x\":" + value + "}}\n")), tar);
    return tar.toByteArray();
  }
}
