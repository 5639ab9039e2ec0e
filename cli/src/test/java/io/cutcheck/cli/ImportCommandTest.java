package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.runs.SdkEnvironment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportCommandTest {
  private static final String LOG =
      """
      enter
      a {"a":1}
      leave
      a {"a":2}
      enter
      b {"a":1, "b":1}
      """;
  private static final String PATTERN = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})";

  private static final String EXPORT =
      """
      curl -sf --json '{"resourceSpans":[{"scopeSpans":[{"spans":[
        {"spanId":"2","endTimeUnixNano":"2"}]}]}]}' "$OTEL_EXPORTER_OTLP_ENDPOINT/v1/traces"\
      """;

  @TempDir private Path scratch;

  @Test
  void anImportedLogAnswersQuestionsButWarnsOfThoseAboutMessages() throws Exception {
    Path run = scratch.resolve("run");
    Path log = Files.writeString(scratch.resolve("locks.log"), LOG);
    Ran imported =
        cutcheck(
            "import", "shiviz", log, "--pattern", PATTERN, "--init", "event=idle", "--out", run);
    assertThat(imported.exit()).isZero();
    assertThat(cutcheck("cuts", run).out()).isEqualToIgnoringNewLines("5");
    assertThat(
            cutcheck(
                    "check",
                    run,
                    "--strict",
                    "--query",
                    "definitely any(p.event == \"enter\" for p in procs)")
                .exit())
        .isZero();
    assertThat(
            cutcheck("check", run, "--query", "possibly all(p.event == \"enter\" for p in procs)")
                .exit())
        .isOne();

    Ran doubtful =
        cutcheck(
            "check",
            run,
            "--strict",
            "--json",
            "--query",
            "possibly count(true for m in inflight) > 1");
    assertThat(doubtful.exit()).isEqualTo(2);
    assertThat(doubtful.out()).contains("this run was imported");
  }

  @Test
  void whatIsTrueOnlyAtTheStartHoldsOnceInitialValuesAreGiven() throws Exception {
    Path log =
        Files.writeString(scratch.resolve("tla.log"), "a {\"a\":1} FALSE\nb {\"b\":1} FALSE");
    String pattern = "(?<host>\\S+) (?<clock>{.*}) (?<active>\\w+)";
    Path run = scratch.resolve("run");
    cutcheck("import", "shiviz", log, "--pattern", pattern, "--init", "active=TRUE", "--out", run);
    Ran ran = cutcheck("check", run, "--json", "--query", "possibly all(p.active for p in procs)");
    assertThat(ran.out()).contains("\"status\":\"held\"");
  }

  @Test
  void severalExecutionsGetAFolderEach() throws Exception {
    importLog("=== one ===\n" + LOG + "=== two ===\n" + LOG, PATTERN, scratch.resolve("runs"));
    assertThat(scratch.resolve("runs/one/a.jsonl")).exists();
    assertThat(cutcheck("cuts", scratch.resolve("runs/two")).out()).isEqualToIgnoringNewLines("5");
  }

  @Test
  void aWrongPatternIsBadUsageAndWritesNothing() throws Exception {
    for (String pattern :
        new String[] {"(?<host>x)(?<clock>y)", "(?<host>.*)", "(?<host>(?<clock>"}) {
      Ran refused = importLog(LOG, pattern, scratch.resolve("run"));
      assertThat(refused.exit()).as(pattern).isEqualTo(2);
      assertThat(refused.err()).contains("the pattern");
    }
    assertThat(scratch.resolve("run")).doesNotExist();
  }

  @Test
  void importsSpans() throws Exception {
    Path file =
        Files.writeString(
            scratch.resolve("traces.json"),
            """
            {"resourceSpans":[{"scopeSpans":[{"spans":[
              {"traceId":"1","spanId":"2","name":"charge card","startTimeUnixNano":"1","endTimeUnixNano":"2"}]}]}]}
            """);
    Path run = scratch.resolve("run");
    assertThat(cutcheck("import", "otlp", file, "--accept", "uncounted-spans", "--out", run).err())
        .contains("order assumed");
    assertThat(
            cutcheck(
                    "check",
                    run,
                    "--strict",
                    "--query",
                    "definitely any(p[\"open.charge card\"] > 0 for p in procs)")
                .exit())
        .isZero();
  }

  @Test
  void listensWhileACommandRuns() throws Exception {
    Path run = scratch.resolve("run");
    Ran ran = cutcheck("import", "otlp", "--listen", "0", "--out", run, "--exec", EXPORT);
    assertThat(ran.exit()).as(ran.err()).isZero();
    assertThat(ran.out()).contains("1 processes, 2 events");
    assertThat(scratch.resolve("run.exports")).doesNotExist();
  }

  @Test
  void spansThatNobodyHasCountedSealNoRunUnlessTheUserVouchesForThem() {
    for (String accepted : List.of("odd-times", "uncounted-spans")) {
      Path run = scratch.resolve(accepted);
      cutcheck(
          "import", "otlp", "--listen", "0", "--accept", accepted, "--out", run, "--exec", EXPORT);
      Ran checked = cutcheck("check", run, "--json", "--strict", "--query", "possibly false");

      boolean isVouchedFor = "uncounted-spans".equals(accepted);
      assertThat(checked.out()).contains("\"sealed\":" + isVouchedFor);
      assertThat(checked.exit()).isEqualTo(isVouchedFor ? 0 : 2);
    }
  }

  @Test
  void theCommandsSdkIsToldToKeepEverySpan() {
    String burst = "test $OTEL_BSP_MAX_QUEUE_SIZE -gt 100000 && " + EXPORT;
    var environment = new HashMap<>(Map.of("OTEL_TRACES_SAMPLER", "traceidratio"));

    Ran ran =
        cutcheck("import", "otlp", "--listen", "0", "--out", scratch.resolve("r"), "--exec", burst);
    SdkEnvironment.askForEverySpan(environment);

    assertThat(ran.exit()).as(ran.err()).isZero();
    assertThat(environment).containsEntry("OTEL_TRACES_SAMPLER", "always_on");
  }

  @Test
  void aSignalEndsListeningAndTheRunIsSaved() throws Exception {
    Path run = scratch.resolve("run");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Main.class.getName(), "import", "otlp", "--listen", "0"));
    command.addAll(List.of("--out", run.toString(), "--exec", EXPORT + "; kill $PPID; sleep 60"));
    Process listener = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(listener.getInputStream().readAllBytes(), UTF_8);
    assertThat(listener.waitFor()).as(output).isEqualTo(4);
    assertThat(cutcheck("cuts", run).out()).isEqualToIgnoringNewLines("3");
    assertThat(cutcheck("check", run, "--json", "--query", "possibly false").out())
        .contains("\"sealed\":false");
  }

  @Test
  void acknowledgedExportsOutliveAFailureAtTheEndAndCanBeImported() throws Exception {
    Path run = scratch.resolve("run");
    String twice = EXPORT + "; " + EXPORT.replace("/v1/traces", "/") + "; true";
    Ran failed =
        cutcheck(
            "import", "otlp", "--listen", "0", "--out", run, "--init", "typo:x=1", "--exec", twice);
    Path kept = scratch.resolve("run.exports");
    assertThat(failed.exit()).isEqualTo(2);
    assertThat(failed.err()).contains("no such process", "import otlp " + kept);

    Ran again = cutcheck("import", "otlp", kept, "--out", run);
    assertThat(again.out()).contains("1 processes, 2 events");
    assertThat(again.err()).contains("the run is not sealed");
  }

  @Test
  void theExportsAreAWholeRunOnlyOnceTheListenerHasEnded() throws Exception {
    Path run = scratch.resolve("run");
    Path kept = scratch.resolve("run.exports");
    // The copy is what a listener leaves that is killed at this moment.
    Path killed = scratch.resolve("killed");
    String command = "%s; cp -r '%s' '%s'".formatted(EXPORT, kept, killed);
    cutcheck(
        "import", "otlp", "--listen", "0", "--out", run, "--init", "typo:x=1", "--exec", command);

    assertThat(sealsRunOf(kept)).isTrue();
    assertThat(sealsRunOf(killed)).isFalse();
    Files.createDirectory(kept.resolve("zone-b"));
    assertThat(sealsRunOf(kept)).as("with a folder that is not read").isFalse();
  }

  private boolean sealsRunOf(Path exports) throws Exception {
    Path run = Files.createTempDirectory(scratch, "run");
    assertThat(
            cutcheck("import", "otlp", exports, "--accept", "uncounted-spans", "--out", run).exit())
        .isZero();
    return cutcheck("check", run, "--strict", "--query", "possibly false").exit() == 0;
  }

  private Ran importLog(String log, String pattern, Path out) throws Exception {
    return cutcheck(
        "import",
        "shiviz",
        Files.writeString(scratch.resolve("app.log"), log),
        "--pattern",
        pattern,
        "--out",
        out);
  }
}
