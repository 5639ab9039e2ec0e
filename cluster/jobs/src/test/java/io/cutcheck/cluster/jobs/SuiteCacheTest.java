package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SuiteCacheTest {
  @Test
  void aSmallSuiteThatWouldTakeMuchHeapIsRefused() {
    String chain = lines(180, n -> "d%d = 'd%d'".formatted(n + 1, n));
    String powers =
        lines(5, n -> "e%d = '%s'".formatted(n + 1, ("e" + n + "+").repeat(9) + "e" + n));
    String define = "[define]\nd0 = '1'\n" + chain + powers;
    String unset = lines(2000, n -> "unset.u%d = 0".formatted(n));
    var suites = new SuiteCache(null);

    assertThatThrownBy(() -> suites.parseNew(define + "e0 = 'd180'\n" + questions(1, "e4", "")))
        .hasMessageContaining("uses definitions and arguments more than");
    assertThatThrownBy(() -> suites.parseNew(define + "e0 = '1'\n" + questions(100, "e4", "")))
        .hasMessageContaining("500000 tokens");
    assertThatThrownBy(() -> suites.parseNew(unset + questions(2000, "1", "unset.own = 0")))
        .hasMessageContaining("copies of unset names");
  }

  @Test
  void aSuiteThatWasStoredBeforeTheseLimitsIsStillReadAndOnlyOnce() {
    String suite =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(1, "d100+".repeat(3000) + "1", "");
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.suites().put("old", suite);
          var suites = new SuiteCache(catalog);

          Suite read = suites.suite("old").orElseThrow();

          assertThat(read.questions().getFirst().query().text())
              .isEqualTo("possibly " + "1+".repeat(3000) + "1 < 0");
          assertThat(suites.suite("old")).containsSame(read);
        });
  }

  @Test
  void anErrorInAnUnusedDefinitionRefusesANewSuiteAndNoStoredOne() {
    String suite = "[define]\nbroken = '1 < 2 < 3'\n" + questions(1, "1", "");
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.suites().put("old", suite);
          var suites = new SuiteCache(catalog);

          assertThatThrownBy(() -> suites.parseNew(suite)).hasMessageContaining("don't chain");
          assertThat(suites.suite("old").orElseThrow().questions()).hasSize(1);
        });
  }

  @Test
  void readersShareTheSuitesThatTheyKeepAndMayKeepOnlyAFewHeavyOnes() {
    String heavy =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(3, "d100+".repeat(1500) + "1", "");
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          for (String name : List.of("a", "b", "c")) {
            catalog.suites().put(name, heavy);
          }
          catalog.suites().put("light", questions(1, "1", ""));
          var suites = new SuiteCache(catalog);

          SuiteLoans.during(
              () -> {
                Suite a = suites.suite("a").orElseThrow();
                Suite b = suites.suite("b").orElseThrow();
                SuiteLoans.during(
                    () -> {
                      assertThatThrownBy(() -> suites.suite("c")).hasMessageContaining("too many");
                      assertThat(suites.suite("a").orElseThrow() == a).isTrue();
                      assertThat(suites.suite("b").orElseThrow() == b).isTrue();
                      assertThat(suites.suite("light")).isPresent();
                    });
              });

          SuiteLoans.during(() -> assertThat(suites.suite("c")).isPresent());
          assertThat(suites.heapOf(new CheckId("run", "c"))).isGreaterThan(20 << 20);
        });
  }

  /** A digest has tonight's version and an earlier night's. */
  @Test
  void twoOfTheHeaviestSuitesCanBeReadAtOnce() {
    String heaviest =
        "[define]\nd0 = '1'\n"
            + lines(100, n -> "d%d = 'd%d'".formatted(n + 1, n))
            + questions(6, "d100+".repeat(1500) + "1", "");
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.suites().put("a", heaviest);
          catalog.suites().put("b", heaviest);
          var suites = new SuiteCache(catalog);

          SuiteLoans.during(
              () -> {
                assertThat(suites.suite("a")).isPresent();
                assertThat(suites.suite("b")).isPresent();
              });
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
  void aNameThatGetsAnotherTextAfterARestoreIsReadAgain() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var suites = new SuiteCache(catalog);
          long backup = cluster.zooKeeper().backUp();
          catalog.suites().put("nightly", "[before]\nquery = \"possibly true\"");
          suites.suite("nightly");

          cluster.zooKeeper().restore(backup);
          catalog.suites().put("nightly", "[after]\nquery = \"possibly false\"");

          assertThat(suites.suite("nightly").orElseThrow().questions().getFirst().name())
              .isEqualTo("after");
        });
  }
}
