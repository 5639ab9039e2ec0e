package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.output.ProgressLine;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Document;

class CheckCommandTest {
  private static final Path LEASES = Ran.REPOSITORY.resolve("examples/leases");
  private static final Path SUITE = LEASES.resolve("suite.toml");

  @TempDir private Path folder;

  private Path run(String name, String log) throws IOException {
    Path run = Files.createDirectory(folder.resolve(name));
    Files.writeString(run.resolve("a.jsonl"), log);
    return run;
  }

  private Path suite(String... queries) throws IOException {
    StringBuilder toml = new StringBuilder();
    for (int index = 0; index < queries.length; index++) {
      toml.append("[q%d]\nquery = '%s'\n".formatted(index, queries[index]));
    }
    return Files.writeString(folder.resolve("suite.toml"), toml);
  }

  @Test
  void aViolationIsShownWithItsValuesFilesAndLines() {
    Ran ran = cutcheck("check", LEASES, "--suite", SUITE);
    assertThat(ran.exit()).isEqualTo(1);
    assertThat(ran.err()).isEmpty();
    assertThat(ran.out())
        .containsPattern("FAIL +two_leases +held, expected never_held")
        .containsPattern("b: holds_lease = true +b.jsonl:2 +\\{\"recv\":\\[\"grant-2\"]")
        .containsPattern("ok +somebody_served +held")
        .endsWith("1 run: 2 as expected, 1 failed\n");
  }

  @Test
  void jsonIsOneResultALineInTheOrderOfTheArguments() throws IOException {
    Ran ran =
        cutcheck("check", LEASES, run("broken", "{"), LEASES + "/", "--suite", SUITE, "--json");
    List<String> lines = ran.out().lines().toList();
    assertThat(lines).hasSize(3);
    assertThat(RunResult.parse(lines.get(1).getBytes(UTF_8))).isInstanceOf(Rejection.class);
    assertThat(Report.parse(lines.get(2).getBytes(UTF_8)).withoutStats())
        .isEqualTo(Report.parse(lines.get(0).getBytes(UTF_8)).withoutStats())
        .extracting(Report::run)
        .isEqualTo("leases");
  }

  @Test
  void exitCodesTakePrecedenceAsTheContractSays() throws IOException {
    GeneratedRun generated = Generator.generate(Recipe.of(1, 8, 2000).hot(100_000_000, false));
    Path hot = generated.writeTo(folder.resolve("hot"));
    String hard = generated.queries().getFirst().query();
    String invalid = "possibly any(p.typo for p in procs)";
    assertThat(exit(hot, "possibly false")).isEqualTo(0);
    assertThat(exit(hot, "possibly false", hard)).isEqualTo(3);
    assertThat(exit(hot, hard, invalid)).isEqualTo(2);
    assertThat(exit(hot, hard, "possibly true", invalid)).isEqualTo(1);
    assertThat(ExitCode.UNEXPECTED.and(ExitCode.FAILED).number()).isEqualTo(4);
  }

  private int exit(Path run, String... queries) throws IOException {
    return cutcheck("check", run, "--suite", suite(queries), "--budget", "1_000").exit();
  }

  /** The sum is a cube at every cut, so none of those that are tried is a witness. */
  @Test
  void aQueryThatNoBudgetDecidesSuggestsNone() throws IOException {
    Path wide = Files.createDirectory(folder.resolve("wide"));
    for (int process = 0; process < 130; process++) {
      Files.writeString(wide.resolve("p" + process + ".jsonl"), "{\"set\":{\"x\":1}}\n");
    }
    String query =
        "possibly sum(p.x * q.x * r.x for p in procs for q in procs for r in procs) == 7";
    Ran ran = cutcheck("check", wide, "--query", query, "--budget", "1000");
    assertThat(ran.exit()).isEqualTo(3);
    assertThat(ran.out()).contains("whatever the budget").doesNotContain("Try a budget");
  }

  @Test
  void strictTurnsEitherKindOfWarningIntoExitTwo() throws IOException {
    String typo = "possibly any(m.kind == \"grnat\" for m in inflight)";
    assertThat(cutcheck("check", LEASES, "--query", typo).exit()).isEqualTo(0);
    Ran strict = cutcheck("check", LEASES, "--query", typo, "--strict");
    assertThat(strict.exit()).isEqualTo(2);
    assertThat(strict.out()).contains("WARN", "did you mean \"grant\"?");
    Path unsealed = run("unsealed", "{}");
    assertThat(cutcheck("check", unsealed, "--query", "possibly false").exit()).isEqualTo(0);
    assertThat(cutcheck("check", unsealed, "--query", "possibly false", "--strict").exit())
        .isEqualTo(2);
  }

  @Test
  void aSyntaxErrorRefusesTheSuiteBeforeAnyRunIsRead() throws IOException {
    Ran ran =
        cutcheck("check", run("broken", "{"), "--suite", suite("possibly true", "possibly 1 <"));
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out()).isEmpty();
    assertThat(ran.err()).contains("suite.toml: q1: expected a value", "^");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chekc",
        "check",
        "check;RUN",
        "check;RUN;--suite;nowhere.toml",
        "check;nowhere;--query;possibly true",
        "check;RUN;--query;possibly true;--suite;RUN/suite.toml;--only;two_leases",
        "check;RUN;--query;possibly true;--threads;0",
        "check;RUN;--query;possibly true;--budget;-1",
        "check;RUN;--query;possibly true;--max-events;0",
        "explain;RUN;--query;maybe true"
      })
  void badUsageIsExitTwoWithNoResults(String line) {
    Ran ran = cutcheck((Object[]) line.replace("RUN", LEASES.toString()).split(";"));
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out()).isEmpty();
    assertThat(ran.err()).isNotEmpty().doesNotContain("Exception");
  }

  @Test
  void limitsAreAdjustable() {
    Ran ran = cutcheck("check", LEASES, "--suite", SUITE, "--max-events", 3);
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out()).contains("too_large");
  }

  @Test
  void hostileTextReachesNeitherTheTerminalNorTheXml() throws Exception {
    Path run = run("hostile", "{\"set\":{\"s\":\"\\u001b[2J\u009b]]><x>\\uffff\"}}");
    Path xml = folder.resolve("junit.xml");
    Path suite =
        suite("possibly proc(\"a\").s != \"\"", "possibly false", "possibly proc(\"b\").s");
    Ran ran = cutcheck("check", run, run("broken", "{"), "--suite", suite, "--junit", xml);
    assertThat(ran.out()).contains("[2J").doesNotContain("\u001b", "\u009b");
    Document junit = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(xml.toFile());
    assertThat(junit.getElementsByTagName("testsuite").getLength()).isEqualTo(2);
    assertThat(junit.getElementsByTagName("error").getLength()).isEqualTo(2);
    assertThat(junit.getElementsByTagName("failure").item(0).getTextContent()).contains("]]><x>");
  }

  @Test
  void resultsThatCannotBeWrittenAreAFailure() {
    PrintWriter closed = new PrintWriter(new StringWriter());
    closed.close();
    String[] arguments = {"check", LEASES.toString(), "--query", "possibly false"};
    assertThat(Main.run(closed, new PrintWriter(new StringWriter()), arguments)).isEqualTo(4);
  }

  @Test
  void explainGivesEachQueryAPlanOrItsError() throws IOException {
    Path suite = suite("possibly any(p.holds_lease for p in procs)", "possibly proc(\"a\").lease");
    Ran ran = cutcheck("explain", LEASES, "--suite", suite);
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out())
        .containsPattern("q0: possibly .*\n  \\w+")
        .contains("invalid: no variable");
  }

  @Test
  void helpAndCompletionKnowEveryCommand() {
    assertThat(cutcheck("--help").out()).contains("check", "explain", "generate", "Examples");
    assertThat(cutcheck("check", "--help").out()).contains("--proofs", "Examples");
    assertThat(cutcheck("completion").out()).contains("_picocli_cutcheck_explain", "--junit");
    assertThat(cutcheck().exit()).isEqualTo(2);
  }

  @Test
  void helpListsTheCommandsInGroups() {
    assertThat(cutcheck("--help").out())
        .containsSubsequence("on this machine:", "check", "Use a cluster:", "submit", "load-test");
    assertThat(cutcheck("cluster", "--help").out()).contains("rebuild").doesNotContain("Make runs");
  }

  @Test
  void aServerThatIsNoUrlIsAUsageError() {
    for (String server : List.of("127.0.0.1:7700", "localhost:7700", "n1", "http://n1:77000")) {
      Ran ran = cutcheck("list", "batches", "--server", server);
      assertThat(ran.exit()).isEqualTo(2);
      assertThat(ran.err()).contains(server, "http://").doesNotContain("Exception");
    }
  }

  @Test
  void theProgressBarIsClearedBeforeResultsArePrinted() {
    StringWriter err = new StringWriter();
    ProgressLine progress = new ProgressLine(new PrintWriter(err), 2, "run", true);
    progress.advance();
    progress.hide();
    progress.working("too late");
    assertThat(err.toString()).contains("[######------] 1 of 2 runs").endsWith("\r\033[K");
  }
}
