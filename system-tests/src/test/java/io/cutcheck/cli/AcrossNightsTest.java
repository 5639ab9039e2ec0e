package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The commands that read several batches, on a real node, with tokens that have prefixes. */
@Execution(ExecutionMode.SAME_THREAD)
class AcrossNightsTest {
  private static final String SUITE =
      """
      [x]
      query = 'possibly any(p.x for p in procs)'
      owner = 'ledger'
      [y]
      query = 'possibly any(p.y for p in procs)'
      owner = '=cards, "EU"'
      [depth]
      query = 'lowest 0 - count(p.x for p in procs)'
      """;

  @TempDir private static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
    team("other").submit("1", "x", "--line=main");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anExportHasEveryRunAndSaysWhatIsMissing() throws IOException {
    SeededTeam pay = team("pay");
    pay.submit("1", "x.!", "--line=main", "--runs=9");
    Path second = Files.writeString(folder.resolve("pay2.toml"), "[z]\nquery = 'possibly false'");
    pay.command(
        "submit", pay.team().runs(".").getFirst(), "--suite", second, "--batch=pay-1", "--wait");

    List<JsonNode> rows = rows(pay.command("export", "pay-1", "--suite=pay", "--json"));
    assertThat(rows).hasSize(1 + 4 * 3);
    assertThat(cells(rows, "(all)", "status", "outcome", "line"))
        .containsExactly("short undecided main");
    assertThat(cells(rows, "x", "status", "outcome", "tags"))
        .containsExactlyInAnyOrder(
            "held failed {\"commit\":\"c1\",\"seed\":\"0\"}",
            "never_held passed {\"commit\":\"c1\",\"seed\":\"1\"}",
            "rejected undecided {}",
            "unchecked undecided {}");
    assertThat(cells(rows, "depth", "value")).containsExactlyInAnyOrder("-1", "0", "null", "null");

    String csv = pay.command("export", "pay-1").out();
    assertThat(csv)
        .startsWith("batch,created,")
        .hasLineCount(1 + 2 + 4 * 4)
        .contains(
            ",\"y\",\"'=cards, \"\"EU\"\"\",", ",\"measured\",\"passed\",-1,", "unmatched_receive");
  }

  @Test
  void batchesAreChosenByNameLineAndTag() throws IOException {
    SeededTeam shop = team("shop");
    shop.submit("1", "..", "--line=main");
    shop.submit("2", ".y", "--line=main");
    shop.submit("pr", "yy", "--base=main");
    assertThat(chosen(shop, "*")).containsExactly("shop-1", "shop-2", "shop-pr");
    assertThat(chosen(shop, "shop-?")).containsExactly("shop-1", "shop-2");
    assertThat(chosen(shop, "--line=main")).containsExactly("shop-1", "shop-2");
    assertThat(chosen(shop, "--tag=commit=c1")).containsExactly("shop-1");
    for (String none : List.of("other-1", "--line=mian", "--tag=commit=c", "--json")) {
      assertThat(shop.command("export", none).exit()).as(none).isEqualTo(2);
    }
    assertThat(shop.command("export", "shop-1", "shop-3").err()).contains("no batch shop-3");

    Path suite = Files.writeString(folder.resolve("shop-new.toml"), SUITE);
    Ran asked = shop.command("recheck", "--line=main", "--suite", suite, "--wait");
    assertThat(asked.exit()).as(asked.err()).isEqualTo(1);
    assertThat(asked.out())
        .hasLineCount(2)
        .contains("shop-1: 2 runs, 0 failed", "shop-2: 2 runs, 1 failed");
    assertThat(shop.command("recheck", "shop-1", "--suite", suite, "--wait").exit()).isZero();
    assertThat(shop.command("export", "shop-pr").out()).doesNotContain("shop-new");
    shop.submit("1", "!");
    assertThat(shop.command("recheck", "shop-1", "--suite", suite, "--wait").exit()).isEqualTo(2);
  }

  @Test
  void onlyACleanPassOfTheSameQuestionIsAFix() throws IOException {
    SeededTeam bank = team("bank");
    bank.submit("1", "xxxxx. x");
    bank.submit("1", "       .");
    assertThat(bank.submit("2", ".x  ?xx.").out()).contains("1 warning");
    bank.submit("2", "", broken(runOf(bank, "bank-1", 2)));
    Ran compared = bank.command("compare", "bank-1", "bank-2");
    assertThat(compared.exit()).as(compared.err()).isZero();
    assertThat(compared.out())
        .contains("x: 6 of 8 failed (75.0%) -> 3 of 6 failed (50.0%), 1 doubted, 1 undecided\n")
        .contains(
            """
                broken (1): seed=5
                failing, with no clean pass before (1): seed=6
                still failing (1): seed=1
                failed before; now missing, undecided or doubted (4): seed=2, seed=3, seed=4, seed=7
                fixed (1): seed=0
            """)
        .contains("depth: -1 to 0, median -1 -> -1 to 0, median -1");

    Files.writeString(bank.team().suite(), "[x]\nquery = 'possibly any(p.y for p in procs)'");
    bank.submit("3", "xx", "--runs=3");
    Ran reworded = bank.command("compare", "bank-1", "bank-3");
    assertThat(reworded.exit()).isEqualTo(3);
    assertThat(reworded.out())
        .contains("bank-3 is short", "the question has changed", "-> not asked")
        .doesNotContain("fixed");
  }

  @Test
  void aRejectedRunKeepsItsSeedOrElseEverySeedFromBeingFixed() throws IOException {
    SeededTeam cut = team("cut");
    cut.submit("1", "xx");
    cut.submit("2", "..", broken(runOf(cut, "cut-1", 0)));

    assertThat(cut.command("compare", "cut-1", "cut-2").out()).contains("fixed (1): seed=1\n");
    cut.submit("2", "!");
    assertThat(cut.command("compare", "cut-1", "cut-2").out())
        .contains("undecided or doubted (2)")
        .doesNotContain("fixed");
  }

  @Test
  void everyVersionThatABatchWasAskedIsCompared() throws IOException {
    SeededTeam edit = team("edit");
    Files.writeString(edit.team().suite(), "[y]\nquery = 'possibly any(p.y for p in procs)'");
    edit.submit("1", "..");
    edit.submit("2", ".x");
    edit.command(
        "recheck", "edit-*", "--suite", Files.writeString(edit.team().suite(), SUITE), "--wait");

    assertThat(edit.command("compare", "edit-1", "edit-2").out())
        .containsOnlyOnce("broken (1): seed=1");
  }

  private static String runOf(SeededTeam team, String batch, int seed) throws IOException {
    return cells(rows(team.command("export", batch, "--json")), "x", "run", "tags").stream()
        .filter(it -> it.contains("\"seed\":\"" + seed))
        .findFirst()
        .orElseThrow()
        .split(" ")[0];
  }

  /** The run of that name, with logs that are rejected. */
  private static Path broken(String run) throws IOException {
    return Files.writeString(
            folder.resolve(run).resolve("a.jsonl"), "{\"recv\":[\"never-sent\"]}\n")
        .getParent();
  }

  private static SeededTeam team(String name) throws IOException {
    return SeededTeam.of(cluster, folder, name, SUITE);
  }

  private static List<String> chosen(SeededTeam team, String choice) throws IOException {
    return cells(rows(team.command("export", choice, "--json")), "(all)", "batch");
  }

  private static List<JsonNode> rows(Ran export) throws IOException {
    assertThat(export.exit()).as(export.err()).isZero();
    return HttpJson.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(export.out()).readAll();
  }

  private static List<String> cells(List<JsonNode> rows, String question, String... columns) {
    return rows.stream()
        .filter(row -> row.get("question").asText().equals(question))
        .map(
            row ->
                String.join(
                    " ", List.of(columns).stream().map(it -> row.get(it).asText()).toList()))
        .toList();
  }
}
