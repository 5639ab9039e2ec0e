package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.output.JUnitXmlOutput;
import io.cutcheck.cli.output.ResultOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of the files that {@code --junit} and {@code --html} name. */
class ResultPathsTest {
  private static final Path RUN = Ran.REPOSITORY.resolve("examples/leases");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"--junit,seed-1.tar", "--html,seed-1.tar", "--html,seed-1", "--junit,a.jsonl"})
  void anOptionWhoseFileWasForgottenDoesNotTakeTheFirstRun(String option, String name)
      throws Exception {
    Path first = Files.writeString(folder.resolve(name), "its logs");
    Ran ran = cutcheck("check", "--query", "possibly false", option, first, RUN);
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.err()).contains(name + ": would be overwritten");
    assertThat(first).hasContent("its logs");
  }

  @Test
  void untilTheEndTheJUnitFileIsAnError() throws Exception {
    Path file = folder.resolve("results.xml");
    ResultOptions.voidOldFiles("check", "--junit", file.toString());
    var output = new JUnitXmlOutput(file, false, 0);
    assertThat(file).content().contains("<error", "</testsuites>");
    output.end(ExitCode.OK);
    assertThat(file).content().startsWith("<?xml").doesNotContain("<error");
  }
}
