package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/**
 * The page says what the gate has recorded, for the batch that the reader came from. In Chromium.
 */
@Tag("long")
class IssueBrowserTest {
  @TempDir private static Path folder;
  private static Browser browser;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser();
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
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
  void aPullRequestsIssueStaysRedWhenMainHasAnotherNight() throws IOException {
    Team team = team("unfixed");
    team.night("mon", "..");
    team.submit("pull", "x.", "--base=main", "--fail-on-new");
    team.night("tue", "..");
    open("batches/unfixed-pull");
    browser.click(".issue h3 a");
    browser.awaitText("h2", "In unfixed-pull");
    browser.awaitText(".issue.failed .badge", "new");
    assertThat(team.command("issues", "unfixed").out())
        .contains(" ongoing")
        .doesNotContain(" gone,");
  }

  @Test
  void aNightsIssueIsShownAsThatNightHasItAndALaterMuteIsPointedOut() throws IOException {
    Team team = team("lines");
    String issue = Team.issueOf(team.night("mon", "x."));
    team.submit("other", "..", "--line=release", "--fail-on-new");
    team.command("issues", "lines", "--mute", issue, "--note=PAY-7");
    open("batches/lines-mon");
    browser.awaitText(
        ".muted-since", "(PAY-7). A mute counts for this batch once it is gated again");
    browser.click(".issue h3 a");
    browser.awaitText("h2", "In lines-mon");
    browser.awaitText(".issue.failed", "in 1 run");
    browser.assertAccessible();
  }

  @Test
  void anOpenBugThatAPullRequestLacksIsOnlyNotSeen() throws IOException {
    Team team = team("lucky");
    team.night("mon", "x...");
    team.submit("pull", "..", "--base=main", "--runs=2", "--fail-on-new");
    open("batches/lucky-pull");
    browser.awaitText(".dormant", "Not seen here");
    assertThat(browser.texts(".issue")).isEmpty();
  }

  @Test
  void theTagsOfHiddenRunsAreHiddenToo() throws IOException {
    Team team = team("pay");
    team.submit("own", "x", "--tag=commit=ours");
    team.submit("mon", "x", "--tag=commit=ours");
    team.submit("mon", "", "--tag=commit=secret", team("zoo").runs("x").getFirst());
    String token =
        team.command("token", "create", "pay", "--role=read", "--prefix=pay").out().strip();
    open("batches/pay-own", token);
    browser.awaitText(".tags", "commit=ours");
    open("batches/pay-mon", token);
    browser.awaitText("main", "(hidden)");
    assertThat(browser.texts("main").getFirst()).doesNotContain("secret");
  }

  @Test
  void aReaderIsOfferedNoCancellation() throws IOException {
    Team team = team("stopped");
    team.submit("mon", ".");
    open("batches/stopped-mon", cluster.credentials().token(Role.READ));
    browser.awaitText("h1", "stopped-mon");
    browser.evaluate(
        "void import('page/cancel.js').then(({workButton}) => { const work ="
            + " workButton('/v1/none'); document.querySelector('h1').after(work.element);"
            + " work.offer('Cancel'); })");
    browser.awaitText(".work", "can neither cancel nor resume");
    assertThat(browser.texts(".work button")).isEmpty();
  }

  @Test
  void aCleanShardsSavedPageAndTheFinderTellOfARejectedRun() throws IOException {
    Team team = team("sharded");
    Path rejected = team.runs("!").getFirst();
    team.submit("mon", ".", rejected);
    Path file = folder.resolve("shard.html");
    team.submit("mon", "..", "--html", file);
    browser.open(file.toUri());
    browser.awaitText(".note.part.failed", "does not pass, since it has 1 rejected run");

    open("batches/sharded-mon");
    browser
        .find("[aria-label='Open a run by name']")
        .sendKeys(rejected.getFileName().toString(), Keys.ENTER);
    browser.awaitText(".heading .note", "was rejected");
  }

  @Test
  void theClustersViewCountsWorkersAndNoMoreRunsThanThereAre() throws IOException {
    open("cluster");
    browser.awaitText(".tiles", "workers");
    browser.evaluate(
        "void (fetch = (real => async (url, call) => { const all = await (await real(url,"
            + " call)).json(); all.runs = 110; all.replicas.under_replicated = 111; return"
            + " Response.json(all); })(fetch))");
    browser.awaitText(".note.warned", "The catalog is short of a copy");
    assertThat(browser.texts(".tiles").getFirst()).doesNotContain("111");
  }

  @Test
  void aNarrowScreenKeepsTheResultsInSightAndLinesComeFirst() throws IOException {
    Team team = team("narrow");
    Files.writeString(
        folder.resolve("narrow.toml"), "[slim]\nquery = 'possibly any(p.x for p in procs)'\n");
    team.night("mon", "x");
    team.night("tue", "x");
    team.submit("w".repeat(70), "x", "--runs=4");
    team.submit("thu", "x");
    open("");
    browser.awaitText(".home h2", "of narrow, from");
    assertThat(
            browser.texts(".home h2").stream()
                .filter(it -> it.contains(" of narrow"))
                .findFirst()
                .orElseThrow())
        .contains("on main");
    browser.resize(390);
    try {
      assertThat(
              browser.evaluate(
                  "[...document.querySelectorAll('.results .bar')].every(it =>"
                      + " it.getBoundingClientRect().right <= innerWidth)"))
          .isEqualTo(true);
    } finally {
      browser.resize(1280);
    }
  }

  private static void open(String place) throws IOException {
    open(place, cluster.credentials().token(Role.WRITE));
  }

  private static void open(String place, String token) {
    browser.open(cluster.url(0) + "/#/");
    browser.evaluate("sessionStorage.setItem('token', '" + token + "')");
    browser.open(cluster.url(0) + "/#/" + place);
  }

  private static Team team(String name) throws IOException {
    return new Team(
        name,
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(Role.ADMIN)));
  }
}
