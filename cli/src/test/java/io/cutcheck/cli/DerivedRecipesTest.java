package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Lists;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The cookbook's recipes with derived variables pass on their simulator's runs, and each finds its
 * bug.
 */
class DerivedRecipesTest {
  private static final Path EXAMPLE = Ran.REPOSITORY.resolve("examples/machines");

  @TempDir private Path folder;

  static List<Document.Block> recipes() throws IOException {
    List<Document.Block> recipes =
        Lists.filter(Document.read("docs/cookbook.md").blocks(), it -> it.value("bug").isPresent());
    assertThat(recipes).hasSize(5);
    return recipes;
  }

  @Test
  void aSoundRunPassesWithoutAWarning() throws Exception {
    Ran ran =
        cutcheck(
            "check",
            simulated("--seed=1"),
            "--suite",
            EXAMPLE.resolve("suite.toml"),
            "--strict",
            "--budget=0");
    assertThat(ran.exit()).as(ran.out()).isZero();
  }

  @ParameterizedTest
  @MethodSource("recipes")
  void eachFindsItsBugAndVerifyAgreesWithoutTheSuite(Document.Block recipe) throws Exception {
    Path suite = EXAMPLE.resolve("suite.toml");
    assertThat(Files.readString(suite)).contains(recipe.text());
    Path run = simulated("--bug=" + recipe.value("bug").orElseThrow());
    String json = cutcheck("check", run, "--suite", suite, "--json", "--proofs").out();
    var report = (Report) RunResult.parse(json.getBytes(StandardCharsets.UTF_8));
    assertThat(report.verdicts())
        .filteredOn(
            it -> recipe.text().contains("[" + it.name() + "]") && it.status() != Status.MEASURED)
        .isNotEmpty()
        .allMatch(Verdict::isUnexpected);
    Ran verified = cutcheck("verify", run, Files.writeString(folder.resolve("report.json"), json));
    assertThat(verified.exit()).as(verified.out() + verified.err()).isZero();
  }

  private Path simulated(String option) throws IOException, InterruptedException {
    Path run = folder.resolve("run");
    Process simulator =
        new ProcessBuilder(
                "python3", EXAMPLE.resolve("simulate.py").toString(), run.toString(), option)
            .start();
    assertThat(simulator.waitFor()).isZero();
    return run;
  }
}
