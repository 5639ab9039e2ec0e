package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seeded histories in which orders take several steps, and other calls come between those. */
class OverlappingOrdersTest {
  private static final int SEEDS = Integer.getInteger("histories", 12);
  private static final int PINNED = 110;

  @Test
  void theRowsAgreeAndEveryRunCanBeDeleted() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var client = new Client();
      for (int at = 0; at < PINNED; at++) {
        client.run(client.upload("pinned" + at, "b"));
        client.run(new Pin(client.now(), "pinned" + at, true));
      }
      for (int count = 0; count < 400; count++) {
        step(random, client, "new" + count);
      }
      client.run(new Tick(1));

      assertThat(client.problems()).as("seed %d", seed).isEmpty();
      for (RunRow run : client.catalog.inspect(rows -> RunTable.RUNS.values(rows).toList())) {
        assertThat(client.run(new DeleteRun(client.now(), run.name()))).isTrue();
      }
      assertThat(client.alarms()).as("seed %d", seed).isEmpty();
    }
  }

  private static void step(Random random, Client client, String run) {
    try {
      switch (random.nextInt(10)) {
        case 0, 1 -> client.runAlone(client.upload(run, "b"));
        case 2, 3 -> client.runAlone(client.order(OrderRow.Kind.DELETE, "b"));
        case 4 -> client.runAlone(client.order(OrderRow.Kind.CHECK, "b"));
        case 5 -> client.runAlone(client.order(OrderRow.Kind.CANCEL, "b"));
        default -> client.workOff();
      }
    } catch (Refusal refusal) {
      assertThat(refusal.kind()).isEqualTo(Refusal.Kind.BUSY);
    }
  }
}
