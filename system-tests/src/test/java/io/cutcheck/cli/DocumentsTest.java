package io.cutcheck.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.local.LocalCluster;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the documents' examples. A block tagged {@code file=PATH} is saved; in a {@code console}
 * block the lines after "$ " are run by bash, and must print the rest, in which "..." is any text.
 */
@Execution(ExecutionMode.CONCURRENT)
class DocumentsTest {
  @TempDir private Path folder;

  @BeforeEach
  void furnishTheFolder() throws IOException {
    String script =
        "#!/bin/sh\n"
            + "exec java -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED %s \"$@\"\n";
    Path launcher =
        Files.writeString(folder.resolve("cutcheck"), script.formatted(Main.class.getName()));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path leases = Files.createDirectories(folder.resolve("examples/leases"));
    try (Stream<Path> files = Files.list(Ran.REPOSITORY.resolve("examples/leases"))) {
      for (Path file : files.toList()) {
        Files.copy(file, leases.resolve(file.getFileName()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "README.md",
        "docs/tutorial.md",
        "docs/suites.md",
        "docs/what-a-pass-covers.md",
        "docs/diagnosing.md",
        "docs/cookbook.md",
        "docs/inspecting.md",
        "docs/jepsen.md",
        "docs/writing-logs.md"
      })
  void commandsPrintWhatTheDocumentShows(String path) throws Exception {
    Document document = Document.read(path);
    assertThat(document.blocksTagged("console")).isNotEmpty();
    for (Document.Block block : document.blocks()) {
      if (block.value("file").isPresent()) {
        Path file = folder.resolve(block.value("file").get());
        Files.createDirectories(file.getParent());
        Files.writeString(file, block.text());
      }
      if (block.value("needs").isPresent()) {
        String tool = block.value("needs").get();
        assumeTrue(!bash("command -v " + tool).isEmpty(), "the rest needs " + tool);
      }
      if (block.tags().contains("console")) {
        replay(block.text());
      }
    }
  }

  @Test
  void theExampleInGoDoesNotEraseALogThatIsThere() throws Exception {
    assumeTrue(!bash("command -v go").isEmpty(), "this needs go");
    String example =
        Document.read("docs/writing-logs.md")
            .blocksTagged("go")
            .filter(it -> it.contains("NewLog"))
            .findFirst()
            .orElseThrow();
    String restart = "a = NewLog(\"from-go\", \"a\", Keys{}); a.End()";
    Files.writeString(folder.resolve("restart.go"), example.replace("a.End()", restart));
    assertThat(bash("go run restart.go 2>&1")).contains("file exists");
  }

  private void replay(String session) throws Exception {
    String commands = session.replaceAll("(?m)^(?!\\$ ).*\n", "").replaceAll("(?m)^\\$ ", "");
    String shown = withoutMethods(session.replaceAll("(?m)^\\$ .*\n", ""));
    String pattern =
        Stream.of(shown.split("\\.\\.\\.\n?", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining(".*"));
    assertThat(withoutMethods(bash(commands))).as(commands).matches("(?s)" + pattern);
  }

  /** Which method answers is the planner's business. */
  private static String withoutMethods(String output) {
    return output.replaceAll("(?m)  \\([a-z+]+\\)$", "");
  }

  @Test
  void theReadmesClusterAnswersSubmitAndCurl() throws Exception {
    assumeTrue(!bash("command -v curl").isEmpty(), "this needs curl");
    Path cluster = folder.resolve("cluster");
    String commands =
        Document.read("README.md")
            .blocksTagged("sh")
            .filter(block -> block.contains("7070"))
            .collect(Collectors.joining())
            .replace("/tmp/cluster", cluster.toString())
            .replace("7070", Integer.toString(FreePorts.freeBlock(3)));
    try {
      assertThat(bash(commands))
          .contains("FAIL  two_leases", "\"run\":\"r1\"", "\"key\":\"grant changing holds_lease")
          .doesNotContain("\"status\":4", "\"status\":5", "running");
    } finally {
      LocalCluster.read(cluster).down();
    }
  }

  @Test
  void theDemoShowsItsViolation() {
    Ran ran = Ran.cutcheck("demo");
    assertThat(ran.exit()).as(ran.err()).isEqualTo(0);
    assertThat(ran.out())
        .contains(
            "cluster up",
            "ok    two_lease_holders",
            "FAIL  split_outcome",
            "2 as expected, 1 failed");
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12, 13})
  void queriesFitAndThoseCalledFastNeedNoSearch(int seed) throws Exception {
    var logs = Generator.generate(Recipe.of(seed, 16, 10_000)).logs();
    Checker checker = new Checker(Traces.read(RunSource.ofFiles("run", logs)));
    Document cookbook = Document.read("docs/cookbook.md");
    Document language = Document.read("docs/language.md");
    List<Question> fast = questions(cookbook, "fast");
    List<Question> all = new ArrayList<>(fast);
    all.addAll(questions(cookbook, "suite"));
    all.addAll(questions(language, "suite"));
    language.blocksTagged("queries").flatMap(String::lines).map(Question::adHoc).forEach(all::add);
    for (Question question : all) {
      Verdict verdict = checker.check(question.withBudget(0), CheckOptions.DEFAULT);
      assertThat(verdict.status()).as(verdict.query()).isNotEqualTo(Status.INVALID);
      assertThat(verdict.warnings()).as(verdict.query()).isEmpty();
      if (fast.contains(question)) {
        assertThat(verdict.outcome().method()).as(verdict.query()).doesNotContain("search");
      }
    }
  }

  private static List<Question> questions(Document document, String tag) throws Exception {
    return Suite.parse(document.blocksTagged(tag).collect(Collectors.joining())).questions();
  }

  @Test
  void noLinkIsBroken() throws IOException {
    for (String shelf : List.of(".", "docs", "journal")) {
      Path directory = Ran.REPOSITORY.resolve(shelf);
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.filter(one -> one.toString().endsWith(".md")).toList()) {
          assertThat(Document.read(file.toString()).links())
              .as(file.toString())
              .allMatch(link -> Files.exists(directory.resolve(link)));
        }
      }
    }
  }

  /** What the commands print on standard output. */
  private String bash(String commands) throws Exception {
    Path out = Files.createTempFile(folder, "out", "");
    Path err = Files.createTempFile(folder, "err", "");
    ProcessBuilder bash = new ProcessBuilder("bash", "-c", commands).directory(folder.toFile());
    Path java = Path.of(System.getProperty("java.home"), "bin");
    bash.environment()
        .merge(
            "PATH",
            folder + File.pathSeparator + java,
            (old, ours) -> ours + File.pathSeparator + old);
    bash.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = bash.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(process.waitFor(5, MINUTES)).as(commands).isTrue();
    } finally {
      process.destroyForcibly();
      System.err.print(Files.readString(err));
    }
    return Files.readString(out);
  }
}
