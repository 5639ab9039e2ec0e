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

/** The page is no greener than a gate whose token may only read, in Chromium. */
@Tag("long")
class ReadOnlyGateBrowserTest {
  @TempDir private Path folder;

  @Test
  void itsSinceTurnsAnOpenPageRed() throws Exception {
    try (var browser = new Browser();
        var cluster = TestCluster.secured(folder.resolve("cluster"), 1)) {
      Team team = team(cluster, Role.WRITE);
      team.submit("release", ".");
      team.night("mon", "x");
      assertThat(team.night("tue", "x").exit()).isZero();
      browser.open(cluster.url(0) + "/#/");
      browser.find("#token").sendKeys(cluster.credentials().token(Role.READ), Keys.ENTER);
      String row = "tr:has(a[href='#/batches/pay-tue'])";
      browser.awaitText(row, "nothing new");

      Ran gate =
          team(cluster, Role.READ)
              .command("digest", "pay-tue", "--fail-on-new", "--since=pay-release");
      assertThat(gate.exit()).isOne();
      browser.awaitText(row, "1 issue not excused");
      browser.find(row + " a.name").click();
      browser.awaitText(
          ".note.gate.failed", "Against the batch pay-release, the gate exits with 1");
    }
  }

  private Team team(TestCluster cluster, Role role) throws IOException {
    return new Team(
        "pay",
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(role)));
  }
}
