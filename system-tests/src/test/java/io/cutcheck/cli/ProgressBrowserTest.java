package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.net.URI;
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

/** Following a batch on the page, and getting about it: tokens, links and narrow windows. */
@Tag("long")
class ProgressBrowserTest {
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

  /** The page's clock stands still, but for one step. */
  @Test
  void aBatchShowsItsProgressItsRateAndTheTimeLeft() throws IOException {
    Team team = team("paced");
    team.submit("b", "..", "--runs=200");
    open("cluster", Role.WRITE);
    browser.find("h1");
    browser.evaluate("void (performance.now = () => 0, location.hash = '#/batches/paced-b')");
    browser.awaitText("p.progress", "2 of 200 runs finished");
    assertThat(browser.texts("p.progress")).containsExactly("2 of 200 runs finished");

    browser.evaluate("void (performance.now = () => 4000)");
    team.submit("b", "......", "--runs=200");

    browser.awaitText("p.progress", "8 of 200 runs finished, 1.5 a second, about 3 minutes left");
    assertThat(browser.find("progress").getDomProperty("position")).isEqualTo("0.04");
    browser.assertAccessible();
  }

  @Test
  void aRefusedCallOffersAnotherTokenAndOneCanSignOut() throws IOException {
    String issue = Team.issueOf(team("refused").night("mon", "x"));
    open("suites/refused/issues/" + issue, Role.READ);
    browser.click("#mute");
    browser.click("[role=alert] button");
    browser.find("#token").sendKeys(cluster.credentials().token(Role.WRITE), Keys.ENTER);
    browser.find("[name=note]").sendKeys("PAY-1", Keys.ENTER);
    browser.awaitText(".remark", "PAY-1");
    assertThat(browser.texts(".triage button")).contains("Mute again", "Unmute");

    browser.click("#sign-out");

    browser.find("#token");
    assertThat(browser.evaluate("sessionStorage.length")).isEqualTo(0L);
    assertThat(browser.find("#sign-out").isDisplayed()).isFalse();
  }

  @Test
  void aLinkToAnEventShowsItsLogLine() throws IOException {
    Team team = team("linked");
    Path run = team.runs("x").getFirst();
    team.submit("b", "", run);

    open("runs/" + run.getFileName() + "/checks/linked/x?event=a:1", Role.READ);

    browser.awaitText(".detail", "a.jsonl:2");
    assertThat(browser.texts(".detail code")).containsExactly("{\"set\":{\"x\":true}}");
  }

  @Test
  void aHoldNamesItsMessageOnThePageAndInTheProofs() throws IOException {
    Team team = team("held");
    Files.writeString(
        folder.resolve("held.toml"), "[two]\nquery = 'possibly count(p.x for p in procs) > 1'\n");
    Path run = Files.createDirectory(folder.resolve("late"));
    Files.writeString(
        run.resolve("a.jsonl"),
        """
        {"init":{"x":true}}
        {"ts":12,"recv":["m915"],"set":{"x":false}}
        """);
    Files.writeString(
        run.resolve("b.jsonl"),
        """
        {"ts":10,"send":[{"id":"m915","to":"a"}]}
        {"ts":51,"set":{"x":true}}
        """);

    assertThat(team.submit("b", "", run, "--json", "--proofs").out()).contains("\"id\":\"m915\"");
    open("runs/late/checks/held/two", Role.READ);
    browser.awaitText(".diagnosis", "hold \"m915\", a message from b to a (a.jsonl:2), for 40");
  }

  @Test
  void aLongNameLeavesTheResultsInTheWindowAndAPhoneShowsItWhole() throws IOException {
    Team team = team("named");
    String day = "0123456789abcdef".repeat(4);
    team.submit(day, "x.");
    String link = "a[href$='" + day + "']";
    open("", Role.READ);
    browser.awaitText("tr:has(" + link + ")", "1 passed");
    assertThat(isCut(".scroll:has(" + link + ")")).isFalse();

    browser.resize(400);
    try {
      open("batches/" + team.batch(day), Role.READ);
      browser.awaitText("#crumbs", day);
      assertThat(List.of(isCut("#crumbs"), isCut("header"))).containsOnly(false);
      browser.assertAccessible();
    } finally {
      browser.resize(1280);
    }
  }

  @Test
  void aSavedPageSaysWhereItsIssuesAre() throws IOException {
    Path file = folder.resolve("saved.html");
    team("saved").night("mon", "x.", "--html", file);
    browser.open(file.toUri());

    browser.find(".issue h3");
    assertThat(browser.texts(".issue h3 a[href]")).isEmpty();
    browser.open(URI.create(file.toUri() + "#/suites/saved/issues/0123abcd"));

    browser.awaitText("[role=alert]", "That is on the cluster");
  }

  private static boolean isCut(String selector) {
    return (Boolean)
        browser.evaluate(
            "(it => it.scrollWidth > it.clientWidth)(document.querySelector(\"%s\"))"
                .formatted(selector));
  }

  private static void open(String place, Role role) throws IOException {
    browser.open(cluster.url(0) + "/#/cluster");
    browser.evaluate(
        "sessionStorage.setItem('token', '%s')".formatted(cluster.credentials().token(role)));
    browser.open(cluster.url(0) + "/#/" + place);
  }

  private static Team team(String name) throws IOException {
    return new Team(
        name,
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(Role.WRITE)));
  }
}
