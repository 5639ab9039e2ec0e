package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnFileTest {
  private static Trace trace(int seed, int events) throws Exception {
    var files = new HashMap<String, byte[]>();
    RandomLogs.of(new Random(seed), events)
        .forEach((process, log) -> files.put(process + ".jsonl", log));
    return Traces.read(RunSource.ofFiles("run", files));
  }

  @Test
  void aTraceComesBackTheSame() throws Exception {
    for (int seed = 0; seed < 50; seed++) {
      Trace trace = trace(seed, seed == 7 ? 50_000 : 3 * seed);
      assertThat(Facts.of(ColumnFile.read(ColumnFile.write(trace))))
          .as("seed %d", seed)
          .isEqualTo(Facts.of(trace));
    }
  }

  @Test
  void aTruncatedOrCorruptFileIsRefused() throws Exception {
    byte[] file = ColumnFile.write(trace(1, 20));
    for (int at = 0; at < file.length; at++) {
      byte[] truncated = Arrays.copyOf(file, at);
      byte[] corrupt = file.clone();
      corrupt[at] ^= (byte) (1 << at % 8);
      assertThatIOException().isThrownBy(() -> ColumnFile.read(truncated));
      assertThatIOException().isThrownBy(() -> ColumnFile.read(corrupt));
    }
  }
}
