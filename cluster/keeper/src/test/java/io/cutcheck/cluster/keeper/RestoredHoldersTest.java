package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.keeper.SimulatedLog.Disk;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild after whole folders of holders have been put back, so that they pass for rebooted. */
@Isolated
class RestoredHoldersTest {
  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "6,false"})
  void aConfirmedBlockOnOneDiskAloneNeedsForce(int nodes, boolean secondIsBlank) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = started(cluster, nodes);
          List<String> holders = log.service("n0").status().holders();
          Disk first = log.copyOfDisk(holders.get(0));
          Disk second = secondIsBlank ? log.blankDisk() : log.copyOfDisk(holders.get(1));
          Arbiter.Versioned head = log.arbiter.head();
          append(log, "seen");
          log.awaitWhole();
          cluster.node(holders.get(2)).pause();
          append(log, "late");
          append(log, "last");
          putBack(log, holders.get(0), first);
          putBack(log, holders.get(1), second);
          log.arbiter.rollBack(head);
          cluster.node(holders.get(2)).resume();
          startStopped(log);

          assertThatThrownBy(() -> log.rebuild("n0", false, Optional.empty()))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll(holders.get(0), holders.get(1), "may have had a later block")
              .hasMessageNotContaining(holders.get(2));
          assertThat(log.rebuild("n0", true, Optional.empty()).message()).contains("--accept");
          assertThat(names(log)).startsWith("early", "seen");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void oneRestoredHolderNeedsNone(int nodes) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = started(cluster, nodes);
          String holder = log.anyOf(log.service("n0").status().holders());
          Disk old = log.copyOfDisk(holder);
          append(log, "late");
          append(log, "last");
          log.awaitWhole();
          putBack(log, holder, old);
          requireWholeRebuild(log);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void norDoesOneThatWasDown(int nodes) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = started(cluster, nodes);
          log.kill(log.service("n0").status().holders().getLast());
          append(log, "late");
          append(log, "last");
          requireWholeRebuild(log);
        });
  }

  private static void requireWholeRebuild(SimulatedLog log) throws Exception {
    log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
    startStopped(log);
    assertThat(log.rebuild("n0", false, Optional.empty()).changed()).isTrue();
    assertThat(names(log)).containsExactly("early", "late", "last");
  }

  private static SimulatedLog started(SimulatedCluster cluster, int nodes) throws Exception {
    var log = new SimulatedLog(cluster, nodes, Home.DISKS, Set.of());
    log.found();
    log.awaitWhole();
    append(log, "early");
    log.await(
        "the holders are chosen",
        () -> log.service("n0").status().holders().equals(lastThree(log.nodes)));
    log.awaitWhole();
    return log;
  }

  private static List<String> lastThree(List<String> nodes) {
    return nodes.subList(Math.max(0, nodes.size() - 3), nodes.size());
  }

  private static void putBack(SimulatedLog log, String node, Disk disk) throws Exception {
    log.kill(node);
    log.setDisk(node, disk);
  }

  private static void startStopped(SimulatedLog log) throws Exception {
    log.startAll();
    log.await("all ask for a rebuild", () -> log.nodes.stream().allMatch(log::asksForRebuild));
  }

  private static void append(SimulatedLog log, String name) throws Exception {
    log.execute("n0", new Ledger.Append(name, 0));
  }

  private static List<String> names(SimulatedLog log) throws Exception {
    return log.read("n0", new Ledger.All()).stream().map(Ledger.Entry::name).toList();
  }
}
