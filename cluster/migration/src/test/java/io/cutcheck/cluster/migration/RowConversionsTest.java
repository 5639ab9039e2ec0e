package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Client;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lifecycle.BatchLifecycle;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.team.Announce;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.Prefixes;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows as 3.0 left them behave, once converted, as they did. */
class RowConversionsTest {
  private final Client client = new Client();

  @Test
  void aCheckThatVersion3WroteGoesOnIfTheRunMayHaveBeenAskedBetweenTwoBatches() throws Exception {
    client.run(client.upload("r", "night"));
    client.run(new AskCheck(client.now(), "r", "s"));
    client.run(client.upload("r", "pull"));
    dropWishes();

    cancel("pull");
    cancel("night");
    assertThat(statuses()).isEqualTo("rr");
    client.run(new CancelCheck(client.now(), "r", "s"));
    assertThat(statuses()).isEqualTo("cc");
  }

  @Test
  void orBeforeItsBatchWasAsked() throws Exception {
    client.run(client.upload("r", "logs", "b", null, Map.of()));
    client.run(new AskCheck(client.now(), "r", "s"));
    client.run(client.order(OrderRow.Kind.CHECK, "b"));
    dropWishes();

    cancel("b");
    assertThat(statuses()).isEqualTo("rr");
  }

  @Test
  void oneOfAPinnedRunIsWantedByItsDeletedBatch() throws Exception {
    client.run(client.upload("r", "b"));
    client.run(new Pin(client.now(), "r", true));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));
    dropWishes();

    cancel("b");
    assertThat(statuses()).isEqualTo("cc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchDoesNotCancelWhatTheRunWasAskedUnderVersion3(boolean batchFirst) throws Exception {
    client.run(client.upload("r", batchFirst ? "b" : null));
    client.run(client.upload("r", batchFirst ? null : "b"));
    dropWishes();

    cancel("b");
    assertThat(statuses()).isEqualTo("rr");
  }

  @Test
  void aBatchCancelsWhatItHadResumedUnderVersion3() throws Exception {
    client.run(client.upload("r", "first"));
    cancel("first");
    client.run(client.upload("r", "retry"));
    dropWishes();

    cancel("retry");
    assertThat(statuses()).isEqualTo("cc");
  }

  @Test
  void anOrderOfVersion3KeepsToItsTokensPrefixes() throws Exception {
    var token = new TokenRow("pay-ci", "hash", "write", new Prefixes(List.of("pay-")));
    client.run(new TokenRow.Create(client.now(), token));
    for (int run = 0; run < 150; run++) {
      client.run(client.upload("pay-" + run, "pay-1"));
    }
    client.run(client.upload("web-run", "pay-1"));
    client.run(client.upload("pay-run", "pay-1"));
    OrderRow begun =
        client.runAlone(client.order(client.now(), OrderRow.Kind.DELETE, "pay-1")).orElseThrow();
    assertThat(client.stored("pay-run")).isPresent();
    ObjectNode stored = CatalogCodec.MAPPER.valueToTree(begun);
    stored.withObject("call").put("actor", "pay-ci").put("sentBy", 1).remove("prefixes");
    client.overwrite(Key.EMPTY.with("order", begun.id()), stored.toString());

    client.catalog.upgrade(MissingPrefixes.CONVERSION);
    client.pass(Duration.ofMinutes(1));

    assertThat(client.stored("web-run")).isPresent();
    assertThat(client.stored("pay-run")).isEmpty();
  }

  @Test
  void aRunAroundWhichVersion3RemovedItsBatchIsFreedByTheUpgrade() throws Exception {
    var old = new Client(new MemoryCatalog());
    old.run(old.upload("sound", "before"));
    for (String batch : List.of("gone", "again")) {
      old.run(old.upload("stray", "logs", batch, SuiteChoice.of("s"), Map.of("k", "v")));
    }
    for (String batch : List.of("gone", "again")) {
      old.catalog.commit(
          tx -> {
            BatchLifecycle.remove(tx, BatchTable.BATCHES.get(tx, batch).orElseThrow());
            return null;
          });
    }
    old.run(old.upload("last", "again"));
    assertThat(old.problems()).isNotEmpty();

    old.catalog.upgrade(StrayMembers.CONVERSION);

    assertThat(old.problems()).isEmpty();
    assertThat(old.run(new DeleteRun(old.now(), "stray"))).isTrue();
    assertThat(old.stored("last").orElseThrow().batches()).containsExactly("again");
  }

  @Test
  void aNodeThatVersion3ListedMayBeAKeeper() throws Exception {
    NodeRow row = client.catalog.inspect(rows -> NodeRow.TABLE.get(rows, "n1")).orElseThrow();
    ObjectNode json = CatalogCodec.MAPPER.valueToTree(row);
    client.overwrite(NodeRow.TABLE.key("n1"), json.without("runsZooKeeper").toString());

    client.catalog.upgrade(UnknownKeepers.CONVERSION);

    assertThat(Client.NODES)
        .filteredOn(id -> client.catalog.inspect(rows -> NodeRow.mayRunZooKeeper(rows, id)))
        .containsExactly("n1");
  }

  @Test
  void anEndThatVersion3HasAnnouncedIsNotAnnouncedAgain() throws Exception {
    var hook =
        new HookRow(
            "all", URI.create("http://localhost"), "json", "", HookEvent.TYPES, Prefixes.ANY, null);
    client.run(new HookRow.Create(client.now(), hook));
    client.run(client.reject("r", "told"));
    client.run(client.reject("r", "untold"));
    long told = client.batch("told").orElseThrow().id();
    client.overwrite(Announce.ANNOUNCED.key(told, HookEvent.BATCH_ENDED, ""), "true");

    client.catalog.upgrade(UnnamedHooks.CONVERSION);

    var end = new HookEvent(HookEvent.BATCH_ENDED, "", CatalogCodec.MAPPER.createObjectNode());
    for (String batch : List.of("told", "untold")) {
      client.run(new Announce(batch, client.batch(batch).orElseThrow().id(), List.of(end), true));
      assertThat(client.catalog.inspect(new Outbox.Queues()::read).getFirst().state().waiting())
          .isEqualTo("told".equals(batch) ? 0 : 1);
    }
  }

  private void dropWishes() throws Exception {
    CheckRow check = client.checks().getFirst();
    ObjectNode json = CatalogCodec.MAPPER.valueToTree(check);
    client.overwrite(CheckTable.key(check.id()), json.without("wishes").toString());
    client.catalog.upgrade(MissingRequesters.CONVERSION);
  }

  private void cancel(String batch) {
    client.run(client.order(OrderRow.Kind.CANCEL, batch));
  }

  private String statuses() {
    return client.checks().getFirst().statuses();
  }
}
