package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** From a failure to its owner and the command that repeats it, with tokens that have prefixes. */
@Execution(ExecutionMode.SAME_THREAD)
class ReproductionTest {
  private static final String SUITE =
      """
      reproduce = "ledger --seed {seed} --at {commit}"
      [x]
      query = 'possibly any(p.x for p in procs)'
      owner = 'ledger'
      [y]
      query = 'possibly any(p.y for p in procs)'
      owner = 'cards'
      """;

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
  void aFailingRunShowsItsTagsAndItsCommandInEveryOutput() throws IOException {
    SeededTeam pay = team("pay");
    Path junit = folder.resolve("pay.xml");
    Ran sent = pay.submit("1", ".x", "--junit", junit);
    Ran stored = pay.team().submit("1", "");
    for (String text : new String[] {sent.out(), stored.out(), Files.readString(junit)}) {
      assertThat(text)
          .containsOnlyOnce("tags: ")
          .contains("tags: commit=c1 seed=1\n", "reproduce: ledger --seed 1 --at c1");
    }
    assertThat(pay.team().submit("1", "", "--json").out().lines())
        .filteredOn(line -> line.contains("\"tags\""))
        .singleElement()
        .asString()
        .endsWith(
            ",\"tags\":{\"commit\":\"c1\",\"seed\":\"1\"},\"reproduce\":\"ledger --seed 1 --at"
                + " c1\"}");
    assertThat(pay.submit("2", "!").out()).contains("reproduce: ledger --seed 0 --at c2");
    assertThat(pay.team().submit("3", "x").out()).contains("it needs the tag seed and commit");
  }

  @Test
  void checkPrintsWhatSubmitDoesAndVerifyReadsIt() throws IOException {
    Team shop = team("shop").team();
    Path run = shop.runs("x").getFirst();
    Files.writeString(
        run.resolve("manifest.json"),
        "{\"processes\": {\"a\": 1}, \"tags\": {\"seed\": 7, \"commit\": \"a; b\"}}");
    String local = Ran.cutcheck("check", run, "--suite", shop.suite(), "--json", "--proofs").out();
    JsonNode report = HttpJson.MAPPER.readTree(local);
    JsonNode remote = HttpJson.MAPPER.readTree(shop.submit("1", "", run, "--json").out());
    assertThat(report.get("reproduce").asText()).isEqualTo("ledger --seed 7 --at 'a; b'");
    assertThat(remote.get("reproduce")).isEqualTo(report.get("reproduce"));
    assertThat(remote.get("tags")).isEqualTo(report.get("tags"));
    Path file = Files.writeString(folder.resolve("report.json"), local);
    assertThat(Ran.cutcheck("verify", run, file).exit()).isZero();
  }

  @Test
  void anIssueNamesItsNightsWithTheirCommitsAndOnlyItsOwnRuns() throws IOException {
    SeededTeam bank = team("bank");
    bank.submit("1", "...", "--line=main", "--fail-on-new");
    String issue = Team.issueOf(bank.submit("2", "x..", "--line=main", "--fail-on-new"));
    bank.submit("3", "yxx", "--line=main", "--fail-on-new");
    assertThat(bank.command("issues", "bank", "--show", issue).out())
        .startsWith(
            """
            last good: bank-1, in 0 of 3 runs, commit c1
            first bad: bank-2, in 1 of 3 runs, commit c2
            last bad:  bank-3, in 2 of 3 runs, commit c3
            """)
        .contains("commit=c3 seed=1\n    reproduce: ledger --seed 1 --at c3", "--seed 2")
        .hasLineCount(7);
  }

  @Test
  void anOwnersViewSaysWhatItLeavesOutAndTheGateJudgesAll() throws IOException {
    SeededTeam till = team("till");
    Ran gated = till.submit("1", "x..", "--line=main", "--fail-on-new");
    String issue = Team.issueOf(gated);
    assertThat(gated.err()).contains("x (owner: ledger)");
    assertThat(till.command("issues", "till", "--owner=ledger").out())
        .contains(issue, "(owner: ledger)");
    Ran foreign = till.command("issues", "till", "--owner=cards");
    assertThat(foreign.out()).isEmpty();
    assertThat(foreign.err()).contains("leaves out 1 issue, 1 alarming");

    assertThat(till.command("digest", "till-1", "--owner=ledger").out())
        .contains(issue, "(owner: `ledger`)", "## `x`")
        .doesNotContain("- `y`:");
    assertThat(till.command("digest", "till-1", "--owner=legder").out())
        .contains("no question has that owner");
    Ran cards = till.command("digest", "till-1", "--owner=cards", "--fail-on-new");
    assertThat(cards.exit()).isEqualTo(1);
    assertThat(cards.err()).contains(issue);
    assertThat(cards.out())
        .contains(
            "**1 failed**", "exits with 1", "Other issues: 1, of which 1 fail the gate", "- `y`:")
        .doesNotContain(issue, "## `x`");
  }

  @Test
  void aMuteShowsItsAuthor() throws IOException {
    SeededTeam loan = team("loan");
    String issue = Team.issueOf(loan.submit("1", "x", "--fail-on-new"));
    assertThat(loan.command("issues", "loan", "--mute", issue).out()).contains("muted by loan-ci,");
    assertThat(loan.command("digest", "loan-1", "--fail-on-new").out())
        .contains("muted by `loan-ci`");
  }

  private static SeededTeam team(String name) throws IOException {
    return SeededTeam.of(cluster, folder, name, SUITE);
  }
}
