package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.Reject;
import io.cutcheck.cluster.catalog.lifecycle.StopBatch;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.UploadOrigin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateCallsRuleTest {
  private final Client client = new Client();

  private void assertLate(Command<?> command) {
    assertThatThrownBy(() -> client.run(command))
        .isInstanceOfSatisfying(
            Refusal.class, it -> assertThat(it.kind()).isEqualTo(Refusal.Kind.LATE));
  }

  @Test
  void anUploadDoesNotUndoTheDeletionOfItsNameOrBatchThoughNeitherExisted() {
    Upload named = client.upload("r", null);
    Upload batched = client.upload("q", "b");
    client.run(new DeleteRun(client.now(), "r"));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));

    assertThat(client.send(named)).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.send(batched)).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.catalog.<Long>inspect(RunTable::count)).isZero();
    assertThat(client.catalog.<Long>inspect(rows -> FileTable.REMOVALS.scan(rows, "n1").count()))
        .isEqualTo(2);
    assertThat(client.send(client.upload("r", "b"))).isEqualTo(UploadOutcome.Kind.CREATED);
  }

  @Test
  void anUploadFromBeforeADeletionDoesNotTagALaterRunWithTheSameLogs() {
    Call sent = client.now();
    client.run(new DeleteRun(client.now(), "r"));
    client.run(client.upload("r", null));
    RunUpload now = client.upload("r", "logs", null, null, Map.of("k", "v")).runs().getFirst();
    var late =
        new RunUpload(
            sent,
            "r",
            now.nonce(),
            now.sameAs(),
            null,
            null,
            now.receivedHash(),
            "",
            null,
            null,
            now.tags(),
            Map.of(),
            List.of());

    assertThat(client.send(new Upload(null, List.of(late)))).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.stored("r").orElseThrow().tags().values()).isEmpty();
  }

  @Test
  void aDeletionDoesNotUndoARepeatedUploadOrAPin() {
    client.run(client.upload("r", "b"));
    var deleteRun = new DeleteRun(client.now(), "r");
    StartOrder deleteBatch = client.order(OrderRow.Kind.DELETE, "b");
    client.run(client.upload("r", "b"));
    assertLate(deleteRun);
    assertLate(deleteBatch);

    deleteRun = new DeleteRun(client.now(), "r");
    var unpin = new Pin(client.now(), "r", false);
    client.run(new Pin(client.now(), "r", true));
    assertLate(deleteRun);
    assertLate(unpin);
  }

  @Test
  void aBatchsDeletionIsRefusedWholeIfOneOfItsRunsWasSentAgainSince() {
    client.run(client.upload("q", "b"));
    client.run(client.upload("r", "b"));
    StartOrder deletion = client.order(OrderRow.Kind.DELETE, "b");
    client.run(client.upload("r", null));

    assertLate(deletion);
    assertThat(client.stored("q")).isPresent();
    assertThat(client.stored("r").orElseThrow().batches()).containsExactly("b");

    OrderRow repeated = client.run(client.order(OrderRow.Kind.DELETE, "b")).orElseThrow();
    assertThat(repeated.tally().done()).isEqualTo(2);
  }

  @Test
  void norDoTwoLateDeletionsTakeARunThatWasSentAgain() {
    client.run(client.upload("r", "a"));
    client.run(client.upload("r", "b"));
    StartOrder first = client.order(OrderRow.Kind.DELETE, "a");
    StartOrder second = client.order(OrderRow.Kind.DELETE, "b");
    client.run(client.upload("r", null));

    assertLate(first);
    assertLate(second);
  }

  @Test
  void aRunThatWasSentToAnotherBatchSinceOnlyLeavesTheDeletedOne() {
    client.run(client.upload("r", "a"));
    StartOrder deletion = client.order(OrderRow.Kind.DELETE, "a");
    client.run(client.upload("r", "b"));

    assertThat(client.run(deletion).orElseThrow().tally().left()).isOne();
    assertThat(client.stored("r").orElseThrow().batches()).containsExactly("b");
  }

  @Test
  void anUnpinBesideADeletionLeavesNoRunWithoutItsBatch() {
    client.run(client.upload("r", "b"));
    client.run(new Pin(client.now(), "r", true));
    StartOrder deletion = client.order(OrderRow.Kind.DELETE, "b");
    client.run(new Pin(client.now(), "r", false));

    assertThat(client.run(deletion).orElseThrow().tally().done()).isOne();
    assertThat(client.stored("r")).isEmpty();
  }

  @Test
  void askingAndCancellingDoNotUndoEachOther() {
    client.run(client.upload("r", null));
    var cancel = new CancelCheck(client.now(), "r", "s");
    client.run(new AskCheck(client.now(), "r", "s"));
    assertLate(cancel);

    var ask = new AskCheck(client.now(), "r", "s");
    Upload repeat = client.upload("r", null);
    client.run(new CancelCheck(client.now(), "r", "s"));
    assertLate(ask);
    assertThat(client.send(repeat)).isEqualTo(UploadOutcome.Kind.SAME);
    assertThat(client.checks().getFirst().statuses()).isEqualTo("cc");
  }

  @Test
  void aRequestDoesNotUndoACancellationThatOvertookIt() {
    client.run(client.upload("r", "logs", null, null, Map.of()));
    var ask = new AskCheck(client.now(), "r", "s");
    assertThat(client.run(new CancelCheck(client.now(), "r", "s"))).isZero();
    assertLate(ask);
  }

  @Test
  void anUploadAndARejectionOfItsNameDoNotUndoEachOther() {
    Reject rejection = client.reject("r", "b");
    client.run(client.upload("r", "b"));
    assertLate(rejection);

    Upload upload = client.upload("q", "b");
    client.run(client.reject("q", "b"));
    assertThat(client.send(upload)).isEqualTo(UploadOutcome.Kind.REFUSED);
  }

  @Test
  void aCallFromBeforeAForgottenAbsenceOrFromTheFutureIsRefused() {
    Upload upload = client.upload("r", null);
    client.run(new DeleteRun(client.now(), "r"));
    client.pass(Duration.ofMinutes(62));

    assertThat(client.catalog.<Long>inspect(rows -> Tombstones.at(rows, RunTable.RUNS.key("r"))))
        .isZero();
    assertThat(client.send(upload)).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertLate(new DeleteRun(Call.at(client.catalog.position() + 1), "r"));
  }

  @Test
  void aReportCannotAttachToOtherLogsOfTheSameName() {
    client.run(client.upload("r", null));
    Publish report = client.publish(client.checks().getFirst(), "nn");
    client.run(new DeleteRun(client.now(), "r"));
    client.run(client.upload("r", "other", null, SuiteChoice.of("s"), Map.of()));

    assertThat(client.run(report)).containsExactly(Publish.Outcome.NOT_NEEDED);
    assertThat(client.checks().getFirst().statuses()).isEqualTo("rr");
  }

  @Test
  void aDeletionDoesNotUndoAnyKindOfRequestForACheck() {
    client.run(client.upload("r", "b"));
    client.run(client.publish(client.checks().getFirst(), "nn"));
    List<Supplier<Command<?>>> requests =
        List.of(
            () -> new AskCheck(client.now(), "r", "s"),
            () -> new AskQuery(client.now(), "r", "q", 1 << 20),
            () -> client.order(OrderRow.Kind.CHECK, "b"));
    for (Supplier<Command<?>> request : requests) {
      var deleteRun = new DeleteRun(client.now(), "r");
      StartOrder deleteBatch = client.order(OrderRow.Kind.DELETE, "b");
      client.run(request.get());

      assertLate(deleteRun);
      assertLate(deleteBatch);
    }
  }

  @Test
  void aBatchsRequestDoesNotUndoACancellationThatOvertookIt() {
    client.run(client.upload("r", "logs", "b", null, Map.of()));
    StartOrder request = client.order(OrderRow.Kind.CHECK, "b");
    client.run(client.order(OrderRow.Kind.CANCEL, "b"));

    assertLate(request);
    assertThat(client.run(client.order(OrderRow.Kind.CHECK, "b")).orElseThrow().tally().done())
        .isOne();
  }

  @Test
  void aRequestDoesNotReachALaterRunOfTheSameName() {
    client.run(client.upload("r", null));
    var check = new AskCheck(client.now(), "r", "s");
    var query = new AskQuery(client.now(), "r", "q", 1 << 20);
    client.run(new DeleteRun(client.now(), "r"));
    client.run(client.upload("r", "other", null, null, Map.of()));

    assertLate(check);
    assertLate(query);
  }

  private static Upload sentAs(Upload upload, Call call, String name) {
    return Client.unread(upload, call.sentAs(name));
  }

  @Test
  void anUploadDoesNotBringADeletedRunBackUnderAnyOtherName() {
    var origin = UploadOrigin.hashed("here", "folder", "path");
    for (List<String> names :
        List.of(
            List.of("r", "r", "r@b"),
            List.of("q", "q@b", "q"),
            List.of("p", "p@b", "p@b@b"),
            List.of("link", "target", "link"))) {
      Call sent = client.now().from("link".equals(names.get(0)) ? origin : null);
      client.run(sentAs(client.upload(names.get(1), "b"), sent, names.get(0)));
      client.run(new DeleteRun(client.now(), names.get(1)));

      assertThat(client.send(sentAs(client.upload(names.get(2), "b"), sent, names.get(0))))
          .as(names.toString())
          .isEqualTo(UploadOutcome.Kind.REFUSED);
    }
  }

  @Test
  void anUploadChangesNoRunOutsideItsTokensPrefixes() {
    client.run(client.upload("ops-secret", "pay-night"));
    Upload repeat = client.upload("ops-secret", "logs", "pay-night", null, Map.of("k", "v"));

    assertThat(client.send(sentAs(repeat, client.as("pay-"), "pay-latest")))
        .isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.stored("ops-secret").orElseThrow().tags().values()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"r", "r@b"})
  void aConflictDoesNotFailABatchThatWasMendedSince(String storedAs) {
    Call sent = client.now().sentAs("r");
    client.run(client.reject(storedAs, "b"));
    client.run(client.upload(storedAs, "b"));
    var problem = Rejections.problem("name_taken", "taken");
    String hash = Client.blob("broken").hash();

    assertLate(new Reject(sent, "b", null, hash, problem, ""));
    client.run(new Reject(client.now().sentAs("r"), "b", null, hash, problem, ""));
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isOne();
  }

  @Test
  void aStopDoesNotEndALaterBatchButGoesAheadOfLaterUploads() {
    var early = new StopBatch(client.now(), "b");
    client.run(client.upload("r", "b"));
    var stop = new StopBatch(client.now(), "b");
    client.run(client.upload("q", "b"));

    assertLate(early);
    assertThat(client.run(stop)).isTrue();
  }

  @Test
  void anUploadWithoutAPositionOnlyFillsInMissingTags() {
    client.run(client.upload("r", "logs", null, null, Map.of("state", "triaged")));
    Upload late = client.upload("r", "logs", null, null, Map.of("state", "new", "k", "v"));
    client.run(Client.unread(late, client.now().asUndated()));

    assertThat(client.stored("r").orElseThrow().tags().values())
        .isEqualTo(Map.of("state", "triaged", "k", "v"));
  }

  @Test
  void aCancellationWithoutAPositionStopsNoUploadThatIsUnderWay() {
    client.run(client.upload("r", "logs", null, null, Map.of()));
    Upload repeat = client.upload("r", "b");
    client.run(new CancelCheck(client.now().asUndated(), "r", "s"));

    assertThat(client.send(repeat)).isEqualTo(UploadOutcome.Kind.SAME);

    assertThat(client.checks()).extracting(CheckRow::statuses).containsExactly("rr");
  }
}
