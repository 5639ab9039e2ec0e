package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How rows of an older level come to be served, and what an older member holds up. */
@Isolated
public class FormatUpgradeTest {
  private static final int ROWS = 200;
  private static final Table<Item> ITEMS = new Table<>("upgraded-item", Item.class);

  /** So large that converting them all takes several blocks. */
  record Item(int conversions, String ballast) {}

  /** How often each row has been converted. */
  public record Conversions() implements Query<List<Integer>> {
    @Override
    public List<Integer> read(Rows rows) {
      return ITEMS.values(rows).map(Item::conversions).toList();
    }
  }

  private record OldRows(BiConsumer<Transaction, Row> work) implements InitialRows {
    @Override
    public boolean fill(Target target) throws IOException, InterruptedException {
      target.write(FormatUpgradeTest::addItems);
      return true;
    }

    @Override
    public void stored() {
      // There is nothing to seal.
    }

    @Override
    public List<RowConversion> conversions() {
      return List.of(new RowConversion("upgraded-item", _ -> true, work));
    }
  }

  /** Leaves the rows as a leader does that has only begun to convert them. */
  public record Interrupt() implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      addItems(tx);
      tx.write(Key.EMPTY.with("format-upgrade"), CatalogCodec.write(Map.of("conversion", 0)));
      return null;
    }
  }

  private static void addItems(Transaction tx) {
    for (int row = 0; row < ROWS; row++) {
      ITEMS.put(tx, new Item(0, "x".repeat(100_000)), row);
    }
  }

  private static void convert(Transaction tx, Row row) {
    Item old = CatalogCodec.read(row.value(), Item.class);
    tx.write(row.key(), CatalogCodec.write(new Item(old.conversions + 1, old.ballast)));
  }

  private static void assertConvertedOnce(SimulatedLog log) throws Exception {
    log.awaitWhole();
    for (String node : log.nodes) {
      assertThat(log.read(node, new Conversions())).hasSize(ROWS).containsOnly(1);
      assertThat(log.read(node, new Ledger.GetState()).level())
          .isEqualTo(FormatLevel.OLDEST_SERVED);
    }
  }

  @ParameterizedTest
  @EnumSource(Home.class)
  void eachRowIsConvertedOnceAndBeforeAnyNodeIsReadyThoughLeadersAreKilled(Home home) {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var log = new SimulatedLog(cluster, 4, home, Set.of());
          var furthest = new AtomicInteger();
          log.origin =
              new OldRows(
                  (tx, row) -> {
                    furthest.set(((Long) row.key().parts().getLast()).intValue());
                    convert(tx, row);
                  });
          log.startAll();
          assertConvertedOnce(log);
          log.execute("n0", new Interrupt());
          cluster.clock().sleep(Duration.ofSeconds(10));
          furthest.set(0);
          for (String node : log.nodes) {
            log.kill(node);
          }
          log.startAll();
          for (int killedAt : List.of(10, 60, 110)) {
            while (furthest.get() < killedAt) {
              cluster.clock().sleep(Duration.ofMillis(1));
            }
            assertThat(furthest.get()).isLessThan(ROWS - 1);
            assertThat(log.nodes).allMatch(node -> log.service(node).whyNotReady().isPresent());
            log.kill(log.arbiter.leader().orElseThrow());
            log.startAll();
          }
          assertConvertedOnce(log);
        });
  }

  @Test
  void aRowThatCannotBeConvertedIsNamedAndNeverPassedOver() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.DISKS, Set.of());
          var isMended = new AtomicBoolean();
          log.origin =
              new OldRows(
                  (tx, row) -> {
                    convert(tx, row);
                    if (row.key().equals(ITEMS.key(50)) && !isMended.get()) {
                      throw new IllegalStateException("planted");
                    }
                  });
          log.startAll();
          log.await(
              "the row is named",
              () -> log.service("n0").whyNotReady().orElse("").contains("[upgraded-item, 50]"));
          isMended.set(true);
          assertConvertedOnce(log);
        });
  }

  @Test
  void anOlderMemberHoldsUpTheUpgradeButNotAnUpgradedCluster() {
    SimulatedCluster.playMany(
        2,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.DISKS, Set.of());
          var older =
              new Member("old", 0, URI.create("http://old"), "", false, "", "", FormatLevel.FIRST);
          log.origin = new OldRows(FormatUpgradeTest::convert);
          cluster.start(older);
          log.startAll();
          cluster.clock().sleep(Duration.ofSeconds(30));
          assertThat(log.arbiter.leader()).isEmpty();
          for (String node : log.nodes) {
            assertThat(log.service(node).whyNotReady()).get().asString().contains("such as on old");
          }

          cluster.node("old").kill();
          assertConvertedOnce(log);

          cluster.start(older);
          log.kill(log.arbiter.leader().orElseThrow());
          log.startAll();
          assertConvertedOnce(log);
          assertThat(log.read("n0", new Ledger.GetState()).members()).isEqualTo(log.nodes);
        });
  }
}
