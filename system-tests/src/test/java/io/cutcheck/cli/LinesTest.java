package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

/** Lines, bases and sizes, as a team's CI gives them to a real node. */
class LinesTest {
  private static final String GATE = "--fail-on-new";

  @TempDir private static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPullRequestNeitherExcusesMainNorItsOwnRepetition() throws IOException {
    Team team = team("pulls", Role.WRITE);
    assertThat(team.night("mon", "....").exit()).isZero();
    assertThat(team.submit("7", "xxx.", GATE, "--base=main").exit()).isOne();
    assertThat(team.submit("7b", "xxx.", GATE, "--base=main").exit()).isOne();
    assertThat(team.night("tue", "xxx.").exit()).isOne();
    assertThat(team.night("wed", "xxx.").exit()).isZero();
    assertThat(team.command("digest", "pulls-7", GATE).exit()).isZero();

    Ran other = team.night("7", "");
    assertThat(other.exit()).isEqualTo(2);
    assertThat(other.err()).contains("has the base main");
    Ran none = team.submit("none", "xxx.", GATE);
    assertThat(none.exit()).isOne();
    assertThat(none.err()).contains("--line", "--base", "--since");
  }

  @Test
  void aResolvedBugFailsInItsFirstRun() throws IOException {
    Team team = team("resolved", Role.WRITE);
    String id = Team.issueOf(team.night("mon", "x..."));
    assertThat(team.night("tue", "....").exit()).isZero();
    assertThat(team.command("issues", "resolved").out()).contains("(still open on main)");
    assertThat(team.submit("7", "x...", GATE, "--base=main").exit()).isZero();

    Ran mistyped = team.command("issues", "resolved", "--resolve", id, "--line=mian");
    assertThat(mistyped.exit()).isEqualTo(2);
    assertThat(mistyped.err()).contains("on the line mian");
    assertThat(team.command("issues", "resolved", "--resolve", id).out()).contains("(resolved)");

    Ran back = team.submit("8", "x...", GATE, "--base=main");
    assertThat(back.exit()).isOne();
    assertThat(back.err()).contains(id + " back");
    assertThat(team.night("wed", "x...").exit()).isOne();
    assertThat(team.night("thu", "x...").exit()).isZero();
  }

  @Test
  void anOpenBugHidesNoOtherCauseInItsRuns() throws IOException {
    Team team = team("causes", Role.WRITE);
    Files.writeString(
        team.suite(), "[x]\nquery = 'possibly any(p.x for p in procs)'\ncause = 'label(p)'\n");
    assertThat(team.night("mon", "", runWith("renew")).exit()).isOne();
    Path junit = folder.resolve("causes.xml");
    Ran both =
        team.submit("7", "", runWith("renew", "restart"), GATE, "--base=main", "--junit", junit);

    assertThat(both.exit()).isOne();
    assertThat(both.out()).contains("further cause: restart");
    assertThat(Files.readString(junit))
        .contains("<failure", "further cause: restart")
        .doesNotContain("<skipped");
    assertThat(team.command("issues", "causes").out()).contains("restart");
    assertThat(team.night("tue", "", runWith("renew", "restart")).exit()).isOne();
    assertThat(team.night("wed", "", runWith("restart", "renew")).exit()).isZero();
  }

  /** Each of these events makes x true for a while. */
  private static Path runWith(String... labels) throws IOException {
    Path run = Files.createTempDirectory(folder, "causes-");
    var log = new StringBuilder("{'init':{'x':false}}\n");
    for (String label : labels) {
      log.append("{'label':'%s','set':{'x':true}}\n{'set':{'x':false}}\n".formatted(label));
    }
    log.append("{'end':%d}\n".formatted(2 * labels.length));
    Files.writeString(run.resolve("a.jsonl"), log.toString().replace('\'', '"'));
    return run;
  }

  @Test
  void aMuteSaysWhatItCovers() throws IOException {
    Team team = team("covers", Role.WRITE);
    String id = Team.issueOf(team.night("mon", "xx", "--runs=4"));
    assertThat(team.command("issues", "covers", "--mute", id).out()).contains("excuses nothing");

    assertThat(team.night("mon", "..", "--runs=4").exit()).isOne();
    assertThat(team.command("issues", "covers", "--mute", id, "--any-cause").out())
        .contains("(muted for any cause)")
        .doesNotContain("excuses nothing");
    assertThat(team.night("mon", "", "--runs=4").exit()).isZero();
    assertThat(team.command("issues", "covers", "--any-cause").exit()).isEqualTo(2);
  }

  @Test
  void theVariableNamesALineAndAnOptionWinsOverIt() throws Exception {
    Team team = team("variable", Role.WRITE);
    assertThat(withLineVariable(team.submitWords("pull", "x", GATE, "--base=main"))).isOne();
    assertThat(withLineVariable(team.submitWords("mon", "x", GATE))).isOne();
    assertThat(team.night("tue", "x").exit()).isZero();
    assertThat(team.command("digest", "variable-pull").out()).contains("Against the line `main`");
  }

  @Test
  void askingADeletedBatchIsNoPass() throws IOException {
    Team team = team("kept", Role.WRITE);
    Path run = team.runs("x").getFirst();
    assertThat(team.submit("mon", "", run).exit()).isOne();
    assertThat(team.command("pin", run.getFileName()).exit()).isZero();
    assertThat(team.command("delete", "batch", "kept-mon").exit()).isZero();
    Ran asked = team.submit("mon", "");
    assertThat(asked.exit()).isEqualTo(3);
    assertThat(asked.err()).contains("it was deleted").doesNotContain("did not pass");
  }

  @Test
  void aBatchThatIsShortSaysSoEverywhere() throws Exception {
    Team team = team("few", Role.WRITE);
    Path junit = folder.resolve("few.xml");
    Ran first = team.night("mon", "..", "--runs=3", "--junit", junit);
    assertThat(first.exit()).isEqualTo(3);
    assertThat(first.err()).contains("few-mon is short: it has 2 of the 3 runs");
    assertThat(junit).content().contains("<error message=\"short\"");
    Ran digest = team.command("digest", "few-mon");
    assertThat(digest.exit()).isEqualTo(3);
    assertThat(digest.out()).contains("The batch is short");
    assertThat(team.command("list", "batches").out()).containsPattern("few-mon\t.*short of 3");
    assertThat(team.submit("mon", "").exit()).as("without the gate").isZero();

    assertThat(team.night("mon", ".").exit()).isZero();
    assertThat(team.night("tue", "..").exit()).as("by the line's nights").isEqualTo(3);
    assertThat(team.night("tue", "", "--runs=2").exit()).isZero();
  }

  @Test
  void soDoItsFilesWithoutAGate() throws Exception {
    Team team = team("shard", Role.WRITE);
    Path junit = folder.resolve("shard.xml");
    Path page = folder.resolve("shard.html");
    for (String runs : List.of("..", "")) {
      assertThat(team.submit("mon", runs, "--runs=3", "--junit", junit, "--html", page).exit())
          .isZero();
      assertThat(junit)
          .content()
          .contains("<skipped message=\"shard-mon is short: it has 2 of the 3")
          .doesNotContain("<error");
      assertThat(page).content().contains("it has 2 of the 3 runs");
    }
    team.submit("mon", ".", "--junit", junit, "--html", page);
    assertThat(junit).content().doesNotContain("short");
    assertThat(page).content().doesNotContain("of the 3 runs");
  }

  @Test
  void noGatesSinceChangesTheDigestOfANight() throws IOException {
    Team team = team("strict", Role.WRITE);
    team.submit("release", "....");
    team.night("mon", "xxx.");
    team.night("tue", "xxx.");
    String standing = team.command("digest", "strict-tue").out();
    assertThat(standing).contains("On the line `main`, the gate exits with 0");
    Ran read =
        team("strict", Role.READ).command("digest", "strict-tue", GATE, "--since=strict-release");
    assertThat(read.exit()).isOne();
    assertThat(team.command("digest", "strict-tue").out()).isEqualTo(standing);

    Ran written = team.command("digest", "strict-tue", GATE, "--since=strict-release");

    assertThat(written.exit()).isOne();
    assertThat(team.command("digest", "strict-tue").out()).isEqualTo(standing);
    assertThat(team("strict", Role.READ).command("digest", "strict-tue", GATE).exit()).isZero();
  }

  @Test
  void aTokenThatMayOnlyReadIsAnsweredAndRecordsNothing() throws IOException {
    Team team = team("reader", Role.WRITE);
    team.submit("mon", "x");
    team.submit("tue", "x", "--line=main");
    for (String batch : List.of("reader-mon", "reader-tue")) {
      Ran read = team("reader", Role.READ).command("digest", batch, GATE, "--line=main");
      assertThat(read.exit()).isOne();
      assertThat(read.err()).contains("not recorded");
    }
    assertThat(team.night("wed", "x").exit()).isOne();
  }

  @Test
  void norDoesAGateWhoseOutputNobodyGets() throws IOException {
    Team team = team("unheard", Role.WRITE);
    var closed = new PrintWriter(new StringWriter());
    closed.close();
    String[] words =
        team.submitWords("mon", "x", GATE, "--line=main").stream()
            .map(Object::toString)
            .toArray(String[]::new);
    assertThat(Main.run(closed, new PrintWriter(new StringWriter()), words)).isEqualTo(4);
    assertThat(team.night("tue", "x").exit()).isOne();
  }

  @Test
  void deletingABatchChangesNoNight() throws IOException {
    Team team = team("deleted", Role.WRITE);
    team.night("mon", "xxxxxx");
    team.night("tue", "......");
    assertThat(team.command("delete", "batch", "deleted-tue").exit()).isZero();
    assertThat(team.night("wed", "xxxxxx").err()).contains(" back, in 6 runs");
    team.command("delete", "batch", "deleted-mon");
    team.command("delete", "batch", "deleted-wed");
    assertThat(team.night("thu", "xxxxxx").exit()).isZero();
  }

  @Test
  void anAlteredSuiteDoesNotTakeOverABatchsBareName() throws IOException {
    Team team = team("altered", Role.WRITE);
    assertThat(team.submit("mon", "x", "--only=y").exit()).isZero();
    assertThat(team.command("digest", "altered-mon", "--suite=altered", GATE).exit()).isZero();
    assertThat(team.submit("mon", "").exit()).isOne();
    assertThat(team.submit("mon", "", "--only=y").exit()).isZero();
    assertThat(team.command("digest", "altered-mon", "--suite=altered", GATE).exit()).isOne();
  }

  @Test
  void theJUnitFileSkipsWhatIsExcusedAndFailsWhatIsNot() throws Exception {
    Team team = team("junit", Role.WRITE);
    String id = Team.issueOf(team.night("mon", "x."));
    team.command("issues", "junit", "--mute", id, "--note=PAY-412 <b>");
    Path file = folder.resolve("junit.xml");

    assertThat(team.night("tue", "xy", "--junit", file).exit()).isOne();
    Document junit = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(file.toFile());
    assertThat(junit.getElementsByTagName("failure").getLength()).isOne();
    assertThat(((Element) junit.getElementsByTagName("skipped").item(0)).getAttribute("message"))
        .contains(id, "PAY-412 <b>", "/#/suites/junit", "/issues/" + id);

    assertThat(team.night("tue", "x", "--junit", file).exit()).as("by another's run").isOne();
    assertThat(file).content().contains("<skipped", "<failure");
    assertThat(team.night("wed", "xy.", "--junit", file).exit()).isZero();
    assertThat(file).content().contains("<skipped").doesNotContain("<failure", "<error");
  }

  @Test
  void suiteFilesWithIllegalNamesShareNothing() throws IOException {
    for (String name :
        List.of("suite", "my nightly", "my_other nightly", "my+nightly", "+", "a@v2")) {
      Path file = Files.copy(team("names", Role.WRITE).suite(), folder.resolve(name + ".toml"));
      Team team = team("names" + Math.abs(name.hashCode()), Role.WRITE);
      List<Object> words = team.submitWords("mon", "x", GATE, "--line=main");
      words.set(words.indexOf("--suite") + 1, file);
      assertThat(cutcheck(words.toArray()).exit()).as(name).isOne();
    }
  }

  @Test
  void sinceWinsOverTheVariable() throws Exception {
    Team team = team("outvoted", Role.WRITE);
    team.night("mon", "..");

    assertThat(withLineVariable(team.submitWords("pull", "xx", GATE, "--since=outvoted-mon")))
        .isOne();
    assertThat(team.night("tue", "xx").exit()).isOne();
  }

  private static int withLineVariable(List<Object> words) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    words.forEach(word -> command.add(word.toString()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("CUTCHECK_LINE", "main");
    return builder.redirectOutput(folder.resolve("said").toFile()).start().waitFor();
  }

  private static Team team(String name, Role role) throws IOException {
    return new Team(
        name,
        folder,
        List.of(
            "--server=" + cluster.servers(),
            "--cacert=" + cluster.credentials().authorityFile(),
            "--token-file=" + cluster.credentials().tokenFile(role)));
  }
}
