package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Work for someone who waits has few places, so none may keep one for long. */
class LoaderTest {
  @Test
  void slowProofsMakeWayForAnAdHocQuery() throws Exception {
    var gate = new Gate(1, 100);
    var loader = new TraceLoader(gate, null, 1 << 20);
    var proof = new CompletableFuture<String>();
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int place = 0; place < 2; place++) {
          callers.submit(() -> loader.admitted(1, Duration.ofMillis(100), proof::get));
        }
        Eventually.holds("both places to be taken", () -> gate.load().running() == 2);
        assertThat(loader.admitted(1, Duration.ofHours(1), () -> "verdict")).isEqualTo("verdict");
      } finally {
        proof.complete("proof");
      }
    }
  }
}
