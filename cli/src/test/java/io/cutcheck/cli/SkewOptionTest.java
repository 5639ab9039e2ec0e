package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
  void aManifestsCountsWhereNoOtherIsSetBeItInf(@TempDir Path out) throws IOException {
    stateSkew("4.50");
    Path suite =
        Files.writeString(
            out.resolve("suite.toml"),
            "[usual]\nquery = '%s'\n[own]\nquery = '%1$s'\nskew = inf\n[t]\nquery = 'possibly timed'"
                .formatted(BOTH));
    Path unbounded =
        Files.writeString(out.resolve("inf.toml"), "skew = inf\n[q]\nquery = '%s'".formatted(BOTH));

    assertThat(verdicts("--suite", suite))
        .containsExactly("never_held 4.5", "held inf", "held 4.5");
    assertThat(verdicts("--suite", suite, "--skew=9"))
        .containsExactly("held 9", "held inf", "held 9");
    assertThat(verdicts("--suite", unbounded)).containsExactly("held inf");
    assertThat(verdicts("--query", BOTH)).containsExactly("never_held 4.5");
    assertThat(verdicts("--query", BOTH, "--skew=inf")).containsExactly("held inf");
    assertThat(Ran.cutcheck("cuts", run).out())
        .isEqualTo(Ran.cutcheck("cuts", run, "--skew=4.5").out());
    assertThat(Ran.cutcheck("cuts", run, "--skew=inf").out().strip()).isEqualTo("9");

    String json = Ran.cutcheck("check", run, "--suite", suite, "--json", "--proofs").out();
    Path report = Files.writeString(out.resolve("report.json"), json);
    assertThat(Ran.cutcheck("verify", run, report, "--strict").exit()).isZero();
    assertThat(Ran.cutcheck("verify", run, report, "--strict", "--suite", suite).exit()).isZero();
    stateSkew("9");
    assertThat(Ran.cutcheck("verify", run, report, "--suite", suite).exit()).isOne();
  }

  @Test
  void aManifestsDoesNotCountBelowAFileThatSetsOne(@TempDir Path out) throws IOException {
    stateSkew("1");
    Files.writeString(out.resolve("leases.toml"), "[q]\nquery = '%s'".formatted(BOTH));
    Files.writeString(out.resolve("middle.toml"), "include = ['leases.toml']");
    Path top = out.resolve("top.toml");
    for (String included : List.of("leases.toml", "middle.toml")) {
      for (String line : List.of("", "skew = 50", "skew = 2", "skew = inf")) {
        Files.writeString(top, line + "\ninclude = ['" + included + "']");
        String expected = line.isEmpty() ? "never_held 1" : "held inf";
        assertThat(verdicts("--suite", top)).as(line).containsExactly(expected);
        assertThat(verdicts("--suite", top, "--skew=3")).containsExactly("never_held 3");
        Path bundle =
            Files.writeString(out.resolve("bundle.toml"), Ran.cutcheck("bundle", top).out());
        assertThat(verdicts("--suite", bundle)).as(line).containsExactly(expected);
      }
    }
  }

  @Test
  void anIncludedQuestionThatReadsTimedIsNotLeftWithoutABound(@TempDir Path out)
      throws IOException {
    stateSkew("5");
    Files.writeString(out.resolve("more.toml"), "[q]\nquery = 'possibly timed'");
    Path top = Files.writeString(out.resolve("top.toml"), "skew = 5\ninclude = ['more.toml']");
    Ran ran = Ran.cutcheck("check", run, "--suite", top);
    assertThat(ran.err()).contains("meant for this included question too?");
    assertThat(ran.exit()).isEqualTo(2);
  }

  @Test
  void aManifestsIsANumberThatTheLogsAllow() throws IOException {
    for (String bad : List.of("-1", "\"5\"", "null", "1e999999999", "1,\"skew\":1")) {
      stateSkew(bad);
      assertThat(Ran.cutcheck("check", run, "--query", BOTH, "--json").out())
          .contains("malformed", "skew");
    }
    stateSkew("0.5");
    assertThat(verdicts("--query", BOTH)).containsExactly("invalid 0.5");
  }

  private void stateSkew(String skew) throws IOException {
    Files.writeString(
        run.resolve("manifest.json"), "{\"processes\":{\"a\":2,\"b\":2},\"skew\":" + skew + "}");
  }

  private List<String> verdicts(Object... options) throws IOException {
    Ran ran =
        Ran.cutcheck(
            Stream.concat(Stream.of("check", run, "--json"), Stream.of(options)).toArray());
    return Report.parse(ran.out().getBytes(StandardCharsets.UTF_8)).verdicts().stream()
        .map(verdict -> verdict.status().word() + " " + verdict.skew())
        .toList();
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
