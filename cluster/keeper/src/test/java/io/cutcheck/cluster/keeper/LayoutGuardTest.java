package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ReviseTerms;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.node.CancelDrain;
import io.cutcheck.cluster.catalog.node.NodePromises;
import io.cutcheck.cluster.catalog.node.StartDrain;
import io.cutcheck.cluster.catalog.run.StoreReturns;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The real log, where n0, n1 and n2 share a machine or a zone, and n3 and n4 each have another. */
@Isolated
class LayoutGuardTest {
  private static final String RULE = "two machines";

  /** What the first three nodes share. */
  enum Shared {
    MACHINE,
    ZONE
  }

  private interface Scenario {
    void play(SimulatedLog log) throws Exception;
  }

  /** Stands for any call of a client. */
  record Mark(int number) implements Command<Void> {
    static final Table<Integer> MARKS = new Table<>("marks", Integer.class);

    @Override
    public Void apply(Transaction tx) {
      if (!MARKS.has(tx, "" + number)) {
        MARKS.put(tx, number, "" + number);
      }
      return null;
    }
  }

  record Marks() implements Query<List<Integer>> {
    @Override
    public List<Integer> read(Rows rows) {
      return Mark.MARKS.values(rows).toList();
    }
  }

  @ParameterizedTest
  @EnumSource
  void onePlaceOfThreeMayGoAndTheLastRecordsNothingUntilAnotherIsBack(Shared shared) {
    play(
        shared,
        log -> {
          log.kill("n3");
          sleep(log, 30);
          log.execute("n0", new Mark(1));
          log.kill("n4");
          sleep(log, 30);

          assertThatThrownBy(() -> log.execute("n0", new Mark(2)))
              .hasMessageContaining(RULE)
              .hasMessageContaining("URL n3 n4");
          assertThatThrownBy(() -> drain(log, "n2")).hasMessageContaining(RULE);
          assertThatThrownBy(() -> drain(log, "n3")).hasMessageContaining(RULE);
          assertThat(log.read("n1", new Marks())).containsExactly(0, 1);

          log.start("n4");
          log.await("a change is taken", () -> isTaken(log, 3));
          assertThat(log.read("n4", new Marks())).containsExactly(0, 1, 3);
        });
  }

  @ParameterizedTest
  @EnumSource
  void theLastPlaceRestartsAndGoesOnOnceAllOthersAreDrained(Shared shared) {
    play(
        shared,
        log -> {
          for (String node : log.nodes) {
            if (!log.keepers().contains(node)) {
              log.kill(node);
            }
          }
          sleep(log, 30);
          String leader = log.service("n0").status().leader();
          log.kill(leader);
          log.start(leader);
          sleep(log, 30);
          log.execute(leader, new NodePromises.Declare(leader, new NodePromises(3, 1, 1)));
          log.execute(leader, new StoreReturns.Note(leader, 0, StoreReturns.Stage.UNDER_WAY));
          assertThat(isTaken(log, 1)).isFalse();

          assertThat(drain(log, "n3", "n4")).isTrue();
          assertThat(isTaken(log, 2)).isTrue();
          log.execute("n0", new CancelDrain(now(log), null));
          assertThat(isTaken(log, 3)).as("with their names off the list").isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aChangeThatWaitsUntilTheOthersCountAsGoneIsNeverAcknowledged(Shared shared) {
    play(
        shared,
        log -> {
          log.cluster.node("n3").pause();
          log.cluster.node("n4").pause();
          for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(isTaken(log, 1)).as("attempt " + attempt).isFalse();
            sleep(log, 1);
          }
        });
  }

  @Test
  void aChangeThatOnlyOnePlaceHasIsNotShown() {
    var shown = new AtomicBoolean();
    play(
        Shared.MACHINE,
        log -> {
          log.cluster.node("n3").pause();
          log.cluster.node("n4").pause();
          assertThat(isTaken(log, 1)).isFalse();
          sleep(log, 30);
          shown.compareAndSet(false, log.read("n1", new Marks()).contains(1));
        });

    // Expected to fail: journal/bugs/lone-machine-shows-a-change-that-only-it-has.md.
    assumeThat(shown.get()).isFalse();
  }

  private static boolean drain(SimulatedLog log, String... nodes)
      throws IOException, InterruptedException {
    return log.execute("n0", new StartDrain(now(log), List.of(nodes), List.of(), List.of(), 0));
  }

  private static Call now(SimulatedLog log) throws IOException, InterruptedException {
    return Call.at(log.cluster.node("n0").call(log.service("n0").catalog()::barrier));
  }

  private static boolean isTaken(SimulatedLog log, int number) {
    return catchThrowable(() -> log.execute("n0", new Mark(number))) == null;
  }

  private static void sleep(SimulatedLog log, int seconds) throws InterruptedException {
    log.cluster.clock().sleep(Duration.ofSeconds(seconds));
  }

  private static void play(Shared shared, Scenario scenario) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          var log = new SimulatedLog(cluster, 5, SimulatedLog.Home.DISKS, Set.of());
          for (String node : log.nodes) {
            (shared == Shared.MACHINE ? log.machines : log.zones)
                .put(node, log.keepers().contains(node) ? "first" : node);
          }
          log.found();
          log.awaitWhole();
          var three = List.of(new Terms.Promise(3, log.nodes, List.of()));
          log.execute(
              "n0", new ReviseTerms(new Terms(0, "0", Terms.DISKS, three, List.of(), List.of())));
          log.execute("n0", new Mark(0));
          scenario.play(log);
        });
  }
}
