package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.Orders;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders that take several steps, with other commands between them. */
class OrdersTest {
  private static final int RUNS = 250;

  private final Client client = new Client();

  @BeforeEach
  void fill() {
    IntStream.range(0, RUNS).forEach(at -> client.run(client.upload("r%03d".formatted(at), "b")));
  }

  private OrderRow finished(OrderRow order) throws Exception {
    client.run(new Tick(1));
    return Orders.await(client.catalog, order, Duration.ZERO, Clock.SYSTEM);
  }

  @Test
  void aBatchThatIsBeingDeletedIsNeitherReadNorSentAnything() throws Exception {
    OrderRow order = client.runAlone(client.order(OrderRow.Kind.DELETE, "b")).orElseThrow();

    assertThat(order.isFinished()).isFalse();
    assertThatThrownBy(client.batch("b").orElseThrow()::readable).isInstanceOf(Refusal.class);
    assertThat(client.runAlone(client.upload("new", "b")).getFirst().kind())
        .isEqualTo(UploadOutcome.Kind.REFUSED);
    client.runAlone(new Pin(client.now(), "r200", true));
    client.runAlone(client.upload("r201", "other"));
    assertThat(client.problems()).isEmpty();

    assertThat(finished(order).tally())
        .isEqualTo(new OrderRow.Tally(RUNS - 2, 1, 0, List.of("r200"), 0));
    assertThat(client.batch("b").orElseThrow().readable().counts())
        .isEqualTo(new BatchRow.Counts(0, 0, 0, 1));
    assertThat(client.problems()).isEmpty();
  }

  @Test
  void aRunThatItsBatchsDeletionHasYetToReachIsSentAgainOnlyAfterwards() throws Exception {
    OrderRow order = client.runAlone(client.order(OrderRow.Kind.DELETE, "b")).orElseThrow();
    assertThat(client.runAlone(client.upload("r200", null)).getFirst().kind())
        .isEqualTo(UploadOutcome.Kind.REFUSED);

    assertThat(finished(order).tally().done()).isEqualTo(RUNS);
    assertThat(client.send(client.upload("r200", null))).isEqualTo(UploadOutcome.Kind.CREATED);
  }

  @Test
  void aCancellationLeavesWhatIsAskedAgainMeanwhile() throws Exception {
    OrderRow order = client.runAlone(client.order(OrderRow.Kind.CANCEL, "b")).orElseThrow();
    client.runAlone(new AskCheck(client.now(), "r240", "s"));
    client.runAlone(client.upload("r241", "b"));

    assertThat(finished(order).tally().overtaken()).isZero();
    assertThat(client.checks().stream().filter(CheckRow::hasJob).map(it -> it.id().run()))
        .containsExactly("r240", "r241");
  }

  @Test
  void aDeletionTakesThePlaceOfAnOrderThatIsUnderWay() throws Exception {
    OrderRow cancel = client.runAlone(client.order(OrderRow.Kind.CANCEL, "b")).orElseThrow();
    assertThatThrownBy(() -> client.runAlone(client.order(OrderRow.Kind.CHECK, "b")))
        .isInstanceOf(Refusal.class);
    OrderRow deletion = client.runAlone(client.order(OrderRow.Kind.DELETE, "b")).orElseThrow();

    assertThat(finished(cancel).tally().overtaken()).isPositive();
    assertThat(finished(deletion).tally().done()).isEqualTo(RUNS);
    assertThat(client.catalog.<Boolean>inspect(FileTable.FILES::hasAny)).isFalse();
  }

  @Test
  void whenAllHasExpiredNoRowOfARunOrBatchIsLeft() {
    client.pass(Duration.ofMinutes(75));

    assertThat(
            client.catalog.<List<Object>>inspect(
                rows ->
                    rows.stream(Key.EMPTY, Key.EMPTY.end())
                        .map(row -> row.key().parts().getFirst())
                        .toList()))
        .containsOnly(
            "audit",
            "cluster",
            "history",
            "layout",
            "node",
            "removal",
            "suite",
            "suite-bytes",
            "suite-name",
            "suite-text");
  }
}
