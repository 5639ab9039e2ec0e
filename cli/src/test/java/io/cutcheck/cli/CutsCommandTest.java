package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutsCommandTest {
  @TempDir private Path folder;

  @Test
  void printsTheGeneratorsCountAloneOrExitsThree() throws IOException {
    GeneratedRun run = Generator.generate(Recipe.of(1, 12, 20_000).hot(1_000_000_000_000L, false));
    Path logs = run.writeTo(folder.resolve("hot"));
    for (int threads : new int[] {1, 4}) {
      assertThat(Ran.cutcheck("cuts", logs, "--threads", threads))
          .isEqualTo(new Ran(0, run.cuts().orElseThrow() + System.lineSeparator(), ""));
    }
    Ran stopped = Ran.cutcheck("cuts", logs, "--budget", "1_000");
    assertThat(stopped.exit()).isEqualTo(3);
    assertThat(stopped.out()).isEmpty();
    assertThat(stopped.err()).contains("budget ran out");
  }

  @Test
  void aLargeRunWithDistinctTimestampsHasOneCutForEachUnderNoSkew() throws IOException {
    for (int process = 0; process < 128; process++) {
      StringBuilder log = new StringBuilder();
      for (int event = 0; event < 2_100; event++) {
        log.append("{\"ts\":").append(128 * event + process).append("}\n");
      }
      Files.writeString(folder.resolve("p" + process + ".jsonl"), log);
    }
    assertThat(Ran.cutcheck("cuts", folder, "--skew", 0).out().strip()).isEqualTo("268801");
  }
}
