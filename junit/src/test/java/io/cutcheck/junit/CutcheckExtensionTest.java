package io.cutcheck.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.cutcheck.log.ProcessLog;
import io.cutcheck.log.RunLog;
import java.io.InputStream;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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
    Events events = run(TokenHandover.class);
    Map<String, String> outcomes = outcomes(events);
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

  @Test
  void everyAnnotationIsChecked() {
    Map<String, String> outcomes = outcomes(run(SeveralAnnotations.class));
    assertThat(outcomes.get("all(RunLog)"))
        .contains("x == 1", "x == 2", "x == 3", "x == 4", "x == 5");
  }

  @Test
  void soIsThatOfASetUpMethodAndOfAMethodThatATestImplements() {
    Map<String, String> outcomes = outcomes(run(AnnotatedElsewhere.class));
    assertThat(outcomes.get("inherits(RunLog)")).contains("x == 1", "x == 2");
    assertThat(outcomes.get("replaces(RunLog)")).contains("x == 1").doesNotContain("x == 2");
  }

  @Test
  void aTestThatLeavesItsThreadInterruptedIsCheckedLikeAnyOther() {
    Map<String, String> outcomes = outcomes(run(Interrupted.class));
    assertThat(outcomes).containsEntry("sets 3", "passed");
    assertThat(outcomes.get("sets 1")).contains("x == 1");
  }

  @Test
  void anAnnotationOnTheSetUpOfAClassIsChecked() {
    assertThat(outcomes(run(AnnotatedOnce.class)).get("sets(RunLog)")).contains("x == 2");
  }

  @NeverOne
  static class Interrupted {
    @ParameterizedTest(name = "sets {0}")
    @ValueSource(ints = {1, 3})
    void sets(int x, RunLog run) {
      run.process("a").set("x", x);
      Thread.currentThread().interrupt();
    }
  }

  @NeverOne
  static class AnnotatedOnce {
    private static final AtomicInteger VALUE = new AtomicInteger();

    @BeforeAll
    @NeverTwo
    static void start() {
      VALUE.set(2);
    }

    @Test
    void sets(RunLog run) {
      run.process("a").set("x", VALUE.get());
    }
  }

  @Test
  void alsoIfThatMethodIsGeneric() {
    assertThat(outcomes(run(Specialised.class)).get("typed(TestInfo, RunLog)")).contains("x == 2");
  }

  @Test
  void orIfTheTestIsGenericAndThatMethodIsNot() {
    assertThat(outcomes(run(Inheriting.class)).values())
        .singleElement()
        .asString()
        .contains("x == 2");
  }

  @Test
  void anExpectationBesideASuiteIsRefused() {
    assertThat(outcomes(run(ExpectationBesideSuite.class)).get("planted(RunLog)"))
        .contains("expect of @Cutcheck needs a query");
  }

  @Test
  void overloadedTestsHaveFoldersOfTheirOwn() {
    assertThat(outcomes(run(Overloads.class)).values()).containsExactly("passed", "passed");
    assertThat(folder.resolve(Overloads.class.getName()).toFile().list()).hasSize(2);
  }

  @Test
  void aRunThatASourceOfArgumentsHasAskedForDoesNotGoUnchecked() {
    assertThat(outcomes(run(RunOfASource.class)).get("first")).contains("a source of arguments");
  }

  @Cutcheck(query = "possibly any(p.x == 1 for p in procs)")
  static class RunOfASource {
    static List<Integer> values(RunLog run) {
      run.process("a");
      return List.of(1);
    }

    @ParameterizedTest(name = "first")
    @MethodSource("values")
    void sets(int x, RunLog run) {
      run.process("a").set("x", x);
    }
  }

  private Events run(Class<?> tests) {
    return EngineTestKit.engine("junit-jupiter")
        .selectors(selectClass(tests))
        .configurationParameter("cutcheck.folder", folder.toString())
        .configurationParameter("cutcheck.command", Path.of("../cutcheck").toAbsolutePath() + "")
        .execute()
        .testEvents();
  }

  private static Map<String, String> outcomes(Events events) {
    Map<String, String> outcomes = new HashMap<>();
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
    return outcomes;
  }

  @Retention(RetentionPolicy.RUNTIME)
  @Cutcheck(query = "possibly proc(\"a\").x == 1")
  @interface NeverOne {}

  @Retention(RetentionPolicy.RUNTIME)
  @Cutcheck(query = "possibly proc(\"a\").x == 2")
  @interface NeverTwo {}

  @Cutcheck(query = "possibly proc(\"a\").x == 3")
  interface NeverThree {}

  @Cutcheck(query = "possibly proc(\"a\").x == 4")
  static class SeveralAnnotations implements NeverThree {
    @Test
    @NeverOne
    @NeverTwo
    @Cutcheck(query = "possibly proc(\"a\").x == 5")
    void all(RunLog run) {
      List.of(1, 2, 3, 4, 5).forEach(x -> run.process("a").set("x", x));
    }
  }

  interface Scenarios {
    @NeverTwo
    void inherits(RunLog run);

    @NeverTwo
    void replaces(RunLog run);
  }

  @Cutcheck(query = "possibly proc(\"a\").x > 9")
  static class AnnotatedElsewhere implements Scenarios {
    @BeforeEach
    @NeverOne
    void start(RunLog run) {
      run.process("a").set("x", 1);
    }

    @Test
    @Override
    public void inherits(RunLog run) {
      run.process("a").set("x", 2);
    }

    @Test
    @Override
    @Cutcheck(query = "possibly proc(\"a\").x > 8")
    public void replaces(RunLog run) {
      inherits(run);
    }
  }

  interface GenericScenario<V> {
    @NeverTwo
    void typed(V value, RunLog run);
  }

  @Cutcheck(query = "possibly proc(\"a\").x > 9")
  static class Specialised implements GenericScenario<TestInfo> {
    @Test
    @Override
    public void typed(TestInfo test, RunLog run) {
      run.process("a").event(test.getDisplayName()).set("x", 2).log();
    }
  }

  interface PlainScenario {
    @NeverTwo
    void typed(String value, RunLog run);
  }

  static class GenericTests<V> {
    @ParameterizedTest
    @ValueSource(strings = "label")
    public void typed(V value, RunLog run) {
      run.process("a").event(value.toString()).set("x", 2).log();
    }
  }

  @Cutcheck(query = "possibly proc(\"a\").x > 9")
  static class Inheriting extends GenericTests<String> implements PlainScenario {}

  static class ExpectationBesideSuite {
    @Test
    @Cutcheck(suite = "tokens.toml", expect = "held")
    void planted(RunLog run) {
      run.process("a", Map.of("token", true)).set("token", false);
      run.process("b", Map.of("token", false));
    }
  }

  @NeverOne
  static class Overloads {
    @Test
    void same(RunLog run) {
      run.process("a").set("x", 2);
    }

    @Test
    void same(RunLog run, TestInfo test) {
      run.process("a").event(test.getDisplayName()).set("x", 3).log();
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

  @Test
  void anInheritedNestedTestHasAFolderForEachSubclass() {
    run(Implementation.class);

    assertThat(folder.resolve(Implementation.class.getName() + "$Handover/logs/run/a.cut"))
        .exists();
  }

  static class Contract {
    @Nested
    class Handover {
      @Test
      @Cutcheck(query = "possibly any(p.x > 1 for p in procs)")
      void logs(RunLog run) {
        run.process("a").set("x", 1);
      }
    }
  }

  static class Implementation extends Contract {}
}
