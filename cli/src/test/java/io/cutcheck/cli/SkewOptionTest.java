package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code --skew} on a run whose two leases are 5 apart, and whose clocks go back by 1. */
class SkewOptionTest {
  private static final String BOTH = "possibly all(p.lease for p in procs)";

  @TempDir private Path run;

  @BeforeEach
  void writeTheRun() throws IOException {
    Files.writeString(
        run.resolve("a.jsonl"),
        "{\"ts\":10,\"set\":{\"lease\":true}}\n{\"ts\":20,\"set\":{\"lease\":false}}");
    Files.writeString(run.resolve("b.jsonl"), "{\"ts\":25,\"set\":{\"lease\":true}}\n{\"ts\":24}");
  }

  @Test
  void itReplacesTheSuitesSkewButNotAQuerysOwn() throws IOException {
    Path suite =
        Files.writeString(
            run.resolve("suite.toml"),
            "skew = 9\n[usual]\nquery = '%s'\n[own]\nquery = '%1$s'\nskew = inf".formatted(BOTH));
    Ran ran = Ran.cutcheck("check", run, "--suite", suite, "--skew", "4.50", "--json");
    assertThat(((Report) RunResult.parse(ran.out().getBytes(StandardCharsets.UTF_8))).verdicts())
        .map(verdict -> verdict.status().word() + " " + verdict.skew())
        .containsExactly("never_held 4.5", "held inf");
    assertThat(ran.out()).containsOnlyOnce("\"skew\":");
  }

  @Test
  void cutsAreCountedWithinIt() {
    assertThat(Ran.cutcheck("cuts", run).out().strip()).isEqualTo("9");
    assertThat(Ran.cutcheck("cuts", run, "--skew", "1").out().strip()).isEqualTo("5");
  }

  @Test
  void oneThatIsNoNumberOrContradictsTheLogsIsRefused() {
    Ran negative = Ran.cutcheck("explain", run, "--query", BOTH, "--skew=-1");
    assertThat(negative.exit()).isEqualTo(2);
    assertThat(negative.err()).contains("not negative");
    assertThat(Ran.cutcheck("view", run, "--skew=1").err()).contains("--suite FILE or --query");
    Ran counting = Ran.cutcheck("cuts", run, "--skew", "0.5");
    assertThat(counting.exit()).isEqualTo(2);
    assertThat(counting.err()).contains("b.jsonl:1", "b.jsonl:2", "allows is 1");
    Ran checking = Ran.cutcheck("check", run, "--query", BOTH, "--skew", "0.5");
    assertThat(checking.exit()).isEqualTo(2);
    assertThat(checking.out()).contains("invalid", "allows is 1");
  }
}
