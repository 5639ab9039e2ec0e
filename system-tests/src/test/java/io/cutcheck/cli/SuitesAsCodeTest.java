package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Definitions, peaks and coverage, from the command line to a cluster and its page. */
class SuitesAsCodeTest {
  @TempDir private static Path folder;
  private static Path suite;
  private static Path low;
  private static Path middle;
  private static Path high;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    low = run("low", 3);
    middle = run("middle", 20);
    high = run("high", 70);
    Files.writeString(
        folder.resolve("credits.toml"),
        """
        [params]
        cap = 1_000
        busy = 100
        [define]
        credits = 'sum(m.credits for m in inflight)'
        [credit_cap]
        description = "Credits stay under the cap."
        owner = "ledger"
        query = 'possibly credits > cap'
        fails_on = ["high"]
        """);
    suite =
        Files.writeString(
            folder.resolve("suite.toml"),
            """
            include = ["credits.toml"]
            [most_credits]
            query = 'highest credits'
            [was_busy]
            query = 'possibly credits >= busy'
            expect = "sometimes"
            """);
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** Two payments of this size can be in flight at once. */
  private static Path run(String name, int credits) throws IOException {
    Path run = Files.createDirectory(folder.resolve(name));
    String send = "{\"send\":[{\"id\":\"%s\",\"to\":\"b\",\"data\":{\"credits\":%d}}]}\n";
    Files.writeString(
        run.resolve("a.jsonl"),
        send.formatted("x", credits) + send.formatted("y", credits) + "{\"end\":2}");
    Files.writeString(
        run.resolve("b.jsonl"), "{\"recv\":[\"x\"]}\n{\"recv\":[\"y\"]}\n{\"end\":2}");
    return run;
  }

  @Test
  void aFailureSpeaksInTheDefinitionsName() {
    Ran ran = cutcheck("check", high, "--suite", suite, "--param", "cap=100");
    assertThat(ran.exit()).isEqualTo(1);
    assertThat(ran.out())
        .contains("Credits stay under the cap.", "owner: ledger", "credits is 140")
        .containsPattern("ok +most_credits +measured 140")
        .doesNotContain("inflight");
    assertThat(cutcheck("check", high, "--suite", suite, "--param", "cop=100").exit()).isEqualTo(2);
  }

  @Test
  void verifyReadsTheExpandedQuery() throws IOException {
    String json = cutcheck("check", high, "--suite", suite, "--json", "--proofs").out();
    JsonNode first = Api.JSON.readTree(json).at("/verdicts/0");
    assertThat(first.get("query").asText()).isEqualTo("possibly credits > cap");
    assertThat(first.get("expanded").asText()).endsWith("inflight)) > 1000");
    Path report = Files.writeString(folder.resolve("report.json"), json);
    assertThat(cutcheck("verify", high, report, "--strict").out())
        .endsWith("3 confirmed in full\n");
    assertThat(cutcheck("verify", high, report, "--suite", suite, "--strict").exit()).isZero();
    assertThat(cutcheck("verify", high, report, "--suite", suite, "--param", "cap=5").exit())
        .isOne();
    assertThat(cutcheck("explain", high, "--suite", suite, "--only", "most*").out())
        .contains("passes 140");
  }

  @Test
  void sometimesFailsOnlyOverSeveralRunsThatAreAllDecided() throws IOException {
    Path xml = folder.resolve("junit.xml");
    assertThat(cutcheck("check", low, "--suite", suite).exit()).isZero();
    assertThat(cutcheck("check", low, high, "--suite", suite).out())
        .containsPattern("ok +was_busy +held in 1 of 2 runs");
    Ran missed = cutcheck("check", low, middle, "--suite", suite, "--json", "--junit", xml);
    assertThat(missed.exit()).isOne();
    assertThat(missed.out().lines()).hasSize(2);
    assertThat(missed.err()).contains("was_busy is expected to hold sometimes");
    assertThat(xml).content().contains("<failure message=\"never held, expected sometimes\">");
    Path broken = Files.createDirectory(folder.resolve("broken"));
    assertThat(cutcheck("check", low, broken, "--suite", suite).exit()).isEqualTo(2);
  }

  @Test
  void testShowsWhichQuestionsCanFail() {
    Ran blind = cutcheck("test", suite);
    assertThat(blind.exit()).isOne();
    assertThat(blind.out()).containsPattern("FAIL +credit_cap +does not fail on .*high");
    Ran sharp = cutcheck("test", suite, "--param", "cap=100");
    assertThat(sharp.exit()).isZero();
    assertThat(sharp.out()).contains("was_busy  has no fails_on");
  }

  private static Ran submit(String batch, Path... runs) {
    List<Object> words =
        new ArrayList<>(
            List.of("submit", "--server", cluster.servers(), "--suite", suite, "--wait"));
    words.addAll(List.of("--batch", batch));
    words.addAll(List.of(runs));
    return cutcheck(words.toArray());
  }

  @Test
  void aBatchShowsItsPeaksAndItsCoverage() throws Exception {
    assertThat(submit("calm", low, middle).exit()).isOne();
    Ran busy = submit("busy", low, middle, high);
    assertThat(busy.exit()).as(busy.err()).isZero();
    Api api = cluster.api(0);
    api.put("/v1/suites/with-include", Files.readString(suite)).is(422);

    JsonNode summary = api.get("/v1/batches/busy/checks/suite").is(200).json();
    assertThat(summary.at("/queries/0/owner").asText()).isEqualTo("ledger");
    JsonNode peak = summary.at("/queries/1/peak");
    assertThat(List.of("min", "median", "max"))
        .map(key -> peak.get(key).asInt())
        .containsExactly(6, 40, 140);
    assertThat(peak.at("/worst/0/run").asText()).isEqualTo("high");
    assertThat(summary.at("/queries/2/unreached").asBoolean()).isFalse();
    assertThat(
            api.get("/v1/batches/calm/checks/suite").json().at("/queries/2/unreached").asBoolean())
        .isTrue();
    assertThat(api.get("/v1/batches/calm/checks/suite/digest.md").is(200).text())
        .contains("it held in no run", "from 6 to 40");
    JsonNode proved =
        api.get("/v1/runs/high/checks/suite?proofs=true").is(200).json().at("/verdicts/1");
    assertThat(proved.get("value").asInt()).isEqualTo(140);
    assertThat(proved.has("proof")).isTrue();
    String lowest = "{\"query\": \"lowest 0 - count(true for m in inflight)\"}";
    assertThat(api.post("/v1/runs/high/queries?wait=60", lowest).json().get("value").asInt())
        .isEqualTo(-2);
    lookAtThePage();
  }

  @Test
  void aRejectedRunLeavesSometimesUndecidedInABatchAsInACheck() throws Exception {
    Path torn = Files.createDirectory(folder.resolve("torn"));
    Files.writeString(torn.resolve("a.jsonl"), "{\"recv\":[\"x\"]}");
    assertThat(cutcheck("check", low, middle, torn, "--suite", suite).exit()).isEqualTo(2);
    assertThat(submit("aborted", low, middle, torn).exit()).isEqualTo(2);
    for (String view : List.of("", "/digest")) {
      JsonNode batch = cluster.api(0).get("/v1/batches/aborted/checks/suite" + view).is(200).json();
      assertThat(batch.at("/queries/2/unreached").toString()).as(view).isEqualTo("false");
    }
  }

  private static void lookAtThePage() throws Exception {
    try (Browser browser = new Browser()) {
      browser.open(cluster.url(0));
      browser.awaitText(".trend", "140, median 40, in busy");
      browser.awaitText(".results", "1 never reached");
      assertThat(browser.texts("h2")).noneMatch(title -> title.startsWith("Runs that failed"));
      browser.open(cluster.url(0) + "/#/batches/calm");
      browser.awaitText(".card.failed", "held in none of the 2 runs");
      browser.assertAccessible();
      browser.open(cluster.url(0) + "/#/batches/busy");
      browser.awaitText(".spread", "Reached in 1 of 3 runs");
      browser.click(".spread a.chip");
      browser.awaitText(".badge", "measured 140");
      browser.find(".cut.witness");
      browser.assertNoErrors();
    }
  }
}
