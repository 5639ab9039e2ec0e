package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.lifecycle.DeclareBatch;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.StopBatch;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.Orders;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call on one batch does to runs that others have asked about, or own. */
class SharedRunsTest {
  private final Client client = new Client();

  private void cancel(String batch) {
    client.run(client.order(OrderRow.Kind.CANCEL, batch));
  }

  private String statuses() {
    return client.checks().getFirst().statuses();
  }

  @Test
  void aJobRunsUntilEveryBatchThatAskedHasCancelled() {
    client.run(client.upload("r", "night"));
    client.run(client.upload("r", "pull"));

    cancel("pull");
    assertThat(statuses()).isEqualTo("rr");
    cancel("night");
    assertThat(statuses()).isEqualTo("cc");
  }

  @Test
  void aBatchDoesNotCancelWhatTheRunItselfWasAsked() {
    client.run(client.upload("r", "b"));
    client.run(new AskCheck(client.now(), "r", "s"));

    cancel("b");
    assertThat(statuses()).isEqualTo("rr");
    client.run(new CancelCheck(client.now(), "r", "s"));
    assertThat(statuses()).isEqualTo("cc");
  }

  @Test
  void anUploadThatAnotherBatchsCancellationOvertakesIsChecked() {
    client.run(client.upload("r", "pull"));
    Upload slow = client.upload("r", "night");
    cancel("pull");

    assertThat(client.send(slow)).isEqualTo(UploadOutcome.Kind.SAME);
    assertThat(statuses()).isEqualTo("rr");
  }

  @Test
  void aTeamsOrdersNeitherAskNorCancelNorDeleteAnotherTeamsRun() {
    client.run(client.upload("ads-asked", "pay-1"));
    client.run(client.upload("ads-unasked", "logs", "pay-1", null, Map.of()));
    client.run(client.upload("pay-run", "pay-1"));

    for (var kind : List.of(OrderRow.Kind.CHECK, OrderRow.Kind.CANCEL, OrderRow.Kind.DELETE)) {
      client.run(client.order(client.as("pay-"), kind, "pay-1"));
    }

    assertThat(client.checks())
        .map(it -> it.id().run() + " " + it.statuses())
        .containsExactly("ads-asked rr");
    assertThat(client.stored("ads-unasked").orElseThrow().batches()).isEmpty();
    assertThat(client.stored("pay-run")).isEmpty();
    assertThat(client.problems()).isEmpty();
  }

  @Test
  void aBatchCountsAsAskedThoughNoneOfItsRunsIsTheTeams() {
    client.run(client.upload("ads-run", "logs", "pay-1", null, Map.of()));

    client.run(client.order(client.as("pay-"), OrderRow.Kind.CHECK, "pay-1"));

    long id = client.batch("pay-1").orElseThrow().id();
    assertThat(client.catalog.<List<String>>inspect(rows -> BatchTable.versions(rows, id).toList()))
        .containsExactly("s@v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancellationTakesEffectWhenTheOtherBatchIsDeletedUnlessThatHasAskedSince(boolean asks) {
    client.run(client.upload("r", "a"));
    client.run(client.upload("r", "b"));
    cancel("a");
    if (asks) {
      client.run(client.upload("r", "b"));
    }
    client.run(client.order(OrderRow.Kind.DELETE, "b"));

    assertThat(statuses()).isEqualTo(asks ? "rr" : "cc");
    assertThat(client.problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"hn, 1", "nr, 1", "nn, 0"})
  void deletingASharedRunMakesNoBatchPassUntilItIsReplaced(String letters, int rejected) {
    client.run(client.upload("r", "night"));
    client.run(client.upload("r", "pull"));
    client.run(client.publish(client.checks().getFirst(), letters));

    client.run(new DeleteRun(client.now(), "r"));
    assertThat(client.batch("night").orElseThrow().counts().rejected()).isEqualTo(rejected);
    client.run(client.upload("r", "night"));
    assertThat(client.batch("night").orElseThrow().counts().rejected()).isZero();
    assertThat(client.batch("pull").orElseThrow().counts().rejected()).isEqualTo(rejected);
  }

  @Test
  void norIfItsVerdictsWereNotConfirmed() {
    client.run(client.upload("r", "night"));
    client.run(client.upload("r", "pull"));
    var trusted = new Results("nn", false, List.of(1), Map.of());
    client.run(client.publish(client.checks().getFirst(), trusted));

    client.run(new DeleteRun(client.now(), "r"));
    assertThat(client.batch("night").orElseThrow().counts().rejected()).isOne();
  }

  @Test
  void norIfALaterShardFillsTheDeclaredSize() {
    client.run(new DeclareBatch(client.now(), "night", null, null, 1, ""));
    client.run(client.upload("r", "night"));
    client.run(client.upload("r", "pull"));
    client.run(client.publish(client.checks().getFirst(), "hn"));

    client.run(new DeleteRun(client.now(), "r"));
    client.run(client.upload("later", "night"));
    assertThat(client.batch("night").orElseThrow().counts().rejected()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfOnlyItsOwnUploadHadAWarning(boolean expired) {
    client.run(client.upload("r", "night"));
    repeatWithAWarning("pull");
    if (expired) {
      expireIn("night", "pull");
    }

    client.run(new DeleteRun(client.now(), "r"));
    assertThat(client.batch("night").orElseThrow().counts().rejected()).isZero();
    assertThat(client.batch("pull").orElseThrow().counts().rejected()).isOne();
    client.run(client.upload("r", "pull"));
    assertThat(client.batch("pull").orElseThrow().counts().rejected()).isZero();
  }

  @Test
  void aTwinLeavesItsWarningUnderTheRunsOtherName() {
    client.run(client.upload("r@b", "b"));
    client.run(client.publish(client.checks().getFirst(), "nn"));
    client.run(client.upload("r", "night"));
    repeatWithAWarning("b");
    assertThat(client.batch("b").orElseThrow().counts().rejected()).as("r+twice").isOne();

    client.run(new DeleteRun(client.now(), "r"));

    long id = client.batch("b").orElseThrow().id();
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isZero();
    MemberRow left = client.catalog.inspect(rows -> MemberTable.MEMBERS.get(rows, id, "r@b").get());
    assertThat(left.warnings()).containsExactly("c.jsonl.bak is ignored");
  }

  @Test
  void aDeletionClearsTheWarningOfABatchThatHasTheRunToItself() {
    client.run(client.upload("r", "b"));
    repeatWithAWarning("b");

    client.run(new DeleteRun(client.now(), "r"));
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isZero();
  }

  @Test
  void otherLogsInPlaceOfAnExpiredRunDoNotClearItsWarning() {
    client.run(client.upload("r", "b"));
    repeatWithAWarning("b");
    expireIn("b");

    client.run(client.upload("r", "other logs", "b", null, Map.of()));
    client.run(client.publish(client.checks().getFirst(), "nn"));
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isOne();
  }

  @Test
  void stoppingADeletedBatchMakesNoNewOne() {
    client.run(client.upload("r", "b"));
    client.run(new Pin(client.now(), "r", true));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));

    assertThat(client.run(new StopBatch(client.now(), "b"))).isFalse();
    client.run(client.upload("next", "b"));
    assertThat(client.batch("b").orElseThrow().declared().stopped()).isFalse();
  }

  @Test
  void aDeletionCountsThePinnedRunsThatItDoesNotName() throws Exception {
    for (int run = 0; run < 1003; run++) {
      client.runAlone(client.upload("r" + run, "logs", "b", null, Map.of()));
      client.runAlone(new Pin(client.now(), "r" + run, true));
    }
    OrderRow order = client.run(client.order(OrderRow.Kind.DELETE, "b")).orElseThrow();

    OrderRow.Tally tally = Orders.await(client.catalog, order, Duration.ZERO, Clock.SYSTEM).tally();
    assertThat(tally.pinned().size() + tally.morePinned()).isEqualTo(1003);
  }

  /** The run's verdicts pass. */
  private void repeatWithAWarning(String batch) {
    ObjectNode json = CatalogCodec.MAPPER.valueToTree(client.upload("r", batch).runs().getFirst());
    json.putArray("warnings").add("c.jsonl.bak is ignored");
    RunUpload warned = CatalogCodec.MAPPER.convertValue(json, RunUpload.class);
    client.run(new Upload(null, List.of(warned)));
    client.run(client.publish(client.checks().getFirst(), "nn"));
  }

  /** A later run keeps the batches. */
  private void expireIn(String... batches) {
    for (int minute = 0; minute < 2 * Client.RETENTION.toMinutes(); minute++) {
      for (String batch : batches) {
        client.run(client.upload("later", "logs", batch, null, Map.of()));
      }
      client.pass(Duration.ofMinutes(1));
    }
    assertThat(client.stored("r")).isEmpty();
  }
}
