package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No row grows without a bound, and none stops the work on others. */
class BadRowsTest {
  private final Client client = new Client();

  /** Adds so many bytes to one row, and notes in another that it has. */
  public record Grow(int bytes) implements Command<Integer> {
    private static final Key ROW = Key.EMPTY.with("growing");
    private static final Counter TIMES = new Counter("grown");

    @Override
    public Integer apply(Transaction tx) {
      TIMES.add(tx, 1);
      tx.write(ROW, new byte[bytes + (tx.get(ROW) == null ? 0 : tx.get(ROW).length)]);
      return (int) TIMES.get(tx);
    }
  }

  @Test
  void aCommandThatWouldMakeARowTooLargeChangesNothing() {
    client.run(new Grow(16 << 20));

    assertThatThrownBy(() -> client.run(new Grow(1))).hasMessageContaining("larger than 16 MiB");
    assertThat(client.run(new Grow(0))).isEqualTo(2);
  }

  @Test
  void aRunThatCannotExpireRaisesAnAlarmHoldsUpNothingAndIsTriedAgain() {
    for (String run : List.of("bad", "good")) {
      client.run(client.upload(run, "logs", null, null, Map.of()));
    }
    String sound = json(client.stored("bad").orElseThrow());
    client.overwrite(RunTable.RUNS.key("bad"), "{");

    client.pass(Duration.ofMinutes(5));
    fill("large");
    client.run(client.order(OrderRow.Kind.DELETE, "large"));

    assertThat(client.stored("good")).isEmpty();
    assertThat(client.batch("large")).isEmpty();
    assertThat(client.alarms()).singleElement().asString().contains("bad");

    client.overwrite(RunTable.RUNS.key("bad"), sound);
    client.pass(Duration.ofMinutes(1));
    assertThat(client.stored("bad")).isEmpty();
    assertThat(client.alarms()).isEmpty();
  }

  @Test
  void anOrderThatFailsHoldsUpNoOther() {
    fill("a");
    fill("b");
    client.overwrite(RunTable.RUNS.key("a-120"), "{");

    client.run(client.order(OrderRow.Kind.DELETE, "a"));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));

    assertThat(client.batch("a").orElseThrow().deleting()).isTrue();
    assertThat(client.batch("b")).isEmpty();
    assertThat(client.alarms()).hasSize(1);
  }

  @Test
  void aDeletedBatchIsNotMadeAnewWhileItsPinnedRunsAreBeingChecked() {
    fill("b");
    IntStream.range(0, 150)
        .forEach(at -> client.run(new Pin(client.now(), "b-%03d".formatted(at), true)));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));
    client.runAlone(client.order(OrderRow.Kind.CHECK, "b"));

    assertThat(client.send(client.upload("new", "b"))).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.send(client.upload("new", "b"))).isEqualTo(UploadOutcome.Kind.CREATED);
  }

  private void fill(String batch) {
    IntStream.range(0, 150)
        .forEach(at -> client.run(client.upload("%s-%03d".formatted(batch, at), batch)));
  }

  private static String json(Object row) {
    return CatalogCodec.MAPPER.valueToTree(row).toString();
  }
}
