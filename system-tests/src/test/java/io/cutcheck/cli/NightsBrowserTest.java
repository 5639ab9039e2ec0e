package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A morning in Chromium, with 14 nights in the catalog. They are small, since uploading 280,000
 * runs takes a quarter of an hour. For nights of full size, fill a cluster with {@code
 * bench/page-nights 14 20000 URL}, and run this with {@code -Dnights.url=URL}.
 */
@Tag("long")
class NightsBrowserTest {
  private static final long MOST_BYTES = 1_000_000;

  @TempDir private static Path folder;
  private static Browser browser;
  private static TestCluster cluster;
  private static URI url;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser();
    if (System.getProperty("nights.url") instanceof String filled) {
      url = URI.create(filled);
      return;
    }
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
    url = cluster.url(0);
    Path log = folder.resolve("nights.log");
    Process filling =
        new ProcessBuilder(
                Ran.REPOSITORY.resolve("bench/page-nights").toString(), "14", "40", url.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertThat(filling.waitFor()).as(Files.readString(log)).isZero();
    Eventually.holds(
        "the checks to end",
        () -> cluster.api(0).get("/v1/cluster").json().get("jobs").asInt() == 0);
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

  @ParameterizedTest
  @ValueSource(strings = {"light", "dark"})
  void threeClicksLeadFromTheHomePageToTheGuiltyLogLine(String theme) throws Exception {
    browser.open(url);
    browser.evaluate("localStorage.setItem('theme', '" + theme + "')");
    browser.open(url);
    browser.find(".trend .uplot");
    assertThat(browser.texts(".results")).hasSize(14).allMatch(text -> text.contains("passed"));
    assertThat(browser.texts(".trend h3")).first().isEqualTo("two_leaders");
    long fetched = assertSmallAndAccessible("home", 0);

    browser.click("a.name");
    browser.awaitText("h2.issues", "1 new, 0 back, 1 ongoing");
    assertThat(browser.texts(".issue .badge")).first().isEqualTo("✕new");
    browser.awaitText(".tags", "commit=");
    browser.awaitText(".trait", "disk=slow");
    Eventually.holds(
        "both nights to be grouped",
        () -> browser.texts(".heading").stream().noneMatch(text -> text.contains("being grouped")));
    fetched = assertSmallAndAccessible("batch", fetched);

    browser.findByText(".issue", "after \"crash\"", ".example").click();
    browser.find(".cut.witness");
    assertThat(browser.texts(".event[data-event^='n3:'] .label"))
        .containsExactly("on request_vote", "crash", "on request_vote");

    browser.awaitText(".guilty", "\"state\": \"leader\"");
    browser.find(".event[data-event^='n2:'] .culprit");

    browser.findByText("tr:has(button)", "\"crash\"", "button").click();
    browser.awaitText(
        ".detail", "n3.jsonl:3{\"label\": \"crash\", \"set\": {\"voted_for\": \"\"}}");
    browser.find(".event.chosen");
    assertSmallAndAccessible("verdict", fetched);
    browser.assertNoErrors();
  }

  @Test
  void anIssueHasALinkAndCanBeMutedAndMerged() throws Exception {
    browser.open(url + "/#/suites/nightly/issues");
    browser.awaitText(".issue .badge", "gone");
    List<String> ids = browser.texts(".issue code");
    browser.assertAccessible();
    browser.click(".issue h3 a");
    browser.awaitText("h1", "Issue " + ids.getFirst());
    browser.open(browser.address());

    browser.awaitText(".origin td", "First bad");
    browser.find(".origin a[href*='/runs/']");

    browser.find("[name=note]").sendKeys("<b>PAY-412</b>");
    browser.evaluate(
        "void (fetch = (real => (url, call) => (call.method == 'PUT' && (self.sent = call.headers),"
            + " real(url, call)))(fetch))");
    browser.click("#mute");
    browser.awaitText(".issue.muted .remark", "<b>PAY-412</b>");
    assertThat(browser.evaluate("self.sent['Cutcheck-Sent-At']")).asString().matches("[0-9]+");
    browser.assertAccessible();
    browser.click("#mute");
    browser.find(".issue.failed");

    browser.find("[name=into]").sendKeys("nonsense");
    browser.click("#merge");
    browser.awaitText(".note.failed", "nonsense");
    browser.find("[name=into]").clear();
    browser.find("[name=into]").sendKeys(ids.get(1));
    browser.click("#merge");
    browser.awaitText("h1", "Issue " + ids.get(1));
    browser.click(".merged button");
    browser.awaitText("h1", "Issue " + ids.getFirst());
    browser.assertNoErrors();
  }

  private static long assertSmallAndAccessible(String screen, long before) throws Exception {
    long fetched = browser.bytesFetched();
    System.out.printf("%s screen: %,d bytes%n", screen, fetched - before);
    assertThat(fetched - before).as(screen).isBetween(1L, MOST_BYTES);
    browser.assertAccessible();
    return fetched;
  }
}
