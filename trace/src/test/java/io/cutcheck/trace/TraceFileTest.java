package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceFileTest {
  @TempDir private Path folder;

  @Test
  void aLoadedTraceIsTheOneThatWasWritten() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      // The last has arrays of more than one block.
      Trace trace = randomTrace(seed, seed == 99 ? 40_000 : 2 * seed);
      Trace loaded = TraceFile.write(trace, folder.resolve("columns")).load();
      assertThat(TraceFacts.withNumbering(loaded)).isEqualTo(TraceFacts.withNumbering(trace));
      assertThat(loaded.ranks()).isEqualTo(trace.ranks());
      assertThat(loaded.messages().sendsReceived()).isEqualTo(trace.messages().sendsReceived());
      assertThat(loaded.fileOf(0)).isEqualTo(trace.fileOf(0));
    }
  }

  @Test
  void anyChangeToTheFileIsRefused() throws Exception {
    TraceFile file = TraceFile.write(randomTrace(1, 5), folder.resolve("columns"));
    byte[] sound = Files.readAllBytes(file.path());
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(sound, at)}) {
        Files.write(file.path(), damaged);
        assertThatThrownBy(file::load).isInstanceOf(IOException.class);
      }
    }
  }

  private static Trace randomTrace(int seed, int events) throws Exception {
    var files = new HashMap<String, byte[]>();
    RandomLogs.of(new Random(seed), events).forEach((name, log) -> files.put(name + ".jsonl", log));
    return Traces.read(RunSource.ofFiles("run", files));
  }
}
