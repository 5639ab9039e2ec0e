package io.cutcheck.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.cutcheck.log.ProcessLog;
import io.cutcheck.log.RunLog;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.reporting.ReportEntry;
import org.junit.platform.testkit.engine.EngineTestKit;
import org.junit.platform.testkit.engine.Events;

/** Runs a user's tests in a JUnit engine of their own, against the real program. */
class CutcheckExtensionTest {
  @TempDir private Path folder;

  @Test
  void aTestFailsWithTheReasonAndAPageUnlessItsVerdictsAreAsExpected() {
    Map<String, String> outcomes = new HashMap<>();
    Events events =
        EngineTestKit.engine("junit-jupiter")
            .selectors(selectClass(TokenHandover.class))
            .configurationParameter("cutcheck.folder", folder.toString())
            .configurationParameter(
                "cutcheck.command", Path.of("../cutcheck").toAbsolutePath() + "")
            .execute()
            .testEvents();
    events.finished().stream()
        .forEach(
            event ->
                outcomes.put(
                    event.getTestDescriptor().getDisplayName(),
                    event
                        .getRequiredPayload(TestExecutionResult.class)
                        .getThrowable()
                        .map(Throwable::toString)
                        .orElse("passed")));
    Path page = folder.resolve(TokenHandover.class.getName()).resolve("handOver-2/report.html");
    assertThat(outcomes).containsEntry("told true", "passed").containsEntry("expected()", "passed");
    assertThat(outcomes.get("told false"))
        .contains("AssertionFailedError", "two_tokens", "witness", page.toUri().toString());
    assertThat(page).content().contains("two_tokens");
    assertThat(outcomes.get("typo()")).contains("warning", "\"kepper\"");
    assertThat(outcomes.get("forgotten()")).contains("never ended with log()");
    assertThat(outcomes).containsEntry("withParameters()", "passed");
    assertThat(events.reportingEntryPublished().map(it -> it.getRequiredPayload(ReportEntry.class)))
        .map(ReportEntry::getKeyValuePairs)
        .containsExactly(Map.of("most_tokens", "1000"));
  }

  @Test
  void aSuiteInAJarCanIncludeItsNeighbours() throws Exception {
    Path jar = folder.resolve("suites.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (String name : List.of("lib/top.toml", "lib/included.toml")) {
        out.putNextEntry(new JarEntry(name));
      }
      out.putNextEntry(new JarEntry("io/cutcheck/junit/Cutcheck.class"));
      try (InputStream anyClass = Cutcheck.class.getResourceAsStream("Cutcheck.class")) {
        anyClass.transferTo(out);
      }
    }
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
      Class<?> inJar = loader.loadClass(Cutcheck.class.getName());
      Path top = new SuiteFiles(inJar, folder).find("lib/top.toml");
      assertThat(top.resolveSibling("included.toml")).exists();
    }
  }

  @Cutcheck(suite = "tokens.toml")
  static class TokenHandover {
    private ProcessLog a;
    private ProcessLog b;

    @BeforeEach
    void start(RunLog run) {
      a = run.process("a", Map.of("token", true, "role", "giver"));
      b = run.process("b", Map.of("token", false, "role", "keeper"));
    }

    @ParameterizedTest(name = "told {0}")
    @ValueSource(booleans = {true, false})
    void handOver(boolean told) {
      String id = a.event().set("token", false).send("b");
      if (told) {
        b.receive(id);
      }
      b.set("token", true);
    }

    @Test
    @Cutcheck(query = "possibly\n proc(\"a\").token", expect = "held")
    void expected() {
      a.set("token", false);
    }

    @Test
    @Cutcheck(query = "possibly any(p.role == \"kepper\" for p in procs)")
    void typo() {
      a.set("token", false);
    }

    @Test
    @Cutcheck(suite = "counted.toml", params = "each=1000", only = "most_*")
    void withParameters() {
      a.set("token", false);
    }

    @Test
    void forgotten() {
      b.event().set("token", true);
    }
  }
}
