package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Json;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The page in real Chromium: from a node with tokens, from {@code view}, and from a file. */
@Tag("long")
class BrowserTest {
  private static final Path LEASES = Ran.REPOSITORY.resolve("examples/leases");
  private static final Path SUITE = LEASES.resolve("suite.toml");
  private static final String HOSTILE = "</script><img src=x onerror=\"window.owned=1\"><!--";

  @TempDir private static Path folder;
  private static Browser browser;
  private static TestCluster cluster;
  private static Path hostile;
  private static Path broken;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser();
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
    String quoted = Json.quote(HOSTILE);
    String line = "{\"label\":%s,\"set\":{\"holds_lease\":true,%1$s:%1$s}}\n".formatted(quoted);
    hostile = run("hostile", line, line);
    broken = run("broken", "{\"recv\":[" + quoted + "]}\n", "{}\n");
    submit("night", LEASES, hostile, broken);
    signIn(Role.WRITE);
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
  void goesFromABatchToAWitnessAndGivesTheTerminalsReason() {
    open("");
    browser.click("a[href='#/batches/night']");
    browser.awaitText(".groups li", "holds_lease");
    assertThat(browser.texts(".tile")).contains("3runs", "2failed", "0passed");
    assertThat(browser.texts(".tally h3").getFirst()).isEqualTo("two_leases");
    assertThat(browser.texts(".groups .badge"))
        .contains("⊘1 rejected", "!1 invalid", "▲1 warned", "✕1 failed");

    browser.click("a[href$='leases/checks/suite/two_leases']");
    browser.find(".cut.witness");
    browser.awaitText(".diagnosis", "it did not happen");
    assertThat(browser.texts(".name.deciding text:not(.fold)")).containsExactly("a", "b");
    assertThat(browser.texts(".band.deciding"))
        .containsExactly("holds_lease = true", "holds_lease = true");
    assertThat(cutcheck("check", LEASES, "--suite", SUITE).out())
        .contains(browser.texts(".reason > .sentence"))
        .contains(browser.texts(".fact"))
        .contains(browser.texts("code.line"));
  }

  @Test
  void theDiagramGoesFromTheCausesToEverything() throws IOException {
    open("runs/leases/checks/suite/two_leases");
    browser.click(".diagnosis button");
    browser.awaitText(".diagnosis", "Its margin is 3");
    browser.find(".cut.witness");
    assertThat(browser.texts(".event")).hasSize(6).contains("lease timed out");
    browser.click("#scope");
    browser.find("[data-event='server:3']");
    browser.click("[data-event='server:2'] .dot");
    browser.find(".event.chosen");
    assertThat(browser.texts(".event.concurrent")).hasSize(2);
    browser.find("[name=variable]").sendKeys("nothing", Keys.ENTER);
    browser.awaitText(".diagram .note", "no variable or key");
    browser.find("[name=follow]").sendKeys("kind = grant", Keys.ENTER);
    browser.awaitText(".tools .chip", "following kind = grant");
    assertThat(browser.texts(".message")).hasSize(2);
    browser.assertAccessible();
  }

  @Test
  void aBrokenLawOpensOnTheDuplicateDelivery() throws IOException {
    Path run =
        run(
            "topups",
            "{\"init\":{\"credit\":900,\"holds_lease\":true}}\n"
                + "{\"set\":{\"credit\":860},\"send\":[{\"id\":\"t\",\"to\":\"b\",\"data\":{\"credit\":40}}]}\n",
            "{\"recv\":[\"t\"],\"set\":{\"credit\":40,\"holds_lease\":true}}\n"
                + "{\"recv_again\":[\"t\"],\"set\":{\"credit\":80}}\n");
    submit("books", run);
    open("runs/topups");
    type("possibly sum(p.credit for p in procs) + sum(m.credit for m in inflight) != 900");
    browser.press(Keys.ENTER);
    browser.awaitText(".guilty", "recv_again");
    assertThat(browser.texts(".lead")).singleElement().asString().contains("b.jsonl:2", "(+40)");
    assertThat(browser.texts(".message-label")).contains("duplicate delivery");
    assertThat(browser.texts(".band.deciding")).containsExactly("credit = 80");
    browser.find("[data-event='b:2'] .culprit");
    browser.assertAccessible();
  }

  @Test
  void aLinkKeepsTheLanesAndThePlace() {
    open("runs/leases/checks/suite/two_leases?all=true");
    browser.click(".name:not(.deciding) .fold");
    browser.awaitText(".aside", "1 more process");
    browser.press("d", Keys.ARROW_RIGHT);
    Eventually.holds("the address to follow", () -> browser.address().contains("at=1"));
    browser.open(browser.address());
    browser.awaitText(".aside", "1 more process");
    assertThat(browser.find("[type=range]").getDomProperty("value")).isEqualTo("1");
    browser.press("u");
    browser.awaitText("h3", "somebody_served");
  }

  @Test
  void theQueryBoxPointsAtErrorsShowsThePlanAndAsks() throws IOException {
    open("runs/leases");
    browser.find("#query");
    browser.press("/");
    browser.find(".editor");
    browser.press("possibly any(p.ho");
    Eventually.holds(
        "a completion", () -> browser.editorTexts(".cm-completionLabel").contains("holds_lease"));

    type("possibly any(p.hold_lease for p in procs)");
    browser.awaitText(".answer .note", "did you mean");
    assertThat(String.join("", browser.editorTexts(".cm-lintRange-error"))).contains("hold_lease");
    assertThat(browser.editorTexts(".cm-line > span")).contains("possibly", "any", "procs");
    browser.assertAccessible();

    type("possibly count(m.kind == \"grant\" for m in inflight) == 2");
    browser.awaitText(".plan", "Plan on leases");
    browser.press(Keys.ENTER);
    browser.find(".message.deciding");
    assertThat(browser.texts(".message.deciding")).hasSize(2);
    assertThat(browser.texts(".message-label")).contains("kind = \"grant\"");
    assertThat(browser.address()).contains("/runs/leases/queries/");

    type("definitely count(p.holds_lease for p in procs) == 2");
    browser.press(Keys.ENTER);
    browser.find(".cut.miss");
    browser.awaitText(".diagnosis", "comes closest");
    browser.click("a[href$='schedule=true']");
    browser.find(".cut.schedule");

    browser.click(".ask button[title=night]");
    browser.awaitText(".counts", "1 avoidable");
    browser.awaitText(".counts", "1 held");
  }

  @Test
  void aQueryIsAskedUnderTheSkewThatIsShown() {
    open("runs/leases/checks/suite/two_leases");
    browser.find(".skew").sendKeys("2");
    browser.click(".ask .primary");
    browser.awaitText("h1", "Your query");
    browser.awaitText(".heading .badge", "✓never_held");
    assertThat(browser.find(".skew").getDomProperty("value")).isEqualTo("2");
  }

  @Test
  void aBatchFollowsNewRunsByItself() throws IOException {
    submit("live", LEASES);
    open("batches/live");
    browser.awaitText(".tile", "1failed");
    submit("live", hostile);
    browser.awaitText(".tile", "2failed");
  }

  @Test
  void hostileTextStaysText() {
    open("batches/night");
    browser.awaitText(".key", "</script><img src=x");
    open("runs/hostile/checks/suite/two_leases");
    assertLabelIsText();
  }

  @Test
  void aSavedPageShowsTheWitnessAndFetchesNothing() {
    Path file = folder.resolve("ticket.html");
    Ran ran = cutcheck("check", hostile, broken, LEASES, "--suite", SUITE, "--html", file);
    assertThat(ran.exit()).as(ran.err()).isEqualTo(1);
    browser.open(file.toUri());
    browser.awaitText(".groups .badge", "1 rejected");
    browser.click("a[href$='hostile/checks/suite/two_leases']");
    assertLabelIsText();
    assertThat(browser.find(".band.deciding rect").getCssValue("fill"))
        .isNotEqualTo("rgb(0, 0, 0)");
    assertThat(browser.evaluate("performance.getEntriesByType('resource').length")).isEqualTo(0L);
    browser.click("#scope");
    browser.awaitText("#scope", "only the causes");
  }

  @Test
  void drawsACycleAndSaysWhichBindingIsAvoidable() throws IOException {
    String quoted = Json.quote(HOSTILE);
    Path run =
        run(
            "stuck",
            "{\"set\":{\"waits\":{\"t1\":%s}}}\n".formatted(quoted),
            "{\"set\":{\"waits\":{%s:\"t1\"}}}\n".formatted(quoted));
    Path suite =
        Files.writeString(
            folder.resolve("stuck.toml"),
            """
            [ring]
            query = 'possibly cycle((t, p.waits[t]) for p in procs for t in p.waits)'
            [each]
            query = 'for t in keys("waits") if t == "t1": definitely all(t in p.waits for p in procs)'
            """);
    Path file = folder.resolve("stuck.html");
    assertThat(cutcheck("check", run, "--suite", suite, "--html", file).exit()).isOne();
    browser.open(URI.create(file.toUri() + "#/runs/stuck/checks/suite/ring"));
    browser.awaitText(".path-ring", "t1");
    assertThat(browser.texts(".path-ring text"))
        .hasSize(2)
        .anyMatch(it -> it.startsWith("</script>"));
    browser.assertAccessible();
    browser.open(URI.create(file.toUri() + "#/runs/stuck/checks/suite/each"));
    browser.awaitText("main", "For t = \"t1\", some schedule");
  }

  @Test
  void theHomePageShowsEverySuiteOfABatch() throws IOException {
    Path run = run("twice", "{\"set\":{\"x\":true}}\n", "{}\n");
    String suite = "[q]\nquery = 'possibly any(p.x for p in procs)'\n";
    submit(
        "both", Files.writeString(folder.resolve("live.toml"), suite + "expect = 'held'"), 0, run);
    submit("both", Files.writeString(folder.resolve("safe.toml"), suite), 1, run);
    open("");
    String row = "tr:has(a[href='#/batches/both'])";
    browser.awaitText(row + " .results", "1 ");
    assertThat(browser.texts(row)).singleElement().asString().contains("1 failed", "live", "safe");
  }

  @Test
  void aPeakIsNotRounded() throws IOException {
    Path run = run("nanos", "{\"init\":{\"t\":1799020800123456790}}\n", "{\"init\":{\"t\":0}}\n");
    String query = "[q]\nquery = 'highest max(p.t for p in procs)'\n";
    Path suite = Files.writeString(folder.resolve("peak.toml"), query);
    Path file = folder.resolve("peak.html");
    Ran ran = cutcheck("check", run, "--suite", suite, "--html", file);
    assertThat(ran.exit()).as(ran.err()).isZero();
    browser.open(file.toUri());
    browser.awaitText("main", "1,799,020,800,123,456,790");
    submit("peaks", suite, 0, run);
    open("batches/peaks");
    browser.awaitText(".spread", "median 1,799,020,800,123,456,790");
  }

  @Test
  void norAreTheBoundsOfOneThatIsIncomplete() throws IOException {
    Path run = Files.createDirectories(folder.resolve("bounded"));
    var random = new Random(1);
    for (int process = 0; process < 12; process++) {
      var log = new StringBuilder("{\"init\":{\"x\":0,\"base\":1799020800123456889}}\n");
      random.ints(30, 0, 1000).forEach(x -> log.append("{\"set\":{\"x\":%d}}\n".formatted(x)));
      Files.writeString(run.resolve("p" + process + ".jsonl"), log);
    }
    String query =
        "[q]\nbudget = 100000\nquery = 'highest proc(\"p0\").base + S * S % 9973 - S * 7 % 8191'\n";
    Path suite =
        Files.writeString(
            folder.resolve("bounded.toml"), query.replace("S", "sum(p.x for p in procs)"));
    Path file = folder.resolve("bounded.html");
    Ran ran = cutcheck("check", run, "--suite", suite, "--json", "--html", file);
    long bound = Api.JSON.readTree(ran.out()).at("/verdicts/0/at_most").longValue();

    browser.open(URI.create(file.toUri() + "#/runs/bounded/checks/suite/q"));
    browser.awaitText("main", String.format(Locale.US, "at most %,d.", bound));
  }

  @Test
  void aReadingTokenSeesTheClusterAndCannotAskABatch() throws IOException {
    try {
      signIn(Role.READ);
      open("cluster");
      browser.awaitText(".tile", "1nodes ready");
      browser.assertAccessible();
      open("batches/night");
      type("possibly true");
      browser.press(Keys.ENTER);
      browser.awaitText(".answer", "this token does not allow that");
    } finally {
      signIn(Role.WRITE);
    }
  }

  @Test
  void viewShowsAFullSizeWitnessInUnderAMegabyte() throws Exception {
    Sample big = Sample.of(folder, "big", Recipe.of(7, 512, 2_000_000));
    // Planted in the middle of the run, among messages of many processes.
    String query = "possibly sum(m.credits for m in inflight) >= 10000";
    Process view =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx1500m",
                "-Djava.io.tmpdir=" + Files.createDirectory(folder.resolve("view")),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "view",
                big.tar().toString(),
                "--query",
                query)
            .redirectError(folder.resolve("view.log").toFile())
            .start();
    try {
      String address = view.inputReader().readLine();
      assertThat(address).as(Files.readString(folder.resolve("view.log"))).endsWith("/#/runs/big");
      browser.open(address + "/checks/suite/query");
      browser.find(".cut.witness");
      browser.awaitText(".heading", "512 processes, 2,000,000 events");
      browser.find(".diagnosis .sentence");
      assertThat(browser.texts(".message-label")).isNotEmpty();
      assertThat(browser.bytesFetched()).isBetween(20_000L, 1_000_000L);

      browser.click("#scope");
      browser.awaitText("#scope", "only the causes");
      browser.drag(".canvas", -200);
      browser.press(Keys.END);
      browser.find(".event.later");
      assertThat(browser.texts(".cut")).isEmpty();
    } finally {
      view.destroy();
      view.waitFor();
    }
    assertThat(folder.resolve("view")).isDirectoryNotContaining("glob:**cutcheck-view*");
  }

  private static void assertLabelIsText() {
    browser.awaitText(".event .label", "</script><img src=x");
    browser.hover(".event .dot");
    browser.awaitText(".tip pre", HOSTILE);
    assertThat(browser.texts("img")).isEmpty();
    assertThat(browser.evaluate("window.owned")).isNull();
  }

  private static void type(String query) {
    browser.click("#query");
    browser.find(".editor");
    browser.selectAll();
    browser.press(query);
  }

  private static void open(String place) {
    browser.open(cluster.url(0) + "/#/" + place);
  }

  private static void signIn(Role role) throws IOException {
    open("");
    browser.evaluate("sessionStorage.clear()");
    open("");
    browser.find("#token").sendKeys(cluster.credentials().token(role), Keys.ENTER);
    browser.awaitText("h1", "Batches");
  }

  private static Path run(String name, String a, String b) throws IOException {
    Path run = Files.createDirectory(folder.resolve(name));
    Files.writeString(run.resolve("a.jsonl"), a);
    Files.writeString(run.resolve("b.jsonl"), b);
    return run;
  }

  private static void submit(String batch, Path... runs) throws IOException {
    submit(batch, SUITE, 1, runs);
  }

  private static void submit(String batch, Path suite, int exit, Path... runs) throws IOException {
    List<Object> words =
        List.of(
            "submit",
            "--wait",
            "--server=" + cluster.servers(),
            "--suite=" + suite,
            "--batch=" + batch,
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(Role.WRITE));
    Ran ran = cutcheck(Stream.concat(words.stream(), Stream.of(runs)).toArray());
    assertThat(ran.exit()).as(ran.err()).isEqualTo(exit);
  }
}
