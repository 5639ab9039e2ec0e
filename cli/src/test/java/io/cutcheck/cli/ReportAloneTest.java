package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report is all that {@code verify} needs, and its warnings are always checked. */
class ReportAloneTest {
  private static final String QUIET =
      """
      unset = { panicked = false, owner = "", locks = { l0 = "" }, "$quiet" = "" }
      unseen = ["panic"]
      [params]
      quiet = "resting"
      low = 1
      high = 1
      [panicked]
      query = 'possibly any(p.panicked or label(p) == "panic" for p in procs)'
      [keyed_by_a_string]
      query = 'possibly any(p.owner in p.txn for p in procs)'
      expect = "held"
      [locked]
      query = 'possibly any(p.locks[k] == name(p) for p in procs for k in p.locks)'
      [rests]
      query = 'possibly any(label(e) == quiet for e in events if label(e) == quiet) or low < high'
      [crashed]
      query = 'possibly any(label(e) in ["crash", "panic"] for e in events)'
      unseen = ["crash"]
      """;

  @TempDir Path scratch;
  private Path run;

  @BeforeEach
  void writeRun() throws IOException {
    run = Files.createDirectory(scratch.resolve("run"));
    Files.writeString(
        run.resolve("n1.jsonl"),
        """
        {"label":"start","set":{"txn":{"":1,"a":2}}}
        {"end":1}
        """);
  }

  @Test
  void whatASuiteDeclaresIsInTheReport() throws IOException {
    Ran checked = check(QUIET);
    assertThat(checked.exit()).as(checked.out()).isZero();
    Ran verified = verify(checked.out());
    assertThat(verified.out()).endsWith("\n5 confirmed in full\n").doesNotContain("--suite");
    assertThat(verified.exit()).isZero();
  }

  @Test
  void aReportThatDropsItsDeclarationsIsRefused() throws IOException {
    String report = check(QUIET).out();
    assertThat(verify(report.replace("\"unset\":", "\"other\":")).out())
        .contains("panicked: REFUSED: the query is invalid");
    assertThat(verify(report.replace("\"unseen\":", "\"other\":")).out())
        .contains("crashed: REFUSED: it lacks a warning");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "possibly any(label(e) == \"strat\" for e in events)",
        "possibly any(label(e) == typo for e in events)",
        "definitely all(seq(p) >= 0 for p in procs)",
        "for e in events if seq(e) > 1: definitely ended",
        "possibly not linearizable(write(\"k\", 1, e) for e in events)"
      })
  void aWarningThatIsRemovedIsMissed(String query) throws IOException {
    String report = check("params.typo = 'strat'\nq.query = '%s'".formatted(query)).out();
    assertThat(verify(report).exit()).isZero();
    String edited = report.replaceAll("\"warnings\":\\[\".*?[^\\\\]\"],", "");
    assertThat(edited).isNotEqualTo(report);
    assertThat(verify(edited).out()).contains("q: REFUSED: it lacks a warning");
  }

  @Test
  void anEarlierEnginesVerdictOnABareMinStillStands() throws IOException {
    String report =
        check("q.query = 'possibly min((seq(e) for e in events), default=0) > 1'")
            .out()
            .replace(
                "min((seq(e) for e in events), default=0)",
                "min( seq(e) for e in events            )");
    assertThat(verify(report).out()).contains("REFUSED", "default=");
    assertThat(verify(report.replaceFirst("\"engine\":\"[^\"]*\"", "\"engine\":\"3.1\"")).out())
        .endsWith("\n1 confirmed in full\n");
  }

  private Ran check(String suite) throws IOException {
    Path file = Files.writeString(scratch.resolve("suite.toml"), suite);
    return cutcheck("check", run, "--suite", file, "--json", "--proofs", "--strict");
  }

  private Ran verify(String report) throws IOException {
    return cutcheck("verify", run, Files.writeString(scratch.resolve("report.json"), report));
  }
}
