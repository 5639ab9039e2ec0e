package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.lifecycle.BatchLifecycle;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.catalog.team.RestoredAccess;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.Prefixes;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a catalog may do once a forced rebuild has perhaps lost calls. */
class DoubtTest {
  private final MemoryCatalog catalog = new MemoryCatalog();

  private void write(Consumer<Transaction> work) {
    catalog.commit(
        tx -> {
          work.accept(tx);
          return null;
        });
  }

  private void accept(String prefix) throws Exception {
    catalog.execute(new Doubt.Accept(Call.at(catalog.position()), prefix));
  }

  private boolean isInDoubt(String batch) {
    return catalog.commit(
        tx -> Doubt.covers(tx, BatchLifecycle.open(tx, Call.at(tx.position() - 1), batch, "")));
  }

  @Test
  void aBatchThatBeginsLaterMayBeTheRestOfALostOne() throws Exception {
    write(Doubt::raise);
    assertThat(isInDoubt("tonight")).isTrue();
    accept("to");
    assertThat(isInDoubt("tonight")).isFalse();
    assertThat(isInDoubt("tomorrow")).isFalse();
    assertThat(isInDoubt("other")).isTrue();
    write(Doubt::raise);
    assertThat(isInDoubt("tonight")).isTrue();
  }

  @Test
  void nothingExpiresUntilAllIsAccepted() throws Exception {
    write(tx -> ClusterState.setRetention(tx, Duration.ofDays(2)));
    write(tx -> ClusterState.setPassedRetention(tx, Duration.ofDays(1)));
    write(Doubt::raise);
    accept("some");
    write(tx -> assertThat(ClusterState.retention(tx)).isEmpty());
    write(tx -> assertThat(ClusterState.passedRetention(tx)).isEmpty());
    accept("");
    write(tx -> assertThat(ClusterState.retention(tx)).contains(Duration.ofDays(2)));
    write(tx -> assertThat(ClusterState.passedRetention(tx)).contains(Duration.ofDays(1)));
  }

  @Test
  void theDoubtThatVersion3WroteKeepsItsExtent() throws Exception {
    assertThat(isInDoubt("earlier")).isFalse();
    write(
        tx -> {
          String json = "{\"beforeId\":%d,\"accepted\":[\"x\"]}".formatted(ClusterState.newId(tx));
          tx.write(Key.EMPTY.with("doubt"), json.getBytes(StandardCharsets.UTF_8));
        });
    assertThat(isInDoubt("earlier")).isTrue();
    assertThat(isInDoubt("later")).isFalse();
    write(tx -> assertThat(RebuildDoubt.isOpen(tx)).isFalse());
    accept("e");
    assertThat(isInDoubt("earlier")).isFalse();
  }

  @Test
  void noTokenOrHookStays() throws Exception {
    Call call = Call.at(catalog.position());
    catalog.execute(new TokenRow.Create(call, new TokenRow("ci", "ab", "write", Prefixes.ANY)));
    var hook =
        new HookRow(
            "chat", URI.create("http://127.0.0.1"), "json", "s", List.of(), Prefixes.ANY, null);
    catalog.execute(new HookRow.Create(call, hook));
    write(
        tx ->
            assertThat(RestoredAccess.removeAll(tx, Call.at(tx.position() - 1)))
                .containsExactly("the token ci", "the hook chat"));
    assertThat(catalog.read(new TokenRow.All())).isEmpty();
    assertThat(catalog.read(new Outbox.Queues())).isEmpty();
  }
}
