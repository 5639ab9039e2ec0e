package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuiteCacheTest {
  @Test
  void aSuiteIsRefusedOnlyWhereCheckRefusesIt() throws SuiteError {
    String chain = lines(180, n -> "d%d = 'd%d'".formatted(n + 1, n));
    String powers =
        lines(5, n -> "e%d = '%s'".formatted(n + 1, ("e" + n + "+").repeat(9) + "e" + n));
    String define = "[define]\nd0 = '1'\n" + chain + powers;
    String unset = lines(2000, n -> "unset.u%d = 0".formatted(n));
    var suites = new SuiteCache(null);

    assertThatThrownBy(() -> suites.parseNew(define + "e0 = 'd180'\n" + questions(1, "e4", "")))
        .hasMessageContaining("uses definitions and arguments more than");
    assertThat(suites.parseNew(define + "e0 = '1'\n" + questions(20, "e4", "")).questions())
        .hasSize(20);
    assertThatThrownBy(() -> suites.parseNew(unset + questions(2100, "1", "unset.own = 0")))
        .hasMessageContaining("copies of unset names");
  }

  @Test
  void aSuiteThatWasStoredBeforeTheseLimitsIsStillReadAndOnlyOnce() throws Exception {
    String suite =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(1, "d100+".repeat(3000) + "1", "");
    var catalog = new MemoryCatalog();
    put(catalog, "old", suite);
    var suites = new SuiteCache(catalog);

    Suite read = suites.suite("old@v1").orElseThrow();

    assertThat(read.questions().getFirst().query().text())
        .isEqualTo("possibly " + "1+".repeat(3000) + "1 < 0");
    assertThat(suites.suite("old@v1")).containsSame(read);
  }

  @Test
  void anErrorInAnUnusedDefinitionRefusesANewSuiteAndNoStoredOne() throws Exception {
    String suite = "[define]\nbroken = '1 < 2 < 3'\n" + questions(1, "1", "");
    var catalog = new MemoryCatalog();
    put(catalog, "old", suite);
    var suites = new SuiteCache(catalog);

    assertThatThrownBy(() -> suites.parseNew(suite)).hasMessageContaining("don't chain");
    assertThat(suites.suite("old@v1").orElseThrow().questions()).hasSize(1);
  }

  @Test
  void readersShareTheSuitesThatTheyKeepAndMayKeepOnlyAFewHeavyOnes() throws Exception {
    String heavy =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(3, "d100+".repeat(1500) + "1", "");
    var catalog = new MemoryCatalog();
    for (String name : List.of("a", "b", "c")) {
      put(catalog, name, heavy);
    }
    put(catalog, "light", questions(1, "1", ""));
    var suites = new SuiteCache(catalog);

    SuiteLoans.during(
        () -> {
          Suite a = suites.suite("a@v1").orElseThrow();
          Suite b = suites.suite("b@v1").orElseThrow();
          SuiteLoans.during(
              () -> {
                assertThatThrownBy(() -> suites.suite("c@v1")).hasMessageContaining("too many");
                assertThat(suites.suite("a@v1").orElseThrow() == a).isTrue();
                assertThat(suites.suite("b@v1").orElseThrow() == b).isTrue();
                assertThat(suites.suite("light@v1")).isPresent();
              });
        });

    SuiteLoans.during(() -> assertThat(suites.suite("c@v1")).isPresent());
    var rows = new RowFixtures(catalog);
    rows.addRun("run", List.of("a"));
    CheckId id = rows.assign("run", "c", JobClaim.of(JobOrigin.BACKGROUND));
    assertThat(suites.heapOf(JobRecord.recent(catalog, id).orElseThrow())).isGreaterThan(20 << 20);
  }

  /** A digest has tonight's version and an earlier night's. */
  @Test
  void twoOfTheHeaviestSuitesCanBeReadAtOnce() throws Exception {
    String heaviest =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(6, "d100+".repeat(1500) + "1", "");
    var catalog = new MemoryCatalog();
    put(catalog, "a", heaviest);
    put(catalog, "b", heaviest);
    var suites = new SuiteCache(catalog);

    SuiteLoans.during(
        () -> {
          assertThat(suites.suite("a@v1")).isPresent();
          assertThat(suites.suite("b@v1")).isPresent();
        });
  }

  @Test
  void questionsShareTheirFilesUnsetNames() throws SuiteError {
    var asked = new SuiteCache(null).parseNew("unset.u = 0\n" + questions(2, "1", "")).questions();

    assertThat(asked.getFirst().unset()).isSameAs(asked.getLast().unset());
  }

  private static String questions(int count, String value, String more) {
    return lines(count, n -> "[q%d]\nquery = 'possibly %s < 0'\n%s".formatted(n, value, more));
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  @Test
  void aNameThatGetsAnotherTextAfterARestoreIsReadAgain() throws Unavailable {
    var catalog = new MemoryCatalog();
    var suites = new SuiteCache(catalog);
    put(catalog, "nightly", "[before]\nquery = \"possibly true\"");
    suites.suite("nightly@v1");

    catalog.commit(
        tx -> {
          SuiteTable.add(
              tx, SuiteVersion.numbered("nightly", 1), "[after]\nquery = \"possibly false\"", 1);
          return null;
        });

    assertThat(suites.suite("nightly@v1").orElseThrow().questions().getFirst().name())
        .isEqualTo("after");
  }

  @Test
  void aMachineThatOutlivesItsClusterAsksTheNewClustersQuestions() throws Unavailable {
    var former = new MemoryCatalog();
    var present = new MemoryCatalog();
    JobRecord old = jobIn(former, "[before]\nquery = 'possibly true'");
    JobRecord fresh = jobIn(present, "[after]\nquery = 'possibly false'");
    assertThat(List.of(fresh.id(), fresh.suiteId())).isEqualTo(List.of(old.id(), old.suiteId()));
    var suites = new SuiteCache(present);

    assertThatThrownBy(() -> suites.of(old)).isInstanceOf(Unavailable.class);
    assertThat(suites.of(fresh).questions().getFirst().name()).isEqualTo("after");
    assertThatThrownBy(() -> suites.of(old)).isInstanceOf(Unavailable.class);
    assertThat(suites.withInputs(fresh.with(null))).isEqualTo(fresh);
  }

  private static JobRecord jobIn(MemoryCatalog catalog, String suite) throws Unavailable {
    put(catalog, "nightly", suite);
    var rows = new RowFixtures(catalog);
    rows.addRun("run", List.of("a"));
    CheckId id = rows.assign("run", "nightly", JobClaim.of(JobOrigin.UPLOAD));
    return JobRecord.recent(catalog, id).orElseThrow();
  }

  private static void put(MemoryCatalog catalog, String name, String text) throws Unavailable {
    new RowFixtures(catalog).addSuite(name, text, 1);
  }
}
