package io.cutcheck.cluster.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** In a JVM of its own, which would end on an error of the JVM's. */
class HeapBrakeTest {
  @Test
  void workThatWouldFillTheHeapFailsFirstAndTheNextHasRoomAgain() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Greedy.class.getName())
            .redirectErrorStream(true)
            .start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(said).containsSubsequence("1000 MiB: the heap is nearly full", "180 MiB: fits");
    assertThat(process.waitFor()).isZero();
  }

  static final class Greedy {
    static void main() throws Exception {
      var scheduler = new Scheduler(1, 1 << 20, Processor.SYSTEM, Clock.SYSTEM);
      for (int mib : new int[] {1000, 180}) {
        try (Permit permit = scheduler.request(WorkClass.AD_HOC, 1, 1)) {
          permit.awaitAdmission(Duration.ofMinutes(1));
          System.out.println(mib + " MiB: " + WorkerThread.call(permit, () -> take(mib)));
        } catch (OutOfMemoryError e) {
          System.out.println(mib + " MiB: " + e.getMessage());
        }
      }
    }

    private static String take(int mib) {
      var held = new ArrayList<byte[]>();
      while (held.size() < 128 * mib) {
        held.add(new byte[8 << 10]);
        WorkerThread.SAFE_POINT.reach();
      }
      return "fits";
    }
  }
}
