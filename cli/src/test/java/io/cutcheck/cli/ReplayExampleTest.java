package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of {@code examples/replay}. */
class ReplayExampleTest {
  @TempDir private Path folder;

  @Test
  void theSimulatorHitsTheRaceThatItsFirstRunMissed() throws Exception {
    assertThat(simulate("first", "--seed", "5")).isEqualTo("no deadlock\n");
    Ran checked =
        Ran.cutcheck(
            "check",
            folder.resolve("first"),
            "--suite",
            Ran.REPOSITORY.resolve("suites/deadlock.toml"),
            "--json",
            "--proofs");
    assertThat(checked.exit()).isOne();
    Path report = Files.writeString(folder.resolve("report.json"), checked.out());
    assertThat(Ran.cutcheck("verify", folder.resolve("first"), report).out())
        .doesNotContain("REFUSED");
    assertThat(simulate("second", "--replay", "report.json"))
        .startsWith("alice and bob wait for each other");
  }

  private String simulate(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of("python3", Ran.REPOSITORY.resolve("examples/replay/simulate.py").toString()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
