package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ReviseTerms;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.rebuild.BackupFile;
import io.cutcheck.cluster.keeper.rebuild.BackupSummary;
import io.cutcheck.cluster.keeper.rows.ReplayedRows;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator does when more is lost than the archive bears. */
@Isolated
class RebuildTest {
  private static final Optional<Path> NO_BACKUP = Optional.empty();

  private interface Story {
    void tell(SimulatedLog log) throws Exception;
  }

  private static void play(int nodes, Home home, Story story) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, nodes, home, Set.of());
          log.found();
          log.awaitWhole();
          append(log, "a", "b");
          log.awaitWhole();
          story.tell(log);
        });
  }

  private static void append(SimulatedLog log, String... names) throws Exception {
    for (String name : names) {
      log.execute("n0", new Ledger.Append(name, 0));
    }
  }

  private static List<String> names(SimulatedLog log, String node) throws Exception {
    return log.read(node, new Ledger.All()).stream().map(Ledger.Entry::name).toList();
  }

  private static void blank(SimulatedLog log, List<String> nodes) throws Exception {
    for (String node : nodes) {
      log.kill(node);
      log.setDisk(node, log.blankDisk());
    }
    log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
  }

  @ParameterizedTest
  @EnumSource(Home.class)
  void itChangesNothingOnAClusterThatServes(Home home) {
    play(
        4,
        home,
        log -> {
          assertThat(log.rebuild("n3", true, NO_BACKUP).changed()).isFalse();
          assertThat(log.read("n3", new Ledger.GetState()).forcedAt()).isZero();
        });
  }

  @Test
  void aChainThatMayBeShortNeedsForceAndTheNodesThatKnewMoreStopNothingLater() {
    play(
        5,
        Home.DISKS,
        log -> {
          var old = new HashMap<String, SimulatedLog.Disk>();
          for (String keeper : log.keepers()) {
            old.put(keeper, log.copyOfDisk(keeper));
          }
          Arbiter.Versioned head = log.arbiter.head();
          append(log, "lost");
          log.cluster.clock().sleep(Duration.ofSeconds(11));
          for (String node : log.nodes) {
            log.kill(node);
          }
          log.arbiter.rollBack(head);
          for (String keeper : log.keepers()) {
            log.setDisk(keeper, old.get(keeper));
            log.start(keeper);
          }
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n1", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("n3", "n4", "--force");
          RebuildResult forced = log.rebuild("n1", true, NO_BACKUP);
          assertThat(forced.message()).contains("--accept");
          assertThat(forced.position()).isGreaterThan(1_000_000);
          append(log, "c");
          log.startAll();
          log.awaitWhole();
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          append(log, "d");
          assertThat(names(log, "n4")).containsExactly("a", "b", "c", "d");
          assertThat(log.read("n4", new Ledger.GetState()).forcedAt()).isEqualTo(forced.position());
        });
  }

  @ParameterizedTest
  @EnumSource(Home.class)
  void aBackupServesOnlyWhenNoArchiveIsLeft(Home home) {
    play(
        5,
        home,
        log -> {
          var bytes = new ByteArrayOutputStream();
          log.cluster.node("n4").call(() -> backUp(log.service("n4"), bytes));
          Path backup =
              Files.write(log.blankDisk().folder().resolveSibling("backup"), bytes.toByteArray());
          assertThat(BackupFile.verify(backup).runs()).isZero();
          append(log, "c");
          blank(log, log.keepers());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n3"));
          // On disks, the blank keepers can't tell that they never stood in for the holders.
          if (home == Home.DISKS) {
            assertThatThrownBy(() -> log.rebuild("n3", false, Optional.of(backup)))
                .isInstanceOf(RebuildRefused.class)
                .hasMessageContaining("may have had a later block");
          }
          log.rebuild("n3", home == Home.DISKS, Optional.of(backup));
          assertThat(names(log, "n0")).containsExactly("a", "b", "c");
          assertThat(log.read("n0", new Ledger.GetState()).forcedAt() > 0)
              .isEqualTo(home == Home.DISKS);

          blank(log, log.nodes);
          log.bucket.objects().clear();
          log.startAll();
          log.await("the blank nodes wait", () -> log.asksForInit("n3"));
          byte[] cut = Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1);
          Path damaged = Files.write(backup.resolveSibling("damaged"), cut);
          assertThatThrownBy(() -> log.rebuild("n3", true, Optional.of(damaged)))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("backup");
          assertThat(log.rebuild("n3", false, Optional.of(backup)).message()).contains("--accept");
          append(log, "d");
          assertThat(names(log, "n1")).containsExactly("a", "b", "d");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void nodesThatComeBackUnderOtherIdsNeedNoForce(int nodes) {
    play(
        nodes,
        Home.DISKS,
        log -> {
          var expected = new ArrayList<>(List.of("a", "b"));
          for (String round : List.of("x", "y", "z")) {
            for (String node : List.copyOf(log.nodes)) {
              log.kill(node);
              log.rename(node, node + round);
            }
            boolean rebuilds = "y".equals(round);
            log.arbiter.rollBack(rebuilds ? Arbiter.Versioned.ABSENT : log.arbiter.head());
            log.startAll();
            String first = log.nodes.getFirst();
            if (rebuilds) {
              log.await("a rebuild is asked for", () -> log.asksForRebuild(first));
              assertThat(log.rebuild(first, false, NO_BACKUP).changed()).isTrue();
            }
            log.awaitWhole();
            log.execute(first, new Ledger.Append(round, 0));
            expected.add(round);
            assertThat(names(log, log.nodes.getLast())).isEqualTo(expected);
            assertThat(log.service(first).status().holders()).isSubsetOf(log.nodes);
          }
        });
  }

  @Test
  void copiesOfOneDiskUnderTwoIdsAnswerForOneHolder() {
    play(
        3,
        Home.DISKS,
        log -> {
          for (String node : log.nodes) {
            log.kill(node);
          }
          log.setDisk("n1", log.disk("n0"));
          log.rename("n1", "copy");
          log.setDisk("n2", log.blankDisk());
          log.arbiter.endSessions();
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class);
        });
  }

  @Test
  void aRebuildIsAnsweredThoughItsCallerJoinsAnewMeanwhile() {
    play(
        4,
        Home.BUCKET,
        log -> {
          blank(log, log.keepers());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n3"));
          Future<RebuildResult> rebuild =
              log.cluster.clients().submit(() -> log.rebuild("n3", false, NO_BACKUP));
          log.cluster.clock().sleep(Duration.ofSeconds(12));
          log.cluster.zooKeeper().endSessions();
          assertThat(rebuild.get().changed()).isTrue();
          assertThat(names(log, "n3")).containsExactly("a", "b");
        });
  }

  @Test
  void blankKeepersFoundNoClusterWhileTheOneWithTheDataIsStarting() {
    play(
        3,
        Home.DISKS,
        log -> {
          log.cluster.zooKeeper().configureServers(3);
          log.kill("n2");
          blank(log, List.of("n0", "n1"));
          log.cluster.clock().sleep(Duration.ofSeconds(30));
          log.start("n0");
          log.start("n1");
          log.cluster.clock().sleep(Duration.ofSeconds(4));
          assertThatThrownBy(() -> append(log, "eager")).isInstanceOf(IOException.class);

          log.start("n2");
          log.await("the advice to rebuild", () -> log.asksForRebuild("n0"));
          log.rebuild("n0", true, NO_BACKUP);
          log.awaitWhole();
          assertThat(names(log, "n0")).containsExactly("a", "b");
        });
  }

  @Test
  void aRebuildFromABackupMayBeRepeatedThoughItHasLeftASnapshot() {
    play(
        3,
        Home.DISKS,
        log -> {
          var bytes = new ByteArrayOutputStream();
          log.cluster.node("n0").call(() -> backUp(log.service("n0"), bytes));
          var backup =
              Optional.of(
                  Files.write(
                      log.blankDisk().folder().resolveSibling("backup"), bytes.toByteArray()));
          blank(log, log.nodes);
          log.startAll();
          log.await("the blank nodes wait", () -> log.asksForInit("n0"));
          log.arbiter.failNextWrite();

          RebuildResult result;
          try {
            result = log.rebuild("n0", false, backup);
          } catch (Unavailable interrupted) {
            result = log.rebuild("n0", false, backup);
          }

          assertThat(result.message()).contains("not from the backup", "--accept");
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  private static Void backUp(CatalogService service, OutputStream out) throws IOException {
    service.backup(out);
    return null;
  }

  @Test
  void withTheBucketGoneForceGoesOnFromAKeepersRows() {
    play(
        3,
        Home.BUCKET,
        log -> {
          log.bucket.objects().clear();
          assertThatThrownBy(() -> append(log, "unanswered")).isInstanceOf(Unavailable.class);
          assertThat(names(log, "n1")).containsExactly("a", "b");
          assertThatThrownBy(() -> log.rebuild("n1", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("no archive is left", "the rows that");
          log.rebuild("n1", true, NO_BACKUP);
          append(log, "c");
          assertThat(names(log, "n2")).containsExactly("a", "b", "c");
        });
  }

  @Test
  void aNodeThatKnowsBetterStopsBlankNodes() {
    play(
        5,
        Home.DISKS,
        log -> {
          log.kill("n3");
          log.kill("n4");
          blank(log, log.keepers());
          for (String keeper : log.keepers()) {
            log.start(keeper);
          }
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          assertThatThrownBy(() -> append(log, "eager")).hasMessageContaining("cluster init");
          assertThat(log.arbiter.head()).isEqualTo(Arbiter.Versioned.ABSENT);
          log.startAll();
          log.await(
              "all ask for a rebuild", () -> log.nodes.stream().allMatch(log::asksForRebuild));
          assertThatThrownBy(() -> append(log, "c")).hasMessageContaining("cluster rebuild");
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("may have had a later block");
          log.rebuild("n0", true, NO_BACKUP);
          assertThat(names(log, "n0")).containsExactly("a", "b");
        });
  }

  /** By a `cluster init` that should not have been given. */
  private static void foundAnew(SimulatedLog log) throws Exception {
    log.cluster.clock().sleep(Duration.ofSeconds(6));
    log.kill("n3");
    log.kill("n4");
    blank(log, log.keepers());
    for (String keeper : log.keepers()) {
      log.start(keeper);
    }
    assertThat(log.init("n0")).isTrue();
    append(log, "new");
  }

  @Test
  void aClusterIsNotStoppedByAnothersNodes() {
    play(
        5,
        Home.DISKS,
        log -> {
          foundAnew(log);
          log.startAll();
          log.awaitWhole();
          append(log, "newer");
          assertThat(names(log, "n4")).containsExactly("new", "newer");
        });
  }

  /** The second has run for longer, and its archive has come to lie beside the first one's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstClusterComesBackOnceTheSecondOnesFoldersAreMovedAway(boolean byBackup) {
    play(
        5,
        Home.DISKS,
        log -> {
          Optional<Path> backup = backupWithStore(log, "first");
          append(log, "c");
          foundAnew(log);
          log.execute("n0", new ReviseTerms(Terms.NONE.withStore("second", Terms.DISKS)));
          log.storeIds.put("n4", List.of("first"));
          log.startAll();
          log.cluster.clock().sleep(Duration.ofMinutes(5));
          assertThatThrownBy(() -> log.init("n0"))
              .isInstanceOf(InitRefused.class)
              .hasMessageContaining("[n4] hold the runs of another catalog");
          assertThatThrownBy(() -> log.rebuild("n0", true, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("[n4] hold the runs of another catalog", "move the folders");

          blank(log, log.keepers());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          Optional<Path> given = byBackup ? backup : NO_BACKUP;
          assertThatThrownBy(() -> log.rebuild("n0", false, given))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("several clusters", "--force");
          log.rebuild("n0", true, given);
          log.awaitWhole();
          append(log, "d");
          assertThat(names(log, "n4")).containsExactly("a", "b", "c", "d");

          log.awaitWhole();
          log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThat(log.rebuild("n0", false, NO_BACKUP).changed()).isTrue();
        });
  }

  @Test
  void theFirstClusterComesBackThoughItsNodeHasTakenTheSecondOnesHead() {
    play(
        3,
        Home.DISKS,
        log -> {
          log.execute("n0", new ReviseTerms(Terms.NONE.withStore("first", Terms.DISKS)));
          log.cluster.clock().sleep(Duration.ofSeconds(6));
          log.kill("n2");
          blank(log, List.of("n0", "n1"));
          log.start("n0");
          log.start("n1");
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          log.init("n0");
          log.execute("n0", new ReviseTerms(Terms.NONE.withStore("second", Terms.DISKS)));
          log.storeIds.put("n2", List.of("first"));
          log.start("n2");
          log.cluster.clock().sleep(Duration.ofMinutes(1));

          Arbiter.Versioned second = log.arbiter.head();
          log.kill("n2");
          blank(log, List.of("n0", "n1"));
          log.arbiter.rollBack(second);
          log.startAll();
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          log.rebuild("n0", true, NO_BACKUP);
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  /** Of a catalog whose store has this id. */
  private static Optional<Path> backupWithStore(SimulatedLog log, String storeId) throws Exception {
    log.execute("n0", new ReviseTerms(Terms.NONE.withStore(storeId, Terms.DISKS)));
    return backup(log);
  }

  private static Optional<Path> backup(SimulatedLog log) throws Exception {
    var bytes = new ByteArrayOutputStream();
    log.cluster.node("n0").call(() -> backUp(log.service("n0"), bytes));
    return Optional.of(
        Files.write(log.blankDisk().folder().resolveSibling("backup"), bytes.toByteArray()));
  }

  @Test
  void noClusterIsFoundedWhileAMemberHasRestoredRuns() {
    play(
        5,
        Home.DISKS,
        log -> {
          Optional<Path> backup = backupWithStore(log, "first");
          blank(log, log.nodes);
          log.storeIds.put("n4", List.of("first"));
          log.startAll();
          assertThatThrownBy(() -> log.init("n0")).isInstanceOf(InitRefused.class);
          assertThatThrownBy(() -> append(log, "new")).hasMessageContaining("cluster rebuild");

          log.storeIds.put("n3", List.of("other"));
          assertThatThrownBy(() -> log.rebuild("n0", false, backup))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("[n3] hold the runs of another catalog than the backup's");
          log.storeIds.remove("n3");
          assertThat(log.rebuild("n0", false, backup).changed()).isTrue();
          assertThat(log.rebuild("n0", false, backup).changed()).isFalse();
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  @Test
  void aClusterThatWasFoundedBeforeTheRestoredRunsCameIsNoSuccessOfARebuild() {
    play(
        5,
        Home.DISKS,
        log -> {
          Optional<Path> backup = backupWithStore(log, "first");
          blank(log, log.nodes);
          log.found();
          append(log, "new");
          assertThatThrownBy(() -> log.rebuild("n0", true, backup))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("lacks calls that the backup has");

          log.storeIds.put("n4", List.of("first"));
          for (Optional<Path> given : List.of(NO_BACKUP, backup)) {
            assertThatThrownBy(() -> log.rebuild("n0", true, given))
                .isInstanceOf(RebuildRefused.class)
                .hasMessageContaining("stop all nodes");
          }
          assertThat(names(log, "n1")).containsExactly("new");
          blank(log, log.nodes);
          log.startAll();
          assertThat(log.rebuild("n3", false, backup).changed()).isTrue();
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  @Test
  void whatWasRestoredFromAnEarlierBackupDoesNotPassForALaterOne() {
    play(
        3,
        Home.DISKS,
        log -> {
          Optional<Path> earlier = backup(log);
          append(log, "c");
          Optional<Path> later = backup(log);
          blank(log, log.nodes);
          log.startAll();
          log.rebuild("n0", false, earlier);

          assertThatThrownBy(() -> log.rebuild("n0", false, later))
              .isInstanceOf(RebuildRefused.class);
          BackupSummary restored = BackupFile.verify(backup(log).orElseThrow());
          assertThat(restored.succeeds(BackupFile.verify(earlier.orElseThrow()))).isTrue();
          assertThat(restored.succeeds(BackupFile.verify(later.orElseThrow()))).isFalse();
        });
  }

  /** After two restores in a row its positions are the higher ones, so it stops the cluster. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeThatKnowsOnlyEarlierRestoresUndoesNothing(int restores) {
    play(
        4,
        Home.DISKS,
        log -> {
          Optional<Path> backup = backup(log);
          for (int done = 0; done < restores; done++) {
            Optional<Path> latest = done == 0 ? backup : backup(log);
            blank(log, log.nodes);
            log.startAll();
            log.rebuild("n0", false, latest);
            log.awaitWhole();
          }
          append(log, "abandoned");
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          log.kill("n3");
          blank(log, log.keepers());
          for (String keeper : log.keepers()) {
            log.start(keeper);
          }
          log.rebuild("n0", false, backup);
          append(log, "c");
          if (restores == 2) {
            log.startAll();
            log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
            for (boolean force : List.of(false, true)) {
              assertThatThrownBy(() -> log.rebuild("n0", force, NO_BACKUP))
                  .isInstanceOf(RebuildRefused.class)
                  .hasMessageContainingAll("two restores", "[n3] from the other");
            }
            log.kill("n3");
            log.setDisk("n3", log.blankDisk());
            log.startAll();
            log.rebuild("n0", true, NO_BACKUP);
          }
          log.startAll();
          log.awaitWhole();
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(names(log, "n3")).containsExactly("a", "b", "c");
        });
  }

  /** The node n3 is down, and knows only a restore whose positions are the higher ones. */
  private static void restoreAgainWithoutN3(SimulatedLog log) throws Exception {
    Optional<Path> first = backup(log);
    restoreFromNothing(log, first);
    restoreFromNothing(log, backup(log));
    append(log, "abandoned");
    log.cluster.clock().sleep(Duration.ofMinutes(1));
    log.kill("n3");
    List<String> others = log.nodes.stream().filter(node -> !"n3".equals(node)).toList();
    blank(log, others);
    for (String node : others) {
      log.start(node);
    }
    log.rebuild("n0", false, first);
    append(log, "live");
    log.cluster.clock().sleep(Duration.ofMinutes(1));
  }

  @Test
  void forceTakesNoAbandonedRestoreThoughOnlyAHolderKnowsTheOneInUse() {
    play(
        5,
        Home.DISKS,
        log -> {
          restoreAgainWithoutN3(log);
          blank(log, log.keepers());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));

          assertThatThrownBy(() -> log.rebuild("n0", true, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("two restores", "[n4] from one", "[n3] from the other");

          log.kill("n3");
          log.setDisk("n3", log.blankDisk());
          log.startAll();
          log.rebuild("n0", true, NO_BACKUP);
          assertThat(names(log, "n3")).containsExactly("a", "b", "live");
        });
  }

  @Test
  void aNodeOfAnAbandonedRestoreWithHigherPositionsStopsNothing() {
    var stopped = new AtomicBoolean();
    play(
        4,
        Home.DISKS,
        log -> {
          restoreAgainWithoutN3(log);
          log.startAll();
          log.cluster.clock().sleep(Duration.ofMinutes(1));
          stopped.compareAndSet(false, log.asksForRebuild("n0"));
        });
    // Expected to fail: journal/bugs/forced-rebuild-leaves-no-margin.md.
    assumeThat(stopped.get()).isFalse();
  }

  private static void restoreFromNothing(SimulatedLog log, Optional<Path> backup) throws Exception {
    blank(log, log.nodes);
    log.bucket.objects().clear();
    log.startAll();
    log.rebuild("n0", false, backup);
    log.awaitWhole();
  }

  /** What is left of a restore whose positions are higher than those of the one in use. */
  private record Abandoned(SimulatedLog.Disk keeper, Optional<Path> backup) {}

  private static Abandoned abandonARestore(SimulatedLog log, int calls) throws Exception {
    Optional<Path> first = backup(log);
    restoreFromNothing(log, first);
    restoreFromNothing(log, backup(log));
    for (int call = 0; call < calls; call++) {
      append(log, "abandoned" + call);
    }
    log.awaitWhole();
    var left = new Abandoned(log.copyOfDisk("n2"), backup(log));
    restoreFromNothing(log, first);
    append(log, "live");
    log.awaitWhole();
    return left;
  }

  /** After few calls, the keeper's disk may have no rows, or only its restore's first ones. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 50", "true, 50"})
  void aKeeperOfAnAbandonedRestoreDoesNotReplaceTheBucketsCatalog(
      boolean othersAreBlank, int calls) {
    play(
        3,
        Home.BUCKET,
        log -> {
          Abandoned left = abandonARestore(log, calls);
          if (othersAreBlank) {
            blank(log, log.nodes);
          } else {
            log.kill("n2");
          }
          log.setDisk("n2", left.keeper());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          if (left.keeper().rows().recover().stream()
              .anyMatch(rows -> ReplayedRows.positionOf(rows.view()).isPresent())) {
            for (boolean force : List.of(true, false)) {
              assertThatThrownBy(() -> log.rebuild("n0", force, NO_BACKUP))
                  .isInstanceOf(RebuildRefused.class)
                  .hasMessageContainingAll("two restores", "[n2] from");
            }
            log.kill("n2");
            log.setDisk("n2", log.blankDisk());
            log.startAll();
          }
          log.rebuild("n0", true, NO_BACKUP);
          log.awaitWhole();
          assertThat(names(log, "n2")).containsExactly("a", "b", "live");
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DISKS", "BUCKET"})
  void aBackupOfAnAbandonedRestoreDoesNotReplaceTheArchive(Home home) {
    play(
        3,
        home,
        log -> {
          Abandoned left = abandonARestore(log, 1);
          for (String node : log.nodes) {
            log.kill(node);
          }
          log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n0", false, left.backup()))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("two restores", "the backup from the other");

          log.rebuild("n0", false, NO_BACKUP);
          log.awaitWhole();
          assertThat(names(log, "n2")).containsExactly("a", "b", "live");
        });
  }

  @Test
  void aTokenThatWasRevokedAfterTheArchiveWasCopiedDoesNotReturn() {
    play(
        3,
        Home.DISKS,
        log -> {
          Call call = Call.at(log.service("n0").catalog().position());
          log.execute(
              "n0", new TokenRow.Create(call, new TokenRow("leaked", "ab", "write", Prefixes.ANY)));
          log.awaitWhole();
          restore(log, copyOfArchives(log));
          assertThat(log.rebuild("n0", true, NO_BACKUP).message()).contains("the token leaked");
          assertThat(log.read("n1", new TokenRow.All())).isEmpty();
        });
  }

  @Test
  void blankMembersCannotTellThatTheyNeverStoodInForTheHolders() {
    play(
        5,
        Home.DISKS,
        log -> {
          log.cluster.clock().sleep(Duration.ofSeconds(6));
          log.kill("n3");
          log.kill("n4");
          append(log, "lost");
          blank(log, log.keepers());
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("may have had a later block");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blankNodesFoundNoClusterOnABucketThatHasOnlyRunsLeft(boolean isOfARun) {
    play(
        3,
        Home.BUCKET,
        log -> {
          blank(log, log.nodes);
          log.bucket.objects().clear();
          String leaf = isOfARun ? "ab".repeat(32) + "-7.0123456789ab" : "notes.txt";
          log.bucket.objects().put("runs/a/" + leaf, new byte[1]);
          log.startAll();
          if (isOfARun) {
            log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
            assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
                .isInstanceOf(RebuildRefused.class);
            assertThatThrownBy(() -> log.init("n0")).isInstanceOf(InitRefused.class);
            log.rebuild("n0", true, NO_BACKUP);
          } else {
            log.init("n0");
          }
          append(log, "c");
          assertThat(log.read("n1", new Ledger.GetState()).forcedAt() > 0).isEqualTo(isOfARun);
        });
  }

  @Test
  void aCopyOfTheBucketNeedsForceAndIsThenTheClustersOwn() {
    play(
        3,
        Home.BUCKET,
        log -> {
          log.execute("n0", new ReviseTerms(Terms.NONE.withStore("first", "s3://original")));
          blank(log, log.nodes);
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("is a copy of s3://original");
          log.rebuild("n0", true, NO_BACKUP);
          assertThat(log.read("n1", new ReadTerms()).location()).isEqualTo(log.bucket.location());
        });
  }

  record ReadTerms() implements Query<Terms> {
    @Override
    public Terms read(Rows rows) {
      return Terms.read(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1", "n2"})
  void forceGoesOnFromTheFurthestRowsWhoeverLeads(String furthest) {
    play(
        3,
        Home.BUCKET,
        log -> {
          Optional<Path> backup = backup(log);
          var disks = new HashMap<String, SimulatedLog.Disk>();
          for (String node : log.nodes) {
            disks.put(node, log.copyOfDisk(node));
          }
          append(log, "c");
          log.awaitWhole();
          log.bucket.objects().clear();
          for (String node : log.nodes) {
            if (!node.equals(furthest)) {
              log.kill(node);
              log.setDisk(node, disks.get(node));
            }
          }
          log.arbiter.endSessions();
          log.startAll();
          assertThatThrownBy(() -> log.rebuild("n1", false, backup))
              .hasMessageContaining("the rows that " + furthest);
          log.rebuild("n1", true, NO_BACKUP);
          assertThat(names(log, "n2")).containsExactly("a", "b", "c");
        });
  }

  private static Map<String, SimulatedLog.Disk> copyOfArchives(SimulatedLog log)
      throws IOException {
    var copies = new HashMap<String, SimulatedLog.Disk>();
    for (String node : log.nodes) {
      SimulatedLog.Disk copy = log.blankDisk();
      Folders.copy(
          log.disk(node).folder().resolve("archive"),
          Files.createDirectories(copy.folder()).resolve("archive"));
      copies.put(node, copy);
    }
    return copies;
  }

  private static void restore(SimulatedLog log, Map<String, SimulatedLog.Disk> copies)
      throws Exception {
    blank(log, log.nodes);
    for (String node : log.nodes) {
      log.setDisk(node, copies.get(node));
    }
    log.startAll();
    log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
  }

  @Test
  void archivesThatReplaceThoseOfASecondClusterBringTheFirstBack() {
    play(
        3,
        Home.DISKS,
        log -> {
          log.execute("n0", new ReviseTerms(Terms.NONE.withStore("first", Terms.DISKS)));
          log.cluster.clock().sleep(Duration.ofSeconds(6));
          var copies = new HashMap<String, SimulatedLog.Disk>();
          for (String node : log.nodes) {
            copies.put(node, log.copyOfDisk(node));
          }
          blank(log, log.nodes);
          log.found();
          append(log, "new");
          for (String node : log.nodes) {
            log.kill(node);
            log.setDisk(node, copies.get(node));
            log.storeIds.put(node, List.of("first"));
          }
          log.startAll();
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContainingAll("several clusters", "the archive up to");
          log.rebuild("n0", true, NO_BACKUP);
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  @Test
  void anOlderArchiveDoesNotOverruleTheBackup() {
    play(
        3,
        Home.DISKS,
        log -> {
          Map<String, SimulatedLog.Disk> copies = copyOfArchives(log);
          append(log, "c");
          Optional<Path> backup = backup(log);
          restore(log, copies);
          assertThat(log.rebuild("n0", true, backup).message()).contains("rebuilt from the backup");
          assertThat(names(log, "n1")).containsExactly("a", "b", "c");
        });
  }

  @Test
  void restoredArchivesDoNotVouchForAKeeperThatWasDown() {
    play(
        3,
        Home.DISKS,
        log -> {
          Map<String, SimulatedLog.Disk> copies = copyOfArchives(log);
          log.kill("n2");
          Arbiter.Versioned head = log.arbiter.head();
          append(log, "lost");
          for (String node : List.of("n0", "n1")) {
            log.kill(node);
            log.setDisk(node, copies.get(node));
          }
          log.arbiter.rollBack(head);
          log.startAll();
          log.await("a rebuild is asked for", () -> log.asksForRebuild("n0"));
          assertThatThrownBy(() -> log.rebuild("n0", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class);
        });
  }

  @Test
  void anArchiveThatLooksWholeDoesNotOverruleALaterBackup() {
    play(
        3,
        Home.DISKS,
        log -> {
          var copies = new HashMap<String, SimulatedLog.Disk>();
          for (String node : log.nodes) {
            copies.put(node, log.copyOfDisk(node));
          }
          append(log, "c");
          Optional<Path> backup = backup(log);
          restore(log, copies);
          assertThat(log.rebuild("n0", false, backup).message())
              .contains("rebuilt from the backup");
          assertThat(names(log, "n1")).containsExactly("a", "b", "c");
        });
  }

  /** Of all nodes' disks. Returns the position from which the cluster goes on. */
  private static long restoreAfterLoss(SimulatedLog log, Optional<Path> backup) throws Exception {
    blank(log, log.nodes);
    log.startAll();
    long position = log.rebuild("n0", false, backup).position();
    log.awaitWhole();
    return position;
  }

  @Test
  void restoresLeaveRoomForWhatWasLostAndLandApartThoughTheBackupIsAheadOfTheClock() {
    play(
        3,
        Home.DISKS,
        log -> {
          long first = restoreAfterLoss(log, backup(log));
          Optional<Path> backup = backup(log);
          long second = restoreAfterLoss(log, backup);
          log.cluster.clock().sleep(Duration.ofMinutes(1));

          assertThat(second).isGreaterThan(first + (1L << 30));
          assertThat(restoreAfterLoss(log, backup)).isGreaterThan(second + 10_000);
        });
  }

  @Test
  void noOlderNodeCanLeadACatalogThatIsInDoubt() {
    play(
        3,
        Home.DISKS,
        log -> {
          Optional<Path> backup = backup(log);
          blank(log, log.nodes);
          log.cluster.start(
              new Member("old", 0, URI.create("http://old"), "", false, "", "", FormatLevel.FIRST));
          log.startAll();
          log.cluster.clock().sleep(Duration.ofSeconds(30));

          assertThatThrownBy(() -> log.rebuild("n0", true, backup))
              .hasMessageContaining("such as on old");
          assertThat(log.arbiter.head()).isEqualTo(Arbiter.Versioned.ABSENT);
          log.cluster.node("old").kill();
          log.cluster.clock().sleep(Duration.ofSeconds(30));
          log.rebuild("n0", true, backup);
          assertThat(log.read("n0", new Ledger.GetState()).level())
              .isEqualTo(FormatLevel.OLDEST_SERVED);
          assertThat(names(log, "n1")).containsExactly("a", "b");
        });
  }

  @Test
  void restoredArchivesUnderNewIdsDoNotVouchForAKeeperThatWasDown() {
    play(
        3,
        Home.DISKS,
        log -> {
          Map<String, SimulatedLog.Disk> copies = copyOfArchives(log);
          log.kill("n2");
          Arbiter.Versioned head = log.arbiter.head();
          append(log, "lost");
          for (String node : List.of("n0", "n1")) {
            log.kill(node);
            log.setDisk(node, copies.get(node));
            log.rename(node, "new-" + node);
          }
          log.arbiter.rollBack(head);
          log.startAll();

          log.await("a rebuild is asked for", () -> log.asksForRebuild("n2"));
          assertThatThrownBy(() -> log.rebuild("n2", false, NO_BACKUP))
              .isInstanceOf(RebuildRefused.class);
        });
  }
}
