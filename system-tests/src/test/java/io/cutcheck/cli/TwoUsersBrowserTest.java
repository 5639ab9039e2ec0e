package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What one user does must not spoil another's page, in Chromium. */
@Tag("long")
class TwoUsersBrowserTest {
  @TempDir private Path folder;

  @Test
  void aTeamSeesAndAsksItsBatchThoughAnotherSuiteWasAskedOfIt() throws Exception {
    try (var browser = new Browser();
        var cluster = TestCluster.secured(folder.resolve("cluster"), 1)) {
      Team pay = team(cluster, "pay");
      pay.submit("mon", "x");
      pay.command("submit", "--wait", "--batch=pay-mon", "--suite", team(cluster, "ads").suite());
      pay.night("mon", "");
      String token = pay.command("token", "create", "ci", "--role=write", "--prefix=pay").out();

      browser.open(cluster.url(0) + "/#/");
      browser.find("#token").sendKeys(token.strip(), Keys.ENTER);
      String row = "tr:has(a[href='#/batches/pay-mon'])";
      browser.awaitText(row, "1 issue not excused");
      browser.awaitText(row, "a hidden suite");
      browser.click(row + " a.name");
      browser.awaitText(".note.warned", "may not read");
      browser.click("#query");
      browser.find(".editor");
      browser.press("possibly true");
      browser.press(Keys.ENTER);
      browser.awaitText(".tabs", "pay-mon.asked-");
    }
  }

  @Test
  void aMuteFromAnOlderScreenLeavesALaterOnesNote() throws Exception {
    try (var browser = new Browser();
        var cluster = TestCluster.secured(folder.resolve("cluster"), 1)) {
      Team pay = team(cluster, "pay");
      String issue = Team.issueOf(pay.night("mon", "x"));
      browser.open(cluster.url(0) + "/#/suites/pay/issues/" + issue);
      browser.find("#token").sendKeys(cluster.credentials().token(Role.WRITE), Keys.ENTER);
      browser.awaitText("#mute", "Mute");

      assertThat(pay.command("issues", "pay", "--mute", issue, "--note=PAY-7").exit()).isZero();
      browser.click("#mute");

      browser.awaitText("#mute", "Unmute");
      assertThat(pay.command("issues", "pay").out()).contains("PAY-7");
      browser.awaitText(".note.failed", "a later call has set the mute");
    }
  }

  @Test
  void theHomePageKeepsNoAnswerOnceItsGateIsRepeated() throws Exception {
    try (var browser = new Browser();
        var cluster = TestCluster.secured(folder.resolve("cluster"), 1)) {
      Team pay = team(cluster, "pay");
      String issue = Team.issueOf(pay.night("mon", "x"));
      assertThat(pay.command("issues", "pay", "--mute", issue).exit()).isZero();
      assertThat(pay.night("mon", "").exit()).isZero();
      browser.open(cluster.url(0) + "/#/");
      // With the page's clock stopped, no answer that it keeps ever grows too old.
      browser.evaluate("void (performance.now = () => 0)");
      browser.find("#token").sendKeys(cluster.credentials().token(Role.READ), Keys.ENTER);
      String row = "tr:has(a[href='#/batches/pay-mon'])";
      browser.awaitText(row, "nothing new");

      assertThat(pay.command("issues", "pay", "--unmute", issue).exit()).isZero();
      assertThat(pay.night("mon", "").exit()).isOne();

      browser.awaitText(row, "1 issue not excused");
      assertThat(browser.evaluate("performance.now()")).isEqualTo(0L);
    }
  }

  private Team team(TestCluster cluster, String name) throws IOException {
    return new Team(
        name,
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(Role.ADMIN)));
  }
}
