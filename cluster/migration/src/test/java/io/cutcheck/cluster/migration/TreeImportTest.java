package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.UnreadReport;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.simulation.Recount;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows against the old version's answers. {@code upgrade/} does that through real nodes. */
class TreeImportTest {
  /** Two batches share a run, and before 2.1 each one's checks were listed under the other too. */
  private static final List<String> OTHERS =
      List.of("monday nightly@v2", "tuesday nightly@v1", "tuesday other");

  @TempDir Path folder;

  @ParameterizedTest
  @MethodSource("io.cutcheck.cluster.migration.Fixture#all")
  void theRowsSayWhatTheOldVersionAnswered(String name) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      Rows rows = fixture.imported();

      assertThat(Recount.problems(rows)).isEmpty();
      assertThat(RunTable.RUNS.values(rows).map(RunRow::name))
          .isEqualTo(texts(fixture.answer("/v1/runs").path("runs")));
      for (RunRow run : RunTable.RUNS.values(rows).toList()) {
        JsonNode said = fixture.answer("/v1/runs/" + run.name());
        assertThat(run.isPinned()).as(run.name()).isEqualTo(said.path("pinned").asBoolean());
        assertThat(run.batches()).as(run.name()).isEqualTo(texts(said.path("batches")));
        assertThat(run.tags().values()).as(run.name()).hasSize(said.path("tags").size());
        assertThat(CheckTable.of(rows, run.id()).filter(it -> it.id().isSuite()))
            .hasSize(said.path("checks").size());
        assertThat(CheckTable.of(rows, run.id()).filter(it -> it.report() != null))
            .allMatch(it -> UnreadReport.TABLE.has(rows, run.id(), it.id().name()));
      }
      assertThat(BatchTable.BY_ID.values(rows).toList().reversed())
          .isEqualTo(fixture.answer("/v1/batches").findValuesAsText("name"));
      for (BatchRow batch : BatchTable.BATCHES.values(rows).toList()) {
        JsonNode said = fixture.answer("/v1/batches/" + batch.name());
        assertThat(Rejections.REJECTIONS.values(rows, batch.id()).map(Rejection::name))
            .as(batch.name())
            .isEqualTo(said.path("rejected").findValuesAsText("run"));
        assertThat(
                ResultTable.versions(rows, batch.id()).stream()
                    .map(it -> SuiteTable.displayName(rows, it)))
            .as(batch.name())
            .isSubsetOf(texts(said.path("suites")))
            .containsAll(
                texts(said.path("suites")).stream()
                    .filter(it -> !OTHERS.contains(batch.name() + " " + it))
                    .toList());
      }
    }
  }

  @Test
  void aBegunDeletionIsFinished() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      assertThat(fixture.catalog.tree().names("/batch-deletions")).containsExactly("doomed");
      List<String> left =
          fixture.catalog.runNames().filter(run -> run.matches("doomed-[1-9].*")).toList();
      assertThat(left).isNotEmpty();

      Rows rows = fixture.imported();

      assertThat(members(rows, "doomed")).isEmpty();
      assertThat(KeptRuns.KEPT.values(rows, "doomed").map(MemberRow::run))
          .containsExactly("doomed-0");
      assertThat(RunTable.RUNS.get(rows, "monday-0").orElseThrow().batches())
          .containsExactly("monday");
      assertThat(FileTable.REMOVALS.values(rows, "node-0"))
          .anyMatch(it -> it.file().startsWith("runs/" + left.getFirst() + "/"));
    }
  }

  @Test
  void butARunThatWasWrittenSinceStaysAndTheBatchDoesNotPass() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      String run =
          fixture
              .catalog
              .runNames()
              .filter(it -> it.matches("doomed-[1-9].*"))
              .findFirst()
              .orElseThrow();
      fixture.edit(OldCatalog.runPath(run), _ -> {});

      Rows rows = fixture.imported();

      assertThat(members(rows, "doomed")).isEmpty();
      assertThat(KeptRuns.KEPT.values(rows, "doomed").map(MemberRow::run))
          .containsExactly("doomed-0", run);
      assertThat(Rejections.REJECTIONS.values(rows, idOf(rows, "doomed")).map(Rejection::name))
          .containsExactly("unfinished-deletion");
    }
  }

  @Test
  void anExpiredRunThatFailedStillCounts() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      assertThat(members(fixture.imported(), "aged"))
          .containsExactly(OldCatalog.EXPIRED_RUNS, "outlasts");

      fixture.edit(
          OldCatalog.rejectedPath("aged") + "/" + OldCatalog.EXPIRED_RUNS,
          entry -> entry.withObject("/problem/statuses").put("nightly", "n,n,h"));
      assertThat(members(fixture.imported(), "aged")).containsExactly("outlasts");
    }
  }

  /** Version 1.0 drops what it does not know when it writes a record in a mixed cluster. */
  @Test
  void pinsAndTagsComeFromTheirCopyIfTheRecordHasLostThem() throws Exception {
    try (var fixture = new Fixture("54240ace-disks", folder)) {
      fixture.edit(OldCatalog.runPath("monday-3"), run -> run.remove("annotations"));

      RunRow run = RunTable.RUNS.get(fixture.imported(), "monday-3").orElseThrow();

      assertThat(run.isPinned()).isTrue();
      assertThat(run.tags().values()).containsEntry("build", "7");
    }
  }

  @Test
  void aSuiteThatWouldBeRefusedTodayIsKept() throws Exception {
    try (var fixture = new Fixture("54240ace-disks", folder)) {
      fixture.create(
          "/suites/lax", "[define]\n'unused(p)' = '1 < p.x < 3'\n[q]\nquery = 'possibly true'\n");

      assertThat(SuiteTable.resolve(fixture.imported(), "lax").orElseThrow().questions()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nightly@v1", "nightly@v2"})
  void aSuiteOfVersionOneThatLooksLikeAVersionHidesNoOther(String name) throws Exception {
    try (var fixture = new Fixture("d6bdd11-disks", folder)) {
      fixture.create("/suites/" + name, "[q]\nquery = 'possibly false'\n");
      fixture.create(OldCatalog.runPath("monday-1") + "/" + name, Map.of("statuses", "r"));

      Rows rows = fixture.imported();

      assertThat(SuiteTable.resolve(rows, "nightly").orElseThrow().questions()).isEqualTo(3);
      assertThat(
              CheckTable.ofSuite(
                      rows, RunTable.RUNS.get(rows, "monday-1").orElseThrow().id(), "nightly")
                  .map(it -> it.statuses()))
          .containsExactly("r", "hnh");
      assertThat(
              BatchTable.BINDINGS
                  .get(rows, idOf(rows, "monday"), "nightly")
                  .orElseThrow()
                  .version())
          .isEqualTo(SuiteTable.resolve(rows, "nightly").orElseThrow().version());
      assertThat(SuiteTable.text(rows, name)).contains("[q]\nquery = 'possibly false'\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"d6bdd11-disks, true", "54240ace-disks, true", "5939ae0c-disks, false"})
  void aBatchFromWhichARunMayHaveExpiredUnnotedIsInDoubtUntilItIsAccepted(
      String name, boolean doubted) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      assertThat(isInDoubt(fixture.imported(), "monday")).isFalse();
      fixture.create("/batches/monday/00/expired", "");
      fixture.delete("/batches/monday/00/expired");
      var tx = new Transaction(fixture.imported(), 2);
      new Doubt.Accept(Call.at(1), "wed").apply(tx);
      assertThat(isInDoubt(tx, "monday")).isEqualTo(doubted);
      new Doubt.Accept(Call.at(1), "mon").apply(tx);
      assertThat(isInDoubt(tx, "monday")).isFalse();
    }
  }

  /** Its records did not say so, though its reports did. */
  @Test
  void whatVersionOneTookOnTrustIsNeverTakenForConfirmed() throws Exception {
    try (var fixture = new Fixture("d6bdd11-disks", folder)) {
      Rows imported = fixture.imported();
      var catalog = new MemoryCatalog();
      catalog.commit(
          tx -> {
            for (Row row : imported.scan(Key.EMPTY, Key.EMPTY.end(), Integer.MAX_VALUE)) {
              tx.write(row.key(), row.value());
            }
            return null;
          });
      CheckRow trusted = nightlyOf(imported, "monday-1");
      assertThat(trusted.results().partlyConfirmed()).containsExactly(0, 1, 2);

      FingerprintBackfill.fill(
          catalog,
          slice -> {
            String file = slice.file();
            JsonNode report =
                Fixture.JSON.readTree(folder.resolve("node-0/store/" + file).toFile());
            if (slice.equals(trusted.report())) {
              report.withObject("/verdicts/1").put("certified", "confirmed in part: on trust");
            }
            return Fixture.JSON.writeValueAsBytes(report);
          });

      assertThat(catalog.inspect(rows -> nightlyOf(rows, "monday-1")).results().partlyConfirmed())
          .containsExactly(1);
      assertThat(catalog.inspect(rows -> nightlyOf(rows, "monday-2")).results().partlyConfirmed())
          .isEmpty();
      List<String> problems = catalog.inspect(Recount::problems);
      assertThat(problems).isEmpty();
    }
  }

  private static CheckRow nightlyOf(Rows rows, String run) {
    long id = RunTable.RUNS.get(rows, run).orElseThrow().id();
    return CheckTable.ofSuite(rows, id, "nightly").findFirst().orElseThrow();
  }

  @Test
  void aDraftThatMayLackQuestionsDoesNotBecomeWhatABatchAsksByTheBareName() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      String only = "[q]\nquery = 'possibly false'\n";
      String draft = SuiteVersion.draft("api", only).exactName();
      fixture.create("/suites/api", only + "[r]\nquery = 'possibly true'\n");
      fixture.create("/suites/" + draft, only);
      fixture.create("/bindings/monday," + draft, Map.of("stored", draft));

      Rows rows = fixture.imported();

      assertThat(BatchTable.suiteToAsk(rows, "monday", "api").orElseThrow().questions())
          .isEqualTo(2);
      BatchRow monday = BatchTable.BATCHES.get(rows, "monday").orElseThrow();
      assertThat(BatchTable.suiteToRead(rows, monday, "api")).contains(draft);
    }
  }

  private static boolean isInDoubt(Rows rows, String batch) {
    return Doubt.covers(rows, BatchTable.BATCHES.get(rows, batch).orElseThrow());
  }

  @Test
  void aSharedRunsCheckThatNoBatchHasBoundCountsInEach() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      Rows before = fixture.imported();
      assertThat(ResultTable.versions(before, idOf(before, "tuesday")))
          .containsExactly("nightly@v2");
      for (String binding :
          fixture
              .catalog
              .tree()
              .paths("/bindings")
              .filter(it -> it.contains("monday,other"))
              .toList()) {
        fixture.delete(binding);
      }

      Rows rows = fixture.imported();

      assertThat(ResultTable.versions(rows, idOf(rows, "tuesday")))
          .containsExactly("nightly@v2", "other@v1");
    }
  }

  private static List<String> members(Rows rows, String batch) {
    return MemberTable.MEMBERS.values(rows, idOf(rows, batch)).map(MemberRow::run).toList();
  }

  private static long idOf(Rows rows, String batch) {
    return BatchTable.BATCHES.get(rows, batch).orElseThrow().id();
  }

  private static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asText).toList();
  }
}
