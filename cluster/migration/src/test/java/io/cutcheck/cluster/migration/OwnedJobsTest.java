package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Client;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The jobs that 3.0 and 3.1 kept in their owners' queues. */
class OwnedJobsTest {
  private final Client client = new Client(new MemoryCatalog());

  @Test
  void theyAllComeIntoTheOneQueueAndNothingOfTheOwnersIsLeft() throws Exception {
    client.run(client.upload("a", "night"));
    client.run(client.upload("b", null));
    List<CheckRow> before = client.checks();
    client.catalog.commit(
        tx -> {
          CheckTable.JOB_COUNTS.scan(tx).toList().forEach(count -> tx.write(count.key(), null));
          before.forEach(check -> giveToOwner(tx, check));
          tx.write(Key.EMPTY.with("job-count", "n1", 1), CatalogCodec.write(2));
          tx.write(
              Key.EMPTY.with("job-orphans", "n1"), CatalogCodec.write(Key.EMPTY.with("job", "n1")));
          return null;
        });

    for (RowConversion conversion : OwnedJobs.CONVERSIONS) {
      client.catalog.upgrade(conversion);
    }

    assertThat(client.checks()).isEqualTo(before);
    assertThat(before).extracting(check -> check.claim().line()).containsExactly("night", "");
    assertThat(client.problems()).isEmpty();
    for (String table : List.of("job", "job-count", "job-orphans")) {
      Key all = Key.EMPTY.with(table);
      assertThat(client.catalog.<List<Row>>inspect(rows -> rows.scan(all, all.end(), 1))).isEmpty();
    }
  }

  private static void giveToOwner(Transaction tx, CheckRow check) {
    CheckId id = check.id();
    tx.write(new CheckTable.Job(id, check.claim()).key(), null);
    ObjectNode row = CatalogCodec.MAPPER.valueToTree(check);
    row.withObject("claim").put("owner", "n1").put("moved", true).remove("line");
    tx.write(CheckTable.key(id), CatalogCodec.write(row));
    tx.write(
        Key.EMPTY.with("job", "n1", 1, check.claim().since(), id.runId(), id.name()),
        CatalogCodec.write(Map.of("check", id, "claim", row.get("claim"))));
  }
}
