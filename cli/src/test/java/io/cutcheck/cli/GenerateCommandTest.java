package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class GenerateCommandTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"payments", "sharded", "transactions"})
  void runsOfColumnLogsGetTheirPlantedTruth(String shape) throws Exception {
    boolean isPlain = shape.equals("sharded");
    Path run = scratch.resolve(shape);
    String zstd = isPlain ? "--no-zstd" : "--zstd";
    assertThat(
            cutcheck("generate", "--shape", shape, "--encoding=columns", zstd, "--out", run).exit())
        .isZero();

    assertThat(run.toFile().list())
        .contains(isPlain ? "n0.cut" : "n0.cut.zst")
        .noneMatch(name -> name.contains(".jsonl"));
    assertGetsItsTruth(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "lopsided", "chain", "silent", "flood"})
  void runsTooLargeForBruteForceGetTheirPlantedTruth(String shape) throws Exception {
    for (int seed = 1; seed <= 6; seed++) {
      Path run = scratch.resolve(shape + "-seed-" + seed);
      assertThat(
              cutcheck(
                      "generate",
                      "--shape",
                      shape,
                      "--seed",
                      seed,
                      "--processes",
                      9 * seed,
                      "--events",
                      8_000,
                      "--out",
                      run)
                  .exit())
          .isZero();
      assertGetsItsTruth(run);
    }
  }

  @Test
  void aHotRunHasTheCutsThatWerePrintedAndItsNeedleIsFound() throws Exception {
    Path run = scratch.resolve("hot");
    Ran made =
        cutcheck(
            "generate",
            "--shape",
            "hot",
            "--needle",
            "--cuts",
            100_000,
            "--processes",
            5,
            "--events",
            500,
            "--out",
            run);
    assertThat(cutcheck("cuts", run).out()).isNotBlank().isEqualTo(made.out());
    assertGetsItsTruth(run);
  }

  @Test
  void writesBrokenRunsAsTars() {
    Path tar = scratch.resolve("bad.tar");
    cutcheck("generate", "--broken", "causal_cycle", "--zstd", "--out", tar);
    assertThat(cutcheck("check", tar, "--query", "possibly true", "--json").out())
        .contains("\"causal_cycle\"", "n0.jsonl.zst");
  }

  @Test
  void refusesImpossibleSizesAndAFolderInUse() {
    assertThat(cutcheck("generate", "--processes", 1, "--out", scratch).exit()).isEqualTo(2);
    assertThat(cutcheck("generate", "--shape", "hot", "--events", 9, "--out", scratch).exit())
        .isEqualTo(2);
    assertThat(cutcheck("generate", "--out", scratch).exit()).isZero();
    assertThat(cutcheck("generate", "--out", scratch).err()).contains("not empty");
  }

  private static void assertGetsItsTruth(Path run) throws Exception {
    ObjectNode found = JSON.createObjectNode();
    JSON.readTree(cutcheck("check", run, "--suite", run.resolve("suite.toml"), "--json").out())
        .path("verdicts")
        .forEach(verdict -> found.set(verdict.path("name").asText(), verdict.path("status")));
    assertThat(found)
        .as("%s", run.getFileName())
        .isEqualTo(JSON.readTree(run.resolve("expected.json").toFile()));
  }
}
