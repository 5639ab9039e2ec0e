package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lifecycle.Reject;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A late call that can't undo what came meanwhile succeeds as if it had come first. */
class OvertakenCallsTest {
  private final Client client = new Client();

  @Test
  void anUploadResumesNothingThatWasCancelledAfterIt() {
    client.run(client.upload("r", null));
    long early = client.catalog.position();
    client.run(new CancelCheck(client.now(), "r", "s"));

    assertThat(client.send(sentAs(Call.at(early), client.upload("r", null))))
        .isEqualTo(UploadOutcome.Kind.SAME);
    assertThat(client.checks().getFirst().statuses()).isEqualTo("cc");
  }

  @Test
  void norDoesItMendWhatWasRejectedAfterIt() {
    long early = client.catalog.position();
    String tar = Client.blob("logs").hash();
    client.run(new Reject(client.now(), "b", null, tar, Rejections.problem("name_taken", ""), ""));

    assertThat(client.send(sentAs(Call.at(early), client.upload("r", "b"))))
        .isEqualTo(UploadOutcome.Kind.CREATED);
    assertThat(client.batch("b").orElseThrow().counts().rejected()).isOne();
  }

  @Test
  void aBatchsCancellationPassesOverARunThatHasJoinedAfterIt() {
    client.run(client.upload("first", "b"));
    long early = client.catalog.position();
    client.run(client.upload("second", "b"));

    assertThat(cancel(Call.at(early)).overtaken()).isZero();
    assertThat(client.checks()).map(CheckRow::statuses).containsExactly("cc", "rr");
  }

  @Test
  void aBatchsDeletionIsRefusedIfOneOfItsRunsWasUploadedAfterIt() {
    client.run(client.upload("first", "b"));
    client.run(client.upload("second", "b"));
    long early = client.catalog.position();
    client.run(client.upload("second", null));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(
            () -> client.run(new StartOrder(Call.at(early), OrderRow.Kind.DELETE, "b", null)));
    assertThat(client.batch("b").orElseThrow().counts().stored()).isEqualTo(2);

    client.run(client.order(OrderRow.Kind.DELETE, "b"));
    assertThat(client.stored("first")).isEmpty();
    assertThat(client.stored("second")).isEmpty();
  }

  @Test
  void whatHasNothingToDoWithTheCallRefusesNone() {
    client.run(client.upload("r", "b"));
    long early = client.catalog.position();
    client.run(client.upload("other", "c"));

    assertThat(client.send(sentAs(Call.at(early), client.upload("new", "c"))))
        .isEqualTo(UploadOutcome.Kind.CREATED);
    client.run(new StartOrder(Call.at(early), OrderRow.Kind.DELETE, "b", null));
    assertThat(client.stored("r")).isEmpty();
  }

  private OrderRow.Tally cancel(Call call) {
    var order = new StartOrder(call, OrderRow.Kind.CANCEL, "b", SuiteChoice.of("s"));
    return client.run(order).orElseThrow().tally();
  }

  private static Upload sentAs(Call call, Upload upload) {
    RunUpload it = upload.runs().getFirst();
    var dated =
        new RunUpload(
            call,
            it.run(),
            it.nonce(),
            it.sameAs(),
            it.logs(),
            it.facts(),
            it.receivedHash(),
            it.time(),
            it.batch(),
            it.suite(),
            it.tags(),
            it.manifestTags(),
            it.warnings());
    return new Upload(upload.file(), List.of(dated));
  }
}
