package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.Recipe;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** The page never looks greener than the gate, in Chromium. */
@Tag("long")
class GateBrowserTest {
  private static final String ENDLESS = "possibly sum(p.x for p in procs) % 101 == 16";

  @TempDir private static Path folder;
  private static Browser browser;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser();
    cluster = TestCluster.up(folder.resolve("cluster"), 1, "--cores", "1");
  }

  @AfterEach
  void nothingWentWrongUnseen() {
    browser.assertNoErrors();
  }

  @AfterAll
  static void stop() {
    if (browser != null) {
      browser.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void anOpenHomePageFollowsRunsAndBatchesAndSaysWhatIsNew() throws IOException {
    Team team = team("home");
    team.night("mon", ".");
    open("");
    browser.awaitText(row("home-mon"), "1 passed");
    team.submit("mon", "!");
    browser.awaitText(row("home-mon") + " .badge.incomplete", "gate it again");
    team.night("mon", "");
    browser.awaitText(row("home-mon") + " .badge.invalid", "rejected");
    team.night("mon", "x");
    browser.awaitText(row("home-mon") + " .badge.failed", "1 issue not excused");

    team.night("tue", "x.");
    browser.awaitText(row("home-tue"), "nothing new");
    team.night("wed", ".");
    browser.awaitText(row("home-wed"), "short: 1 of 2");
    team.submit("thu", "!!");
    browser.awaitText(row("home-thu") + " .badge.rejected", "2 rejected");
    browser.assertAccessible();
    team.command("delete", "batch", "home-thu");
  }

  @Test
  void aBatchWithOnlyRejectionsFollowsWhatComesNext() throws IOException {
    Team team = team("refused");
    team.submit("mon", "!", "--runs=3");
    open("batches/refused-mon");
    browser.awaitText(".note.short", "1 of the 3 runs");
    team.submit("mon", "!");
    Eventually.holds("both rejections", () -> browser.texts(".groups li").size() == 2);
    team.submit("mon", "x");
    browser.awaitText(".note.gate.failed", "the gate exits with 1");
    browser.assertAccessible();
  }

  @Test
  void aTrendIsNotGreenOrZeroForRunsThatWereNotDecided() throws IOException {
    Team team = team("trend");
    Files.writeString(
        folder.resolve("trend.toml"), "[shown]\nquery = 'possibly any(p.x for p in procs)'\n");
    team.submit("mon", "xx.");
    team.submit("tue", "!!.");
    String card = ".trend:has([aria-label^='Failures of shown'])";
    open("");
    browser.awaitText(card + ".warned", "0 of 1, 2 undecided in trend-tue");

    Path lacking = Files.createDirectory(folder.resolve("lacking"));
    Files.writeString(lacking.resolve("a.jsonl"), "{\"set\":{\"other\":1}}\n{\"end\":1}\n");
    assertThat(team.submit("wed", "", lacking).exit()).as("invalid").isEqualTo(2);
    browser.awaitText(card + ".warned", "1 undecided in trend-wed");
  }

  @Test
  void anExperimentOnAFailingNightLeavesItsTrendRed() throws IOException {
    Team team = team("tried");
    Path suite = folder.resolve("tried.toml");
    Files.writeString(suite, "[kept]\nquery = 'possibly any(p.x for p in procs)'\n");
    team.submit("mon", "x");
    team.submit("tue", "x.");
    Files.writeString(suite, "[kept]\nquery = 'possibly any(p.y for p in procs)'\n");
    assertThat(team.submit("tue", "").exit()).isZero();

    open("");
    browser.awaitText(".trend.failed:has([aria-label^='Failures of kept'])", "1 of 2 in tried-tue");
  }

  @Test
  void aSuiteWhoseNameBeginsLikeThePagesOwnCounts() throws IOException {
    Path run = team("asked-by-ops").runs("x").getFirst();
    team("asked-by-ops").submit("mon", "", run);
    Path calm = Files.writeString(folder.resolve("calm.toml"), "[q]\nquery = 'possibly false'\n");
    team("calm").command("submit", "--suite", calm, "--batch=asked-by-ops-mon", "--wait");

    open("");
    browser.awaitText(row("asked-by-ops-mon"), "1 issue not excused");
  }

  @Test
  void whatABatchWasAskedOnItsPageCountsOnlyOnceItIsGated() throws IOException {
    Team team = team("probed");
    team.submit("mon", ".");
    open("batches/probed-mon");
    ask("possibly true");
    browser.awaitText(".note.gate", "no part of the batch's standing");
    browser.awaitText(".tally.failed", "1 held");
    String asked = URLDecoder.decode(browser.address().replaceFirst(".*/", ""), UTF_8);
    assertThat(team.command("digest", "probed-mon", "--fail-on-new").exit()).isZero();
    open("");
    browser.awaitText(row("probed-mon"), "passes");
    assertThat(browser.texts(row("probed-mon") + " .badge.failed")).isEmpty();
    open("batches/probed-mon");
    browser.awaitText(".note.gate.passed", "the gate exits with 0");
    browser.awaitText(".tabs", "asked-");

    assertThat(team.command("digest", "probed-mon", "--fail-on-new", "--suite", asked).exit())
        .isOne();
    assertThat(team.command("digest", "probed-mon", "--fail-on-new").exit()).isOne();

    open("");
    browser.awaitText(row("probed-mon"), "1 issue not excused");
    open("batches/probed-mon");
    browser.awaitText(".tabs [aria-current] .failed", "asked-");
  }

  @Test
  void aBatchOrRunWithTwoSuitesOpensOnTheFailingOneAndMarksBoth() throws IOException {
    Team team = team("second");
    Path run = team.runs("x").getFirst();
    Path easy = Files.writeString(folder.resolve("easy.toml"), "[q]\nquery = 'possibly false'\n");
    team.command("submit", run, "--suite", easy, "--batch=second-mon", "--wait");
    team.submit("mon", "", run);
    for (String place : List.of("batches/second-mon", "runs/" + run.getFileName())) {
      open(place);
      browser.awaitText(".tabs [aria-current] .failed", "second");
      browser.awaitText(".tabs .passed", "easy");
      browser.assertAccessible();
    }
  }

  @Test
  void cancelKeepsItsFocusAndACancelledQueryRunsWhenItIsAskedAgain() throws Exception {
    Sample run = Sample.of(folder, "hard", Recipe.of(1, 8, 4000).hot(100_000_000_000_000L, false));
    Files.writeString(
        run.suite(), "[q]\nquery = '%s'\nbudget = 1000000000000000\n".formatted(ENDLESS));
    team("hard").command("submit", run.tar(), "--suite", run.suite(), "--batch=endless");
    String check =
        "runs/hard/checks/"
            + cluster.api(0).get("/v1/batches/endless").json().at("/suites/0").asText();
    for (String place : List.of("batches/endless", check, check + "/q")) {
      cluster
          .api(0)
          .put("/v1/" + (place.startsWith("runs/") ? check : check.replace("runs/hard", place)), "")
          .is(202);
      open(place);
      WebElement cancel = browser.find(".work button:not([hidden])");
      cancel.sendKeys("");
      long fetched = browser.bytesFetched();
      Eventually.holds("a redrawing", () -> browser.bytesFetched() > fetched);
      assertThat(browser.evaluate("document.activeElement.textContent")).isEqualTo("Cancel");
      cancel.click();
      browser.awaitText("main", "cancelled");
    }

    open("runs/hard");
    // The page names no budget, and the usual one can run out before a slow browser has cancelled.
    browser.evaluate(
        """
        void (window.fetch = (send => (url, call) => send(url, url.includes('/queries?')
            ? {...call, body: JSON.stringify({...JSON.parse(call.body), budget: 1e15})}
            : call))(window.fetch))
        """);
    ask(ENDLESS);
    browser.awaitText(".heading .badge", "running");
    browser.click(".work button");
    browser.awaitText(".heading .badge", "cancelled");
    browser.click(".ask .primary");
    browser.awaitText(".heading .badge", "running");
    browser.click(".work button");
    browser.awaitText(".heading .badge", "cancelled");
  }

  @Test
  void aRunInTwoBatchesLeadsBackToTheOneByWhichItWasReached() throws IOException {
    Team team = team("shared");
    Path run = team.runs("x").getFirst();
    team.submit("mon", "", run);
    team.submit("tue", "", run);
    open("batches/shared-mon");
    browser.click(".groups a.chip");
    browser.find(".cut.witness");
    browser.open(browser.address());
    browser.find(".cut.witness");
    assertThat(browser.texts("#crumbs a")).startsWith("shared-mon");

    open("runs/" + run.getFileName());
    browser.awaitText(".batches", "shared-monshared-tue");
    assertThat(browser.texts("#crumbs a")).hasSize(1);
  }

  @Test
  void aBatchIsNotAskedAQueryThatIsKnownToBeInvalid() throws Exception {
    team("asked").submit("mon", ".");
    open("batches/asked-mon");
    ask("possibly any(p.nothing for p in procs)");
    browser.awaitText(".answer .note", "nothing");
    assertThat(browser.address()).endsWith("batches/asked-mon");
    assertThat(cluster.api(0).get("/v1/batches/asked-mon").json().path("suites")).hasSize(1);
  }

  @Test
  void aBatchNamesItsDearestAndItsUndecidedQuestions() throws Exception {
    Sample run = Sample.of(folder, "dear", Recipe.of(1, 8, 4000).hot(100_000_000_000_000L, false));
    Path suite =
        Files.writeString(
            folder.resolve("costly.toml"),
            "[slow]\nquery = '%s'\nbudget = 100000\n".formatted(ENDLESS));
    team("dear").command("submit", run.tar(), "--suite", suite, "--batch=dear", "--wait");
    assertThat(team("dear").command("digest", "dear").out())
        .contains("## Slowest questions\n\n- `slow`", "`slow` ran out of budget in 1 run");

    open("batches/dear");
    browser.awaitText("main", "slow took");
    browser.awaitText("main", "slow ran out of budget in 1 run");
  }

  @Test
  void aMergeIsNoRareVariant() throws IOException {
    Team team = team("merged");
    String old = Team.issueOf(team.night("mon", "xxx..."));
    team.command(
        "issues", "merged", "--merge", Team.issueOf(team.night("tue", "xxxyyy")), "--into", old);
    team.night("tue", "");
    for (String place : List.of("batches/merged-tue", "suites/merged/issues")) {
      open(place);
      browser.awaitText(".issue.failed", "in 6 runs");
      assertThat(browser.texts(".variant")).isEmpty();
    }
  }

  @Test
  void aSavedPageHasItsBatchItsCommitItsGateAndTheTrueReasonForNoDiagram() throws Exception {
    Team team = team("saved");
    Path run = team.runs("x").getFirst();
    team.submit("mon", "", run, "--tag=commit=3f1c9a", "--runs=2");
    Path file = folder.resolve("saved.html");
    team.night("mon", "", "--html", file);
    browser.open(file.toUri());
    browser.awaitText("h1", "saved-mon");
    browser.awaitText(".tags", "commit=3f1c9a");
    browser.awaitText(".note.short", "1 of the 2 runs");
    browser.awaitText(".note.gate", "On the line main, the gate exits with 1");
    browser.click(".groups a.chip");
    browser.awaitText("main", "without the logs of this run");

    Files.writeString(
        run.resolve("manifest.json"), "{\"processes\":{\"a\":1},\"tags\":{\"commit\":\"77d0\"}}");
    cutcheck("check", run, "--suite", team.suite(), "--html", file);
    browser.open(URI.create(file.toUri() + "#/batches/Results"));
    browser.awaitText(".tags", "commit=77d0");
  }

  @Test
  void aSavedPageSaysThatItsGateWasNotReached() throws IOException {
    Path file = folder.resolve("unreached.html");
    Path junit = folder.resolve("unreached.xml");

    assertThat(
            team("unreached")
                .night("mon", "..", "--since=gone", "--html", file, "--junit", junit)
                .exit())
        .isEqualTo(2);
    browser.open(file.toUri());
    browser.awaitText(".note.exit", "exited with 2");
    assertThat(browser.texts("h2")).doesNotContain("No trouble");
    assertThat(junit).content().contains("exit code 2");
  }

  @Test
  void aSavedPageHasNoOtherNight() throws IOException {
    Path file = folder.resolve("third.html");
    team("third").night("mon", ".");
    team("third").night("tue", "x", "--html", file);

    browser.open(file.toUri());
    browser.awaitText("main", "third-mon");
    assertThat(browser.texts("a[href='#/batches/third-mon'], a[href^='#/suites/']")).isEmpty();
    browser.open(URI.create(file.toUri() + "#/batches/third-mon"));
    browser.awaitText("main", "not in this saved page");
  }

  @Test
  void aBatchOfRejectionsIsOnlyInTheTrendsOfItsLine() throws IOException {
    Team team = team("mixed");
    Files.writeString(
        folder.resolve("mixed.toml"), "[apart]\nquery = 'possibly any(p.x for p in procs)'\n");
    team.submit("mon", "..", "--line=mixed");
    team.submit("tue", "x.", "--line=mixed");
    Path rejected = team("stranger").runs("!").getFirst();
    team("stranger").submit("wed", "", rejected);
    String card = ".trend:has([aria-label^='Failures of apart'])";

    open("");
    browser.awaitText(card + ".failed", "1 of 2 in mixed-tue");
    team.submit("thu", "!!", "--line=mixed");
    browser.awaitText(card + ".warned", "in mixed-thu");
    open("runs/" + rejected.getFileName());
    browser.awaitText("main", "of the batch stranger-wed was rejected");
  }

  @Test
  void aCallThatFailsSaysWhy() throws Exception {
    team("lost").submit("mon", ".");
    open("batches/lost-mon");
    browser.awaitText(".tile", "1passed");
    cluster.api(0).send("DELETE", "/v1/batches/lost-mon", BodyPublishers.noBody()).is(200);
    browser.find("body.stale main[data-trouble*='there is no batch lost-mon']");
    browser.click(".heading button");
    browser.awaitText(".heading .note", "there is no batch lost-mon");

    browser.evaluate("void (fetch = () => Promise.reject(new TypeError('Failed to fetch')))");
    browser.find("body.stale main[data-trouble*='does not answer']");
  }

  private static void ask(String query) {
    browser.click("#query");
    browser.find(".editor");
    browser.press(query);
    browser.press(Keys.ENTER);
  }

  private static String row(String batch) {
    return "tr:has(a[href='#/batches/" + batch + "'])";
  }

  private static void open(String place) {
    browser.open(cluster.url(0) + "/#/" + place);
  }

  private static Team team(String name) {
    return new Team(name, folder, List.of("--server=" + cluster.servers()));
  }
}
