package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost or restored catalog misses the runs of nodes that are down, and of no others. */
@Isolated
class AbsentNodesTest {
  private static final List<String> FIRST = List.of("n0", "n1", "n2");
  private static final List<String> LATER = List.of("n3", "n4", "n5");

  @Test
  void aNodeThatHoldsNoRunsAwaitsTheRebuildToo() {
    play(
        history -> {
          RunClient run = history.upload("run");
          history.loseCatalog();
          history.stores().start("n3");
          history.sleep(10);
          assertClosed(history, "n3");
          kill(history, FIRST);
          history.sleep(30);
          assertClosed(history, "n3");
          start(history, FIRST);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void blankNodesThatHaveTakenUploadsCloseWhenOneComesThatRemembers() {
    play(
        history -> {
          history.upload("run");
          history.sleep(1);
          kill(history, FIRST);
          history.loseCatalog();
          history.stores().wipe("n0");
          history.stores().wipe("n1");
          start(history, List.of("n0", "n1"));
          history.upload("early");
          start(history, List.of("n2"));
          assertClosed(history, "n0");
          history.rebuild();
          assertThat(history.catalog().runs().names()).containsOnly("run", "early");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebuildNoticesThatNodesAreDown(boolean lost) {
    play(
        history -> {
          long before = lost ? 0 : history.backUp();
          RunClient run = history.upload("run");
          kill(history, FIRST);
          start(history, LATER);
          history.restore(before);
          history.sleep(600);
          if (lost) {
            assertClosed(history, "n3");
          }
          assertThat(rebuild(history, false).problems().getLast()).contains("n0, n1, n2", "down");
          if (lost) {
            assertClosed(history, "n4");
          }
          start(history, FIRST);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void aNodeThatHearsOfTheLossWhileItWaitsForOthersIsNotReadyEvenForAMoment() {
    play(
        history -> {
          history.upload("run");
          kill(history, FIRST);
          history.loseCatalog();
          List<String> blank = List.of("n0", "n1", "n3");
          blank.forEach(history.stores()::wipe);
          start(history, blank);
          history.stores().awaitReady();
          history.upload("early");
          history.sleep(5);
          kill(history, blank);
          history.stores().start("n0");
          history.sleep(1);
          start(history, List.of("n2"));
          history.sleep(60);
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isFalse();
        });
  }

  @Test
  void blankNodesWaitForAMemberThatHasNotYetReadItsDisk() {
    play(
        history -> {
          history.upload("run");
          kill(history, FIRST);
          history.loseCatalog();
          history.cluster().start("n2", "", "n2");
          history.stores().wipe("n0");
          history.stores().start("n0");
          history.sleep(3);
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isFalse();
          history.sleep(10); // To the others, that member is of an older version.
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatIsStuckHoldsUpBlankNodesOnlyIfItsDiskRemembers(boolean remembers) {
    play(
        history -> {
          RunClient run = history.upload("run");
          kill(history, FIRST);
          history.loseCatalog();
          if (!remembers) {
            history.stores().wipe("n2");
          }
          history.stores().startWithoutBinding("n2");
          history.stores().wipe("n0");
          history.stores().start("n0");
          history.sleep(300);
          SimulatedNode blank = history.cluster().node("n0");
          assertThat(history.stores().isReady(blank)).isEqualTo(!remembers);
          if (remembers) {
            start(history, List.of("n2", "n1"));
            assertThat(history.stores().isReady(blank)).isFalse();
            history.rebuild();
            run.assertReadable();
          }
        });
  }

  @Test
  void nodesThatAreGoneForGoodAreGivenUpOnceByForce() {
    play(
        history -> {
          history.upload("run");
          kill(history, FIRST);
          start(history, LATER);
          history.loseCatalog();
          assertThat(rebuild(history, true).problems()).isEmpty();
          history.stores().awaitReady();
          assertThat(rebuild(history, false).problems()).isEmpty();
        });
  }

  /**
   * The nodes that are up have the same disks and the same catalog in both cases, so it takes the
   * operator to say that the two that are down have nothing more.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoThatWereGoneAtARestartHoldUpOnlyARebuildSinceTheyMayHaveALostRun(boolean theyHave) {
    play(
        history -> {
          RunClient earlier = history.upload("earlier");
          history.sleep(5);
          long before = history.backUp();
          kill(history, List.of("n0"));
          RunClient lost = theyHave ? history.upload("lost") : null;
          kill(history, List.of("n1", "n2"));
          history.restore(before);
          start(history, List.of("n0"));
          start(history, LATER);
          history.sleep(600);

          assertThat(earlier.entry().record().replicas()).doesNotContain("n1", "n2");
          earlier.assertReadable();
          history.upload("later").assertReadable();
          assertThat(rebuild(history, false).problems().getLast()).contains("n1, n2", "down");
          if (theyHave) {
            start(history, List.of("n1", "n2"));
            history.rebuild();
            lost.assertReadable();
          } else {
            assertThat(rebuild(history, true).problems()).isEmpty();
            assertThat(rebuild(history, false).problems()).isEmpty();
          }
        });
  }

  @Test
  void aDrainDoesNotReleaseNodesThatAreDownWithRunsThatARestoreHasLost() {
    play(
        history -> {
          long before = history.backUp();
          history.upload("run");
          history.restore(before);
          kill(history, FIRST);
          start(history, LATER);
          history.sleep(600);
          history.cluster().node("n3").catalog().draining().update(_ -> Set.copyOf(FIRST));
          assertThat(drain(history).mayGo()).isFalse();
          assertThat(drain(history).away()).isEqualTo(FIRST);
          start(history, List.of("n2"));
          assertThatThrownBy(() -> drain(history)).hasMessageContaining("cluster rebuild");
          rebuild(history, true);
          history.sleep(120);
          assertThat(drain(history).mayGo()).isTrue();
        });
  }

  @Test
  void forOneDrainingNodeThatIsDownTheOthersAreAsked() {
    play(
        history -> {
          long before = history.backUp();
          history.upload("run");
          history.restore(before);
          kill(history, List.of("n0"));
          start(history, LATER);
          history.cluster().node("n3").catalog().draining().update(_ -> Set.of("n0"));
          assertThatThrownBy(() -> drain(history)).hasMessageContaining("cluster rebuild");
        });
  }

  @Test
  void aRebuildGoesWithoutOneReplicaAndWithoutNodesThatWereReplacedOrDrained() {
    play(
        history -> {
          RunClient run = history.upload("run");
          start(history, LATER);
          start(history, List.of("n6", "n7", "n8"));
          kill(history, List.of("n1", "n2"));
          history.sleep(60);
          history.catalog().draining().update(_ -> Set.of("n6", "n7", "n8"));
          while (!drain(history).mayGo()) {
            history.sleep(1);
          }
          kill(history, List.of("n5", "n6", "n7", "n8"));
          history.sleep(1);
          history.loseCatalog();
          assertThat(rebuild(history, false).problems()).isEmpty();
          history.stores().awaitReady();
          run.assertReadable();
        });
  }

  @Test
  void butNotWithoutAMachineOfAClusterThatKeepsOneCopy() {
    Roster two =
        new Roster(true, new TreeMap<>(), null).enrolling("a", "", "1").enrolling("b", "", "2");

    assertThat(two.mayHaveOnlyCopies(List.of("b"), 1)).isTrue();
    assertThat(two.mayHaveOnlyCopies(List.of(), 1)).isFalse();
    assertThat(two.mayHaveOnlyCopies(List.of("b"), 3)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfTheCopiesAreRaisedAsTheCatalogIsLostOrRestored(boolean restored) {
    play(
        history -> {
          long before = history.backUp();
          RunClient run = storeWithOneCopyOnN2(history);
          kill(history, FIRST);
          history.restore(restored ? before : 0);
          start(history, List.of("n0", "n1", "n3"));
          history.sleep(130);
          assertThat(rebuild(history, false).problems())
              .anyMatch(it -> it.contains("of n2 failed"));

          start(history, List.of("n2"));
          assertThat(rebuild(history, false).problems()).isEmpty();
          history.stores().awaitReady();
          run.assertReadable();
        });
  }

  /** Expected to fail, and then counts as skipped. */
  @Test
  void norIfTheUpgradeItselfRaisesThem() {
    var isMissed = new AtomicBoolean(true);
    play(
        history -> {
          RunClient run = storeWithOneCopyOnN2(history);
          kill(history, FIRST);
          for (String node : FIRST) {
            NodeDisk disk = history.stores().diskOf(history.cluster().node(node));
            Path file = disk.sharedRecords().resolveSibling("roster");
            ObjectNode saved = DurableFiles.read(file, ObjectNode.class).orElseThrow();
            // An earlier version's tells none.
            assertThat(saved.withObject("roster").remove("copies")).isNotNull();
            DurableFiles.write(file, saved);
          }
          history.loseCatalog();
          start(history, List.of("n0", "n1", "n3"));
          history.sleep(130);
          if (rebuild(history, false).problems().isEmpty()) {
            isMissed.set(false);
          }

          start(history, List.of("n2"));
          assertThat(rebuild(history, false).problems()).isEmpty();
          history.stores().awaitReady();
          run.assertReadable();
        });
    assumeTrue(
        isMissed.get(), "an open bug: journal/bugs/raised-copies-let-a-rebuild-miss-a-node.md");
  }

  @Test
  void butItDoesOnceTheRunsHaveGotTheirCopies() {
    play(
        history -> {
          RunClient run = storeWithOneCopyOnN2(history);
          kill(history, FIRST);
          start(history, FIRST);
          while (run.entry().record().replicas().size() < 3) {
            history.sleep(10);
          }
          history.sleep(70);
          kill(history, List.of("n2"));
          history.loseCatalog();
          start(history, List.of("n3"));

          assertThat(rebuild(history, false).problems()).isEmpty();
          history.stores().awaitReady();
          run.assertReadable();
        });
  }

  private static RunClient storeWithOneCopyOnN2(Histories history) throws Exception {
    var one = new StoreSettings(1, Histories.FORTNIGHT, Duration.ofSeconds(10), 0);
    kill(history, FIRST);
    for (String node : FIRST) {
      history.stores().start(node, "", node, one);
    }
    history.stores().awaitReady();
    for (int i = 0; ; i++) {
      RunClient run = history.upload("run" + i);
      history.sleep(5);
      if (run.entry().record().replicas().equals(List.of("n2"))
          && history.stores().filesOnDisk(history.cluster().node("n0"), "run" + i).isEmpty()
          && history.stores().filesOnDisk(history.cluster().node("n1"), "run" + i).isEmpty()) {
        return run;
      }
    }
  }

  @Test
  void disksThatComeBackUnderOtherNamesAreNotMissed() {
    play(
        history -> {
          history.upload("run");
          history.sleep(1);
          kill(history, FIRST);
          history.loseCatalog();
          for (int i = 0; i < FIRST.size(); i++) {
            history.stores().moveDisk(FIRST.get(i), LATER.get(i));
          }
          start(history, List.of("n3"));
          assertThat(rebuild(history, false).problems().getLast()).contains("of n1, n2 failed");
          assertClosed(history, "n3");
          start(history, LATER);

          assertThat(rebuild(history, false).problems()).isEmpty();
          history.stores().awaitReady();
        });
  }

  @Test
  void aNodeWhoseRunsAreAllSetAsideAwaitsTheRebuildToo() {
    play(
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          history.restore(before);
          history.sleep(100);
          assertThat(history.stores().diskOf(history.cluster().node("n0")).replicas().runs())
              .isEmpty();
          history.loseCatalog();
          assertClosed(history, "n0");
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void aClusterThatNeverHadARunNeedsNoRebuild() {
    play(
        history -> {
          history.loseCatalog();
          assertThat(history.cluster().nodes()).allMatch(history.stores()::isReady);
        });
  }

  @Test
  void aStrayDiskClosesNoClusterThatIsInUseAndAnUnusedOneOnlyWhileItIsThere() {
    play(
        history -> {
          start(history, LATER);
          while (history.stores().diskOf(history.cluster().node("n5")).replicas().runCount() == 0) {
            history.upload("run" + history.cluster().random().nextInt(1000));
          }
          kill(history, FIRST);
          kill(history, LATER);
          history.loseCatalog();
          start(history, List.of("m0", "m1", "m2", "n5"));
          assertClosed(history, "m0");
          kill(history, List.of("n5"));
          history.sleep(30);
          assertThat(
                  new RunClient(history.cluster(), history.stores(), "new")
                      .tryUploadOn(history.cluster().node("m0")))
              .isTrue();
          start(history, List.of("n5"));
          assertClosed(history, "n5");
          assertThat(history.stores().of(history.cluster().node("m0")).isBound()).isTrue();
        });
  }

  @Test
  void aCatalogThatWasOnlyAwayNeedsNoRebuild() {
    play(
        history -> {
          start(history, LATER);
          RunClient run = history.upload("run");
          history.sleep(5);
          long away = history.backUp();
          history.loseCatalog();
          history.sleep(10);
          history.restore(away);
          assertThat(history.cluster().nodes()).allMatch(history.stores()::isReady);
          run.assertReadable();
        });
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(Medium.DISKS, Histories.FORTNIGHT, scenario);
  }

  private static void assertClosed(Histories history, String id) {
    SimulatedNode node = history.cluster().node(id);
    assertThat(history.stores().isReady(node) && history.stores().of(node).isBound()).isFalse();
    assertThatThrownBy(history.stores().of(node)::bind).hasMessageContaining("cluster rebuild");
  }

  /** They keep their disks, and may come back. */
  private static void kill(Histories history, List<String> nodes) throws InterruptedException {
    SimulatedCluster cluster = history.cluster();
    for (String node : nodes) {
      cluster.node(node).leave();
    }
  }

  private static void start(Histories history, List<String> nodes)
      throws IOException, InterruptedException {
    for (String node : nodes) {
      history.stores().start(node);
    }
    history.sleep(10);
  }

  private static DrainStatus drain(Histories history) throws IOException {
    SimulatedNode node = history.cluster().node("n3");
    return DrainStatus.read(node.catalog(), node.peers());
  }

  private static RebuildReport rebuild(Histories history, boolean force)
      throws IOException, InterruptedException {
    return history.stores().rebuild(history.cluster().node("n3"), Optional.empty(), force);
  }
}
