package io.cutcheck.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.Totals;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.repair.RestoredVerdicts;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredVerdictsTest {
  private static final int STORED = 600;

  private final Client client = new Client();

  @Test
  void noFinalStatusOfABackupSurvivesThoughItsTotalsWereForged() {
    client.run(client.upload("expired", "b"));
    publishAll();
    client.pass(Client.RETENTION.minusMinutes(1));
    IntStream.range(0, STORED).forEach(at -> client.run(client.upload("r" + at, "b")));
    publishAll();
    client.pass(Duration.ofMinutes(2));
    assertThat(client.stored("expired")).isEmpty();
    client.catalog.commit(
        tx -> {
          Table.Entry<Totals> row = ResultTable.TOTALS.scan(tx).findFirst().orElseThrow();
          Totals forged =
              CatalogCodec.read(
                  CatalogCodec.MAPPER
                      .<ObjectNode>valueToTree(row.value())
                      .put("runs", 7)
                      .toString()
                      .getBytes(UTF_8),
                  Totals.class);
          ResultTable.TOTALS.put(tx, forged, row.number(0), row.text(1));
          return null;
        });

    restore();

    assertThat(client.checks())
        .hasSize(STORED)
        .allMatch(
            check -> check.hasJob() && check.report() == null && "rr".equals(check.statuses()));
    List<ResultRow> results =
        client.catalog.inspect(rows -> ResultTable.RESULTS.values(rows).toList());
    assertThat(results)
        .hasSize(STORED + 1)
        .allMatch(
            row -> row.results().statuses().equals("expired".equals(row.run()) ? "ff" : "rr"));
    assertThat(client.problems()).isEmpty();
  }

  @Test
  void whatWasFinalBeforeACancellationIsCheckedAgain() {
    client.run(client.upload("r", "b"));
    client.run(client.publish(client.checks().getFirst(), "hr"));
    CheckRow open = client.checks().getFirst();
    client.catalog.commit(
        tx ->
            CheckTable.put(
                tx,
                RunTable.RUNS.get(tx, "r").orElseThrow(),
                open.cancelled(new Setting<>(true, tx.position()))));
    restore();
    assertThat(client.checks())
        .singleElement()
        .matches(check -> check.hasJob() && "rc".equals(check.statuses()));
    client.run(client.publish(client.checks().getFirst(), "hr"));
    assertThat(client.checks().getFirst().statuses()).isEqualTo("hc");
    List<ResultRow> results =
        client.catalog.inspect(rows -> ResultTable.RESULTS.values(rows).toList());
    assertThat(results.getFirst().results().statuses()).isEqualTo("hc");
    assertThat(client.problems()).isEmpty();
  }

  @Test
  void anExpiredRunThatHadPassedMayComeInAnotherTarButNoFailure() {
    client.run(client.upload("passed", "a"));
    client.run(client.publish(client.checks().getFirst(), "nn"));
    client.run(client.upload("failed", "b"));
    publishAll();
    client.pass(Client.RETENTION.minusMinutes(1));
    List.of("a", "b").forEach(it -> client.run(client.upload("later", "logs", it, null, Map.of())));
    client.pass(Duration.ofMinutes(2));
    restore();

    client.run(client.upload("passed", "logs" + Client.ANEW, "a", null, Map.of()));
    client.run(client.upload("failed", "logs" + Client.ANEW, "b", null, Map.of()));
    assertThat(client.checks()).hasSize(2).allMatch(CheckRow::hasJob);
    assertThat(client.batch("a").orElseThrow().counts().rejected()).isZero();
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isOne();
  }

  @Test
  void aSuitesHashIsTakenFromItsTextAgain() {
    var edited = new SuiteRow("edited@v1", 1, 1, SuiteRow.hashOf("another text"));
    client.catalog.commit(
        tx -> {
          SuiteTable.add(tx, SuiteVersion.numbered("edited", 1), "its text", 1);
          SuiteTable.VERSIONS.put(tx, edited, "edited", "v1");
          return null;
        });
    restore();
    String hash = client.catalog.commit(tx -> SuiteTable.textHash(tx, "edited@v1"));
    assertThat(hash).isEqualTo(SuiteRow.hashOf("its text"));
  }

  private void restore() {
    for (Optional<Key> next = Optional.of(Key.EMPTY); next.isPresent(); ) {
      Key from = next.get();
      next = client.catalog.commit(tx -> RestoredVerdicts.drop(tx, from));
    }
  }

  private void publishAll() {
    client.checks().stream()
        .filter(CheckRow::hasJob)
        .forEach(check -> client.run(client.publish(check, "hn")));
  }
}
