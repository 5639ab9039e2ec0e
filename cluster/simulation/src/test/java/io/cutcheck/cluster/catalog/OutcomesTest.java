package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.CostTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.Totals;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.UnreadReport;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.node.CountAbsent;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.common.FormatLevel;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What follows from how runs have ended: their batch's totals, and how long they are kept. */
class OutcomesTest {
  private final Client client = new Client();

  @Test
  void onlyRunsThatAreKnownToHavePassedGoEarlyAndTheirCountsStay() {
    keepPassedRunsFor(Duration.ofSeconds(30));
    for (int at = 0; at < 250; at++) {
      check("r" + at, at % 50 == 0 ? "hn" : "nn");
    }
    check("unfinished", "nr");
    check("pinned", "nn");
    client.run(new Pin(client.now(), "pinned", true));
    client.send(client.upload("unasked", "logs", null, null, Map.of()));
    CheckRow old = check("unread", "nn");
    client.catalog.commit(
        tx -> {
          UnreadReport.TABLE.put(
              tx, new UnreadReport(old.id(), old.report()), old.id().runId(), old.id().name());
          return null;
        });
    Totals before = totals();

    client.pass(Duration.ofMinutes(2));
    assertThat(client.checks())
        .extracting(it -> it.id().run())
        .containsExactly("r0", "r50", "r100", "r150", "r200", "unfinished", "pinned", "unread");
    assertThat(client.stored("unasked")).isPresent();
    assertThat(totals()).isEqualTo(before);
    assertThat(client.problems()).isEmpty();
    client.pass(Client.RETENTION);
    assertThat(client.stored("r0")).isEmpty();
  }

  @Test
  void norDoesOneThatWasPinnedAtThatMomentThoughItIsTheLast() {
    keepPassedRunsFor(Duration.ofSeconds(30));
    check("last", "nn");
    client.run(new Pin(client.now(), "last", true));
    client.pass(Duration.ofMinutes(1));

    client.run(new Pin(client.now(), "last", false));
    client.pass(Duration.ofMinutes(1));

    assertThat(client.stored("last")).isPresent();
  }

  @Test
  void norOneThatNoCheckerHasExamined() {
    keepPassedRunsFor(Duration.ofSeconds(30));
    client.certifies = false;
    check("trusted", "nn");

    client.pass(Duration.ofMinutes(2));

    assertThat(client.stored("trusted")).isPresent();
  }

  @Test
  void aNodeThatLeftAtAnUnknownTimeStillHoldsTheRetentionUp() {
    var gone = new NodeRow("w", 1, URI.create("http://w"), "", true, FormatLevel.NEWEST, false);
    client.catalog.commit(
        tx -> {
          NodeRow.TABLE.put(tx, gone, gone.id());
          return null;
        });

    client.pass(Duration.ofMinutes(2));

    assertThat(client.catalog.inspect(new CountAbsent(1000)::read)).isOne();
  }

  @Test
  void byDefaultNoneDoesAndAnUploadBeginsTheTimeAnew() {
    check("r", "nn");
    client.pass(Duration.ofMinutes(2));
    assertThat(client.stored("r")).isPresent();
    client.send(client.upload("r", "b"));
    keepPassedRunsFor(Duration.ofSeconds(90));
    client.pass(Duration.ofMinutes(1));
    assertThat(client.stored("r")).isPresent();
    client.pass(Duration.ofMinutes(1));
    assertThat(client.stored("r")).isEmpty();
    assertThat(totals().runs()).as("though the batch stores no run").isOne();
  }

  @Test
  void aRunCountsOnceAmongTheFailedAndEachVerdictOnceInTheCosts() {
    check("both", "hr");
    Publish rest = client.publish(client.checks().getFirst(), "hh");
    client.run(rest);
    client.run(rest);
    check("none", "nn");
    assertThat(totals().failed()).isOne();
    long id = client.batch("b").orElseThrow().id();
    assertThat(client.catalog.<List<Long>>inspect(rows -> CostTable.of(rows, id, "s@v1")))
        .containsExactly(6L, 10L);
    client.run(new DeleteRun(client.now(), "both"));
    assertThat(totals().failed()).isZero();
  }

  private CheckRow check(String run, String statuses) {
    CheckRow check = client.run(client.upload(run, "b")).getFirst().check();
    client.run(client.publish(check, statuses));
    return check;
  }

  private void keepPassedRunsFor(Duration time) {
    client.catalog.commit(
        tx -> {
          ClusterState.setPassedRetention(tx, time);
          return null;
        });
  }

  private Totals totals() {
    return client
        .catalog
        .inspect(rows -> ResultTable.TOTALS.values(rows).findFirst())
        .orElseThrow();
  }
}
