package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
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

/** The page shows the answer that a batch's gate gave, and no other, in Chromium. */
@Tag("long")
class StandingBrowserTest {
  @TempDir private static Path folder;
  private static Browser browser;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser();
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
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
  void theSavedPageOfAShardSaysThatItIsAPart() throws IOException {
    Path file = folder.resolve("shard.html");
    team("shard").submit("b", ".x");
    assertThat(team("shard").submit("b", "..", "--html", file).exit()).isZero();

    browser.open(file.toUri());
    browser.awaitText("h1", "shard-b: 2 of its 4 runs");
    browser.awaitText(".note.part.failed", "1 failed");
    assertThat(browser.texts("h2")).doesNotContain("No trouble");
    browser.assertAccessible();
  }

  @Test
  void aReadersGateIsAnAnswerForThatReaderAlone() throws IOException {
    Team team = team("read");
    team.submit("release", ".");
    team.night("mon", "x");
    assertThat(team.night("tue", "x").exit()).isZero();

    Ran gate =
        team("read", cluster.credentials().tokenFile(Role.READ))
            .command("digest", "read-tue", "--fail-on-new", "--since=read-release");

    assertThat(gate.exit()).isOne();
    assertThat(gate.err()).contains("not recorded");
    open("");
    browser.awaitText(row("read-tue"), "nothing new");
    open("batches/read-tue");
    browser.awaitText(".note.gate", "On the line main, the gate exits with 0");
  }

  @Test
  void pullRequestsStandApartFromTheirLine() throws IOException {
    Team team = team("apart");
    team.submit("mon", "..", "--fail-on-new", "--line=trunk");
    team.submit("tue", "x.", "--fail-on-new", "--line=trunk");
    for (int number = 0; number < 15; number++) {
      team.submit("pr" + number, "..", "--fail-on-new", "--base=trunk");
    }

    open("");
    browser.awaitText(".trials " + row("apart-pr14"), "passes");
    browser.awaitText(row("apart-tue"), "1 issue not excused");
    browser.awaitText(".trend.failed", "1 of 2 in apart-tue");
    assertThat(browser.texts(".plot[aria-label*='apart-pr']")).isEmpty();
    browser.assertAccessible();
    open("suites/apart/issues");
    browser.awaitText(".issue.failed", "in 1 run");
  }

  @Test
  void aQuestionOnThePageIsNoPartOfAPassingNight() throws IOException {
    Team team = team("curious");
    Path run = team.runs(".").getFirst();
    team.night("mon", "", run);
    open("batches/curious-mon");
    browser.click("#query");
    browser.find(".editor");
    browser.press("possibly any(p.w for p in procs)", Keys.ENTER);

    browser.awaitText(".note.gate", "no part of the batch's standing");
    browser.awaitText(".tally.failed", "1 held");
    assertThat(browser.texts("main").getFirst()).doesNotContain("the gate exits", "Issues:");
    browser.assertAccessible();
    for (String place : List.of("batches/curious-mon", "runs/" + run.getFileName())) {
      open(place);
      browser.awaitText(".tabs [aria-current] .passed", "curious");
      assertThat(browser.texts(".tabs .failed")).isEmpty();
    }
  }

  @Test
  void aRejectedRunIsCountedOnce() throws IOException {
    team("once").night("mon", "...!", "--runs=4");
    open("batches/once-mon");
    browser.awaitText(".groups", "1 rejected");
    assertThat(browser.texts("main").getFirst()).doesNotContain("unchecked", "short");
    open("");
    browser.awaitText(row("once-mon"), "3 passed");
    assertThat(browser.texts(row("once-mon")).getFirst()).doesNotContain("short");
  }

  @Test
  void aRunIsFoundByItsNameInTheBatchThatIsOpen() throws IOException {
    Team team = team("named");
    for (String day : List.of("1", "3")) {
      Path run = team.runs("1".equals(day) ? "." : "x").getFirst();
      Path home = Files.createDirectory(folder.resolve("night-" + day));
      team.night(day, "", Files.move(run, home.resolve("seed-4")));
    }
    open("batches/named-3");
    browser.find(".heading input").sendKeys("seed-5", Keys.ENTER);
    browser.awaitText(".heading .note", "has no stored run seed-5");
    browser.find(".heading input").sendKeys(Keys.BACK_SPACE, "4", Keys.ENTER);
    browser.awaitText("h1", "seed-4@named-3");
  }

  @Test
  void theBarOfAShortBatchIsNotFull() throws IOException {
    team("part").night("mon", ".", "--runs=4");
    open("");
    browser.awaitText(row("part-mon"), "short: 1 of 4");
    assertThat(browser.find(row("part-mon") + " .bar .missing").getSize().width)
        .isGreaterThan(2 * browser.find(row("part-mon") + " .bar .passed").getSize().width);
  }

  @Test
  void aBaseThatDoesNotExistIsPointedOut() throws IOException {
    team("typo").night("mon", "x");
    assertThat(team("typo").submit("pr", "x", "--fail-on-new", "--base=mian").err())
        .contains("no earlier night");
    open("batches/typo-pr");
    browser.awaitText(".note.gate.failed", "no earlier night of this suite");
  }

  @Test
  void aHiddenRunHasNeitherTagsNorALink() throws IOException {
    Team team = team("own");
    Path foreign = team("foreign").runs("x").getFirst();
    String issue = Team.issueOf(team.night("mon", "", foreign, "--tag=customer=acme"));
    Ran created =
        team("own", cluster.credentials().tokenFile(Role.ADMIN))
            .command("token", "create", "own-ci", "--role=read", "--prefix=own");

    open("suites/own/issues/" + issue, created.out().strip());
    browser.awaitText(".origin", "(hidden)");
    assertThat(browser.texts("main").getFirst()).doesNotContain("acme");
    assertThat(browser.texts(".origin a[href*='hidden']")).isEmpty();
  }

  @Test
  void aBatchThatHasChangedIsNoPassUntilItIsGatedAgain() throws IOException {
    Team team = team("grown");
    team.night("mon", ".");
    open("");
    browser.awaitText(row("grown-mon"), "passes");
    team.submit("mon", ".");
    browser.awaitText(row("grown-mon") + " .badge.incomplete", "gate it again");
    browser.click(row("grown-mon") + " a.name");
    browser.awaitText(".note.gate.incomplete", "must be gated again");
    team.night("mon", "");
    browser.awaitText(".note.gate.passed", "the gate exits with 0");
  }

  @Test
  void anOpenIssueSaysWhatRiseWouldShowAndCanBeResolved() throws IOException {
    Team team = team("fixed");
    String night = "xx" + ".".repeat(38);
    String issue = Team.issueOf(team.night("mon", night));
    assertThat(team.night("tue", night).exit()).isZero();
    open("batches/fixed-tue");
    browser.awaitText(".issue", "open on main");
    browser.awaitText(".allowance", "large enough to notice");

    open("suites/fixed/issues/" + issue);
    browser.find("#resolve");
    browser.assertAccessible();
    browser.click("#resolve");
    Eventually.holds("that it is resolved", () -> browser.texts("#resolve").isEmpty());
    browser.awaitText(".issue", "resolved");
    assertThat(team.submit("pr", "x", "--fail-on-new", "--base=main", "--runs=1").exit()).isOne();
    open("batches/fixed-tue");
    browser.awaitText(".note.gate", "the gate exits with 0");
  }

  private static String row(String batch) {
    return "tr:has(a[href='#/batches/" + batch + "'])";
  }

  private static void open(String place) throws IOException {
    open(place, cluster.credentials().token(Role.WRITE));
  }

  private static void open(String place, String token) {
    browser.open(cluster.url(0) + "/#/cluster");
    browser.evaluate("sessionStorage.setItem('token', '%s')".formatted(token));
    browser.open(cluster.url(0) + "/#/" + place);
  }

  private static Team team(String name) throws IOException {
    return team(name, cluster.credentials().tokenFile(Role.WRITE));
  }

  private static Team team(String name, Path token) throws IOException {
    return new Team(
        name,
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + token));
  }
}
