package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.RecordGate;
import io.cutcheck.cluster.catalog.lifecycle.DeclareBatch;
import io.cutcheck.cluster.catalog.lifecycle.StopBatch;
import io.cutcheck.cluster.catalog.team.Announce;
import io.cutcheck.cluster.catalog.team.BatchEnds;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.Prefixes;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each hook that wants a batch's end is told of it once, whatever other hooks there are. */
class BatchEndsTest {
  private final Client client = new Client();

  @Test
  void aHookThatIsAddedWhileTheBatchFills() {
    client.run(new DeclareBatch(client.now(), "b", null, null, 1, ""));
    add("all", null);
    client.run(client.reject("r", "b"));

    assertThat(announce()).containsExactly("all 1");
  }

  @Test
  void aLinesHookThoughTheLineIsNamedAfterAnotherWasTold() {
    add("all", null);
    add("main", "main");
    client.run(new DeclareBatch(client.now(), "b", null, null, 1, ""));
    client.run(client.reject("r", "b"));
    assertThat(announce()).containsExactly("all 1", "main 0");

    client.run(new DeclareBatch(client.now(), "b", "main", null, null, ""));

    assertThat(announce()).containsExactly("all 1", "main 1");
    assertThat(client.catalog.inspect(new BatchEnds(0)::read).ended()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "stopped", "gated", "since"})
  void aHookThatIsAddedWhileTheBatchIsChecked(String state) {
    client.send(client.upload("r", "b"));
    long id = client.batch("b").orElseThrow().id();
    var gate = "since".equals(state) ? null : new GateRow("", "", 0, 1, 1, 0, new byte[0]);
    switch (state) {
      case "full" -> client.run(new DeclareBatch(client.now(), "b", null, null, 1, ""));
      case "stopped" -> client.run(new StopBatch(client.now(), "b"));
      default -> client.run(new RecordGate(client.now(), "b", id, "s", gate));
    }
    add("all", null);
    assertThat(announce()).containsExactly("all 0");

    client.run(client.publish(client.checks().getFirst(), "nn"));
    assertThat(announce()).containsExactly(gate == null ? "all 0" : "all 1");
  }

  @Test
  void butNoneThatIsAddedAfterItsEnd() {
    client.run(new DeclareBatch(client.now(), "b", null, null, 1, ""));
    client.run(client.reject("r", "b"));
    add("all", null);

    assertThat(announce()).containsExactly("all 0");
  }

  private void add(String name, String line) {
    var hook =
        new HookRow(
            name, URI.create("http://localhost"), "json", "", HookEvent.TYPES, Prefixes.ANY, line);
    client.run(new HookRow.Create(client.now(), hook));
  }

  /** As the leader does. Returns how many events wait for each hook. */
  private List<String> announce() {
    var event = new HookEvent(HookEvent.BATCH_ENDED, "", CatalogCodec.MAPPER.createObjectNode());
    for (BatchEnds.Ended ended : client.catalog.inspect(new BatchEnds(0)::read).ended()) {
      client.run(new Announce("b", ended.batch().id(), List.of(event), false));
    }
    return client.catalog.inspect(new Outbox.Queues()::read).stream()
        .map(it -> it.hook().name() + " " + it.state().waiting())
        .toList();
  }
}
